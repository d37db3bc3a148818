#!/usr/bin/env python3
"""Print one JSON line per second with this Linux machine's CPU, network and disk counters, until killed."""

import argparse
import itertools
import json
import os
import re
import socket
import struct
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import Any

PROBE_INTERVAL_SECONDS = 0.05
ICMP_ECHO_REQUEST, ICMP_ECHO_REPLY = 8, 0
IP_HEADER_SIZE = 20
METRIC_PATTERN = re.compile(r'^blindfs_(request_duration_seconds_(?:sum|count)\{method="(?:Lookup|Get|Put|Commit|Submit)"\}|connections|raft_leader\S*) (\S+)$', re.MULTILINE)


def read_process_ticks() -> dict[str, int]:
    """Return the user and system CPU ticks of all processes, summed by executable name."""
    ticks: dict[str, int] = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        except OSError:  # The process has exited.
            continue
        ticks[name] = ticks.get(name, 0) + sum(map(int, rest.split()[11:13]))
    return {name: count for name, count in ticks.items() if count > 0}


def read_metrics(url: str) -> dict[str, float]:
    """Return a server's request times, connections and leaderships, or nothing while it is down."""
    try:
        with urllib.request.urlopen(url, timeout=0.5) as response:
            return {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}
    except OSError:
        return {}


def read_sample() -> dict[str, Any]:
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    names, values = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    cpu_fields = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
    return {
        "time": time.time(),
        "cpu_ticks": dict(zip(cpu_fields, map(int, Path("/proc/stat").read_text().split()[1:9]))),
        "process_ticks": read_process_ticks(),
        "packets": {fields[0]: int(fields[2]) + int(fields[10]) for fields in interfaces},
        "bytes": {fields[0]: int(fields[1]) + int(fields[9]) for fields in interfaces},
        "tcp": dict(zip(names, map(int, values))),
        "disk": {"written_bytes": int(memory["pgpgout"]) * 1024},
    }


def ping_host(address: str, sequence: int) -> None:
    """Wait up to 1 s for an ICMP echo, which passes the same links and queues as a request, but no server. It needs root."""
    identifier = os.getpid() & 0xFFFF
    checksum = 0xFFFF - ((ICMP_ECHO_REQUEST << 8) + identifier + sequence) % 0xFFFF
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as connection:
        connection.settimeout(1)
        connection.connect((address, 0))
        connection.send(struct.pack("!BxHHH", ICMP_ECHO_REQUEST, checksum, identifier, sequence))
        try:
            while struct.unpack_from("!B3xHH", connection.recv(256), IP_HEADER_SIZE) != (ICMP_ECHO_REPLY, identifier, sequence):
                pass
        except TimeoutError:
            pass


def sync_page(descriptor: int, _: int) -> None:
    os.pwrite(descriptor, bytes(4096), 0)
    os.fdatasync(descriptor)


def run_probes(probes: list[tuple[str, Callable[[int], None]]], durations: "SimpleQueue[tuple[str, float]]") -> None:
    """Run the named probes in turn, and put the time of each in ms into durations."""
    for sequence, (name, run_probe) in enumerate(itertools.cycle(probes)):
        time.sleep(PROBE_INTERVAL_SECONDS)
        start_time = time.monotonic()
        run_probe(sequence & 0xFFFF)
        durations.put((name, round(1000 * (time.monotonic() - start_time), 2)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ping", metavar="ROLE=HOST", nargs="+", default=[], help="time the round trips to these machines")
    parser.add_argument("--sync-directory", help="time an fdatasync in this directory")
    parser.add_argument("--metrics", metavar="URL", help="read the request times of this machine's server")
    arguments = parser.parse_args()

    probes: list[tuple[str, Callable[[int], None]]] = []
    for target in arguments.ping:
        role, _, host = target.partition("=")
        probes.append((f"round trip to {role}", partial(ping_host, socket.gethostbyname(host))))
    if arguments.sync_directory:
        sync_file = tempfile.TemporaryFile(dir=arguments.sync_directory)
        probes.append(("sync", partial(sync_page, sync_file.fileno())))
    durations: SimpleQueue[tuple[str, float]] = SimpleQueue()
    Thread(target=run_probes, args=(probes, durations), daemon=True).start()
    while True:
        sample = read_sample()
        sample["probes"] = [durations.get() for _ in range(durations.qsize())]
        sample["metrics"] = read_metrics(arguments.metrics) if arguments.metrics else {}
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
