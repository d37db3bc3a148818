#!/usr/bin/env python3
"""Print one JSON line per second with this Linux machine's CPU, network and disk counters, until killed."""

import json
import time
from pathlib import Path


def read_process_ticks():
    """Return the user and system CPU ticks of all processes, summed by executable name."""
    ticks = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        except OSError:  # The process has exited.
            continue
        ticks[name] = ticks.get(name, 0) + sum(map(int, rest.split()[11:13]))
    return {name: count for name, count in ticks.items() if count > 0}


def read_sample():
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


if __name__ == "__main__":
    while True:
        print(json.dumps(read_sample(), separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)
