#!/usr/bin/env python3
"""Combine the results of bench processes that had the same --start-time and --duration.

RUN_DIRECTORY has one directory per machine, named ROLE-SUFFIX, such as storage-7. Each holds machine.jsonl, the
output of sample_machine.py. A client machine's also holds bench-*.json, the output of 'blindfs bench --json'.
"""

import argparse
import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from statistics import mean, median
from typing import Any

TICKS_PER_SECOND = 100
# The sum of the processes' rates overstates the cluster's rate unless their measurements overlap.
MAX_START_SPREAD_SECONDS = 2

Record = dict[str, Any]


def get_common_interval(results: list[Record]) -> tuple[float, float]:
    """Return the Unix times between which all processes measured."""
    start_times = [datetime.fromisoformat(result["start_time"]).timestamp() for result in results]
    spread = max(start_times) - min(start_times)
    if spread > MAX_START_SPREAD_SECONDS:
        sys.exit(f"start_time differs by {spread:.1f} s between processes, expected at most {MAX_START_SPREAD_SECONDS} s")
    return max(start_times), min(start + result["seconds"] for start, result in zip(start_times, results))


def format_quantiles(values: Iterable[float], fractions: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    ordered = sorted(values)
    return " / ".join(f"{ordered[min(int(fraction * len(ordered)), len(ordered) - 1)]:.1f}" for fraction in fractions)


def print_workload(workload: str, results: list[Record]) -> None:
    totals = [f"{key} {sum(result[key] for result in results):.0f}" for key in ("ops_per_second", "errors", "wrong_answers", "backlog")]
    latencies = [f"{key} {format_quantiles(result[key] for result in results)}" for key in ("p50_ms", "p99_ms", "max_ms")]
    print(f"{workload}, {len(results)} processes:", ", ".join(totals + latencies))
    types: dict[str, list[Record]] = defaultdict(list)
    phases: dict[str, list[Record]] = defaultdict(list)
    for result in results:
        for name, figures in result["by_type"].items():
            types[name].append(figures)
        for figures in result.get("phases", []):
            phases[figures["name"]].append(figures)
    for name, rows in types.items():
        print(f"  type {name}:", ", ".join(f"{key} {median(row[key] for row in rows):.2f}" for key in ("p50_ms", "p99_ms", "steps_per_op")))
    for name, rows in phases.items():
        latencies = [f"{key} {format_quantiles(row[key] for row in rows)}" for key in ("p50_ms", "p99_ms")]
        means = [f"{key} {sum(row[key] for row in rows) / len(results):.2f}" for key in ("fraction", "mean_ms", "tail_mean_ms")]
        print(f"  phase {name}:", ", ".join(latencies + means))


def read_samples(path: Path, start_time: float, end_time: float) -> list[Record]:
    samples = [sample for sample in map(json.loads, path.read_text().splitlines()) if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        sys.exit(f"{path} has {len(samples)} samples during the measurement, expected at least 2")
    return samples


def get_rate(samples: list[Record], group: str, key: str) -> float:
    first, last = samples[0], samples[-1]
    return float((last[group].get(key, 0) - first[group].get(key, 0)) / (last["time"] - first["time"]))


def get_cpu_percent(samples: list[Record], fields: tuple[str, ...]) -> float:
    ticks = {field: get_rate(samples, "cpu_ticks", field) for field in samples[0]["cpu_ticks"]}
    return 100 * sum(ticks[field] for field in fields) / sum(ticks.values())


def print_role(role: str, machines: list[list[Record]], operation_rate: float, interface: str) -> None:
    cpu_fields = {"user": ("user", "nice"), "kernel": ("system", "irq", "softirq"), "disk": ("iowait",), "steal": ("steal",), "idle": ("idle",)}
    shares = [f"{name} {format_quantiles(get_cpu_percent(samples, fields) for samples in machines)}" for name, fields in cpu_fields.items()]
    print(f"{role}, {len(machines)} machines, percent of the CPUs:", ", ".join(shares))
    counters = {
        "cpu_microseconds": ("process_ticks", "blindfs", 1e6 / TICKS_PER_SECOND),
        "packets": ("packets", interface, 1),
        "network_kB": ("bytes", interface, 1e-3),
        "disk_kB": ("disk", "written_bytes", 1e-3),
        "dials": ("tcp", "ActiveOpens", 1),
    }
    costs = [f"{name} {factor * sum(get_rate(samples, group, key) for samples in machines) / operation_rate:.2f}" for name, (group, key, factor) in counters.items()]
    print("  per operation:", ", ".join(costs))
    durations = defaultdict(list)
    for samples in machines:
        for sample in samples[1:]:
            for name, duration in sample["probes"]:
                durations[name].append(duration)
    for name, values in sorted(durations.items()):
        print(f"  {name}, ms: mean {mean(values):.1f}, p50 / p90 / p99 {format_quantiles(values, (0.5, 0.9, 0.99))}")
    for method in ("Lookup", "Get", "Put", "Commit", "Submit"):
        rates = [[get_rate(samples, "metrics", f'request_duration_seconds_{suffix}{{method="{method}"}}') for suffix in ("sum", "count")] for samples in machines]
        if times := [1000 * seconds / count for seconds, count in rates if count > 0]:
            print(f"  {method}: {sum(count for _, count in rates) / operation_rate:.2f} per operation, mean ms {format_quantiles(times)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Three unlabelled values are those of the median process or machine, of the 90th percentile and of the last.")
    parser.add_argument("run_directory", metavar="RUN_DIRECTORY", type=Path)
    parser.add_argument("--interface", default="eth0", help="network interface that carries the cluster's traffic")
    arguments = parser.parse_args()

    results = [json.loads(path.read_text()) for path in arguments.run_directory.glob("*/bench-*.json")]
    if not results:
        sys.exit(f"{arguments.run_directory} has no */bench-*.json")
    start_time, end_time = get_common_interval(results)
    for workload in sorted({result["workload"] for result in results}):
        print_workload(workload, [result for result in results if result["workload"] == workload])

    machines_by_role = defaultdict(list)
    for path in sorted(arguments.run_directory.glob("*/machine.jsonl")):
        machines_by_role[path.parent.name.partition("-")[0]].append(read_samples(path, start_time, end_time))
    for role, machines in machines_by_role.items():
        print_role(role, machines, sum(result["ops_per_second"] for result in results), arguments.interface)


if __name__ == "__main__":
    main()
