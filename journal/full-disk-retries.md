# Retries that keep a full cluster full

## Problem

`TestFullDisk` fills three storage servers, restarts everything, deletes a file and retries a 1 MB write every 5 ms. In one run, in which a
server had started 6 s before the others, the write still failed after 2 minutes. 14 reruns passed.

A put goes to three servers and needs two. The first server to free its space accepts its copy of every refused write, and is full again
before the second has room. Those copies are collected after 10 s or more, again at different moments. With the restarts 650 ms apart, 3 of 4
runs timed out and the fourth took 121 s. Sampled every 3 s, the logs were almost always at their limit. The test now runs with and without that interval.

## Options

| Option | Verdict |
| --- | --- |
| Delay the error (reasoned) | A program that gives up at the first error would wait for nothing. |
| Fail later writes at once for a while (reasoned) | They could go to servers that have room. |
| Ask the servers for room before a retry (reasoned) | It also covers many clients that retry at once, but needs a new request. |
| **Delay the file's next write until 1 s after the refusal** | 6 of 6 runs passed, in 26 to 28 s. |

The limit is per client and file. Writers that together retry more bytes per second than a deletion frees can still fill one server first.
