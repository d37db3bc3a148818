#!/usr/bin/env python3
"""Combine the results of bench processes that had the same --start-time and --duration.

RUN_DIRECTORY has one directory per machine, named ROLE-SUFFIX, such as storage-7. Each holds machine.jsonl, the
output of sample_machine.py. A client machine's also holds bench-*.json, the output of 'blindfs bench --json'.
"""

import argparse
import json
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from statistics import median

MICROSECONDS_PER_TICK = 10_000
# The sum of the processes' rates overstates the cluster's rate unless their measurements overlap.
MAX_START_SPREAD_SECONDS = 2


def get_common_interval(results):
    """Return the Unix times between which all processes measured."""
    start_times = [datetime.fromisoformat(result["start_time"]).timestamp() for result in results]
    spread = max(start_times) - min(start_times)
    if spread > MAX_START_SPREAD_SECONDS:
        sys.exit(f"start_time differs by {spread:.1f} s between processes, expected at most {MAX_START_SPREAD_SECONDS} s")
    return max(start_times), min(start + result["seconds"] for start, result in zip(start_times, results))


def format_median_and_max(rows, key):
    values = [row[key] for row in rows]
    return f"{key} {median(values):.1f} ({max(values):.1f})"


def print_workload(workload, results):
    totals = [f"{key} {sum(result[key] for result in results):.0f}" for key in ("ops_per_second", "errors", "wrong_answers", "backlog")]
    latencies = [format_median_and_max(results, key) for key in ("p50_ms", "p99_ms", "max_ms")]
    print(f"{workload}, {len(results)} processes:", ", ".join(totals + latencies))


def read_machine_load(path, start_time, end_time, interface):
    """Return one machine's load between two Unix times."""
    samples = [sample for sample in map(json.loads, path.read_text().splitlines()) if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        sys.exit(f"{path} has {len(samples)} samples during the measurement, expected at least 2")
    first, last = samples[0], samples[-1]

    def get_rate(group, key):
        return (last[group].get(key, 0) - first[group].get(key, 0)) / (last["time"] - first["time"])

    cpu = {key: get_rate("cpu_ticks", key) for key in last["cpu_ticks"]}
    total_ticks = sum(cpu.values())
    return {
        "busy_percent": 100 * (total_ticks - cpu["idle"] - cpu["iowait"] - cpu["steal"]) / total_ticks,
        "steal_percent": 100 * cpu["steal"] / total_ticks,
        "cpu_microseconds": get_rate("process_ticks", "blindfs") * MICROSECONDS_PER_TICK,
        "packets": get_rate("packets", interface),
        "network_kB": get_rate("bytes", interface) / 1000,
        "disk_kB": get_rate("disk", "written_bytes") / 1000,
    }


def print_role(role, loads, operation_rate):
    percentages = [format_median_and_max(loads, key) for key in ("busy_percent", "steal_percent")]
    costs = [f"{key} {sum(load[key] for load in loads) / operation_rate:.1f}" for key in ("cpu_microseconds", "packets", "network_kB", "disk_kB")]
    print(f"{role}, {len(loads)} machines: {', '.join(percentages)}; per operation: {', '.join(costs)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="A pair of values is the median and, in parentheses, the maximum.")
    parser.add_argument("run_directory", metavar="RUN_DIRECTORY", type=Path)
    parser.add_argument("--interface", default="eth0", help="network interface that carries the cluster's traffic")
    arguments = parser.parse_args()

    results = [json.loads(path.read_text()) for path in arguments.run_directory.glob("*/bench-*.json")]
    if not results:
        sys.exit(f"{arguments.run_directory} has no */bench-*.json")
    start_time, end_time = get_common_interval(results)
    for workload in sorted({result["workload"] for result in results}):
        print_workload(workload, [result for result in results if result["workload"] == workload])

    loads_by_role = defaultdict(list)
    for path in sorted(arguments.run_directory.glob("*/machine.jsonl")):
        role = path.parent.name.partition("-")[0]
        loads_by_role[role].append(read_machine_load(path, start_time, end_time, arguments.interface))
    for role, loads in loads_by_role.items():
        print_role(role, loads, sum(result["ops_per_second"] for result in results))


if __name__ == "__main__":
    main()
