# A check that can be interrupted

## Problem

`fsck` read 47 MB/s of fragmented data, and printed nothing when it was stopped after 11.9 of 12.6 GB. It sent one request
per range and replica, listed one placement group at a time, so that three servers did all the work, and read one directory at a time.

## Options

| Unit of progress | Outcome |
|-|-|
| A placement group | Reasoned only. A group can hold 350 GB, so a short run would complete nothing. |
| A range | Reasoned only. Ranges complete out of order, and a listing can resume only at a page token. |
| **A page of a listing** | Built. The page's result and the next token enter the checkpoint together. An interruption discards at most 16 pages, with their findings. |

Up to 32 ranges share a request. A server fails the whole request for one bad block, so a failed batch is repeated range by range,
and only that path reports problems. The groups of a server that is down therefore gain nothing from batching.

The checkpoint file is optional, because it contains plaintext paths, and because an implicit one would let a new run report old results.

## Measurements

One metadata and four storage servers on one heavily loaded VM with 32 AMD EPYC vCPUs; 20,000 files of one block in 1,031 directories;
three alternating runs. Batching and concurrency were not timed separately.

| | 7213ce6 | Now |
|-|-|-|
| Wall time, s | 3.56, 3.86, 3.72 | 1.61, 1.58, 1.59 |
| Client CPU time, s | 5.0, 5.5, 5.3 | 2.4, 2.5, 2.2 |

A file of 4,200 one-block extents takes 396 requests, where three per extent are 12,600. A check of the 20,000 files that got `SIGINT`
32 times, 8 of them in the directory phase, ended with the same counts as an uninterrupted one.

One client still reads all three copies of everything, so its network limits the rate.
