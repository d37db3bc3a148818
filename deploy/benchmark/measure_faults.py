#!/usr/bin/env python3
"""Measure what faults and crowds cost the clients of a local cluster of processes.

faults: injects each fault of a metadata leader and of a storage server under an open-loop load.
large: starts many storage servers, and measures the idle metadata servers and the marking of one as down.
crowd: connects thousands of clients at once, and counts the elections.

To cut a leader off from the clients, run it as root with nft in a network namespace of its own: unshare --net. That fault is skipped otherwise.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from statistics import median
from typing import Any

FAULT_SECONDS = 6
WINDOW_SECONDS = 16
BASELINE_SECONDS = 6
CLIENT_GROUP_ID = 4242
# A process of 'bench' needs a descriptor for each client and server.
MAX_DESCRIPTORS = 17_000


class Cluster:
    def __init__(self, binary: Path, directory: Path, *flags: str) -> None:
        self.binary, self.directory = binary, directory
        self.run_command("dev", "up", "--dir", directory, *flags)

    def get_arguments(self, *arguments: object) -> list[str]:
        return [str(argument) for argument in (self.binary, "--config", self.directory / "client.toml", *arguments)]

    def run_command(self, *arguments: object) -> str:
        return subprocess.run(self.get_arguments(*arguments), check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_nodes(self) -> dict[str, Any]:
        return {node["id"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def find_busiest_leader(self) -> str:
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        return max(nodes, key=lambda node: sum(group > 0 for group in node.get("led_groups", [])))["id"]

    def send_signal(self, name: str, number: int) -> None:
        os.kill(self.get_nodes()[name]["pid"], number)

    def count_log_lines(self, text: str) -> int:
        return sum(path.read_text().count(text) for path in self.directory.glob("nodes/meta-*/server.log"))

    def count_leader_changes(self) -> tuple[int, int]:
        """Return the number of all changes, and of the handovers that balance the leaders."""
        return self.count_log_lines("became leader"), self.count_log_lines("reason=rank")

    def get_cpu_seconds(self, name: str) -> float:
        fields = Path(f"/proc/{self.get_nodes()[name]['pid']}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def start_benches(self, client_count: int, rate: float, start_time: float | None, *flags: object) -> list[subprocess.Popen[bytes]]:
        process_count = -(-client_count * len(self.get_nodes()) // MAX_DESCRIPTORS)
        if start_time:
            flags += ("--start-time", datetime.fromtimestamp(start_time, UTC).isoformat())
        arguments = self.get_arguments("bench", "--clients", client_count // process_count, "--rate", rate / process_count, "--json", "--timeline", *flags)
        group = CLIENT_GROUP_ID if is_network_private() else None
        return [subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, group=group) for _ in range(process_count)]


def is_network_private() -> bool:
    return os.geteuid() == 0 and [name for _, name in socket.if_nameindex()] == ["lo"]


def sleep_until(end_time: float) -> None:
    time.sleep(max(end_time - time.time(), 0))


def collect_results(processes: list[subprocess.Popen[bytes]]) -> list[Any]:
    results = [json.loads(process.communicate()[0]) for process in processes]
    print(", ".join(f"{key} {sum(result[key] for result in results):.0f}" for key in ("ops_per_second", "errors", "wrong_answers")))
    return results


def kill_server(cluster: Cluster, name: str) -> None:
    cluster.send_signal(name, signal.SIGKILL)
    time.sleep(FAULT_SECONDS)
    cluster.run_command("dev", "start", "--dir", cluster.directory, name)


def pause_server(cluster: Cluster, name: str) -> None:
    cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(FAULT_SECONDS)
    cluster.send_signal(name, signal.SIGCONT)


def starve_server(cluster: Cluster, name: str) -> None:
    for _ in range(10 * FAULT_SECONDS):
        cluster.send_signal(name, signal.SIGSTOP)
        time.sleep(0.085)
        cluster.send_signal(name, signal.SIGCONT)
        time.sleep(0.015)


def cut_off_server(cluster: Cluster, name: str) -> None:
    port = cluster.get_nodes()[name]["address"].split(":")[1]
    chain = f"chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP_ID} tcp dport {port} drop; }}"
    subprocess.run(["nft", f"table inet blindfs {{ {chain}; }}"], check=True)
    time.sleep(FAULT_SECONDS)
    subprocess.run(["nft", "delete table inet blindfs"], check=True)


# A starved or cut-off leader declines its shards for a while, so those come last.
FAULTS: dict[str, Callable[[Cluster, str], None]] = {
    "storage-hung": pause_server,
    "storage-slow": starve_server,
    "storage-killed": kill_server,
    "leader-killed": kill_server,
    "leader-hung": pause_server,
    "leader-cut-off": cut_off_server,
    "leader-starved": starve_server,
}


def measure_faults(cluster: Cluster, options: argparse.Namespace) -> None:
    names = [name for name in options.fault or FAULTS if name != "leader-cut-off" or is_network_private() and shutil.which("nft")]
    start_time = time.time() + options.warmup
    duration = f"{BASELINE_SECONDS + WINDOW_SECONDS * len(names)}s"
    benches = cluster.start_benches(options.clients or 512, options.rate, start_time, "--duration", duration)
    for index, name in enumerate(names):
        fault_time = start_time + BASELINE_SECONDS + WINDOW_SECONDS * index
        sleep_until(fault_time - 1)
        target = cluster.find_busiest_leader() if name.startswith("leader") else f"storage-{index % 6 + 1}"
        sleep_until(fault_time)
        FAULTS[name](cluster, target)
    timeline = collect_results(benches)[0]["timeline"]
    print(f"The longest call during the fault's {FAULT_SECONDS} s and after it, and each second's p99, in ms:")
    for index, name in enumerate(["none", *names]):
        end = BASELINE_SECONDS + WINDOW_SECONDS * index
        seconds = timeline[max(end - WINDOW_SECONDS, 0) : end]
        during, after = (max((second["max_ms"] for second in part), default=0) for part in (seconds[:FAULT_SECONDS], seconds[FAULT_SECONDS:]))
        print(f"{name}: {during:.0f}, {after:.0f};", *(f"{second['p99_ms']:.0f}" for second in seconds))


def measure_large_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(25)
    before = {name: cluster.get_cpu_seconds(name) for name in cluster.get_nodes() if name.startswith("meta")}
    time.sleep(10)
    print("idle, in % of a core:", *(f"{name} {10 * (cluster.get_cpu_seconds(name) - seconds):.1f}" for name, seconds in before.items()))
    start_time = time.time() + options.warmup
    benches = cluster.start_benches(options.clients or 1000, options.rate, start_time, "--duration", "20s", "--data-size", "128M")
    sleep_until(start_time + 10)
    cluster.send_signal("storage-1", signal.SIGKILL)
    timelines = [result["timeline"] for result in collect_results(benches)]
    print("median p99 of the processes in ms; a server is killed after 10 s, and marked down 3 s later:")
    print(*(f"{median(second['p99_ms'] for second in seconds):.0f}" for seconds in zip(*timelines)))


def measure_crowd(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(12)  # The preferred leaders take over.
    before, start_time = cluster.count_leader_changes(), time.time()
    client_count = options.clients or 5000
    benches = cluster.start_benches(client_count, options.rate, None, "--duration", "3s", "--data-size", "64M")
    while any(bench.poll() is None for bench in benches) and json.loads(cluster.run_command("status", "--json"))["sessions"] < client_count * 0.99:
        time.sleep(0.2)
    print(f"{client_count} sessions after {time.time() - start_time:.1f} s")
    collect_results(benches)
    change_count, balancing_count = (after - earlier for after, earlier in zip(cluster.count_leader_changes(), before))
    print(f"{change_count} changes of leader, of which {balancing_count} balanced the leaders")


def main() -> None:
    scenarios = {"faults": measure_faults, "large": measure_large_cluster, "crowd": measure_crowd}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--rate", type=float, default=2000, help="mutations per second of 'mixed'")
    parser.add_argument("--clients", type=int)
    parser.add_argument("--warmup", type=float, default=20, help="seconds for the clients to connect and create their files")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="the default is all")
    parser.add_argument("--storage", default="250", help="number of storage servers of 'large'")
    options = parser.parse_args()
    if is_network_private():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        flags = ("--storage", options.storage, "--capacity", "256M") if options.scenario == "large" else ()
        cluster = Cluster(options.binary.resolve(), Path(directory), *flags)
        try:
            scenarios[options.scenario](cluster, options)
        finally:
            cluster.run_command("dev", "down", "--dir", directory)


if __name__ == "__main__":
    main()
