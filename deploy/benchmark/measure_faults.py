#!/usr/bin/env python3
"""Measure what faults and crowds cost the clients of a local cluster of processes.

capacity: measures the steady closed-loop rate. Pass 70% of it as --rate to faults, drive and overload.
faults: injects each fault of a metadata leader and of a storage server under an open-loop load.
drive: freezes one of a storage server's two drives under that load. It needs root and a loop device.
overload: offers three times the capacity for at least 30 s, and then --rate.
log: appends to one log through 30 s of failovers, and of packet loss.
full: overwrites in a closed loop at 85% full, and samples the fragments that lack a copy.
large: starts many storage servers, and measures the idle metadata servers and the marking of one as down.
crowd: connects thousands of clients at once, and counts the elections.

To drop the clients' packets, run it as root with nft in a network namespace of its own: unshare --net. Those faults are skipped otherwise.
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
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from statistics import median
from typing import Any

FAULT_SECONDS = 6
WINDOW_SECONDS = 16
BASELINE_SECONDS = 6
LASTING_FAULT_SECONDS = 30
LOAD_FRACTION = 0.7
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

    def get_status(self) -> Any:
        """Return the report, also of a cluster that is not healthy."""
        return json.loads(subprocess.run(self.get_arguments("status", "--json"), check=False, capture_output=True).stdout)

    def find_busiest_leader(self) -> str:
        return max(self.get_status()["nodes"], key=lambda node: sum(group > 0 for group in node.get("led_groups", [])))["id"]

    def start_server(self, name: str) -> None:
        self.run_command("dev", "start", "--dir", self.directory, name)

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
        arguments = self.get_arguments("bench", "--clients", client_count // process_count, "--rate", rate / process_count, "--json", "--timeline", "--keep-files", *flags)
        group = CLIENT_GROUP_ID if is_network_private() else None
        return [subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, group=group) for _ in range(process_count)]


def is_network_private() -> bool:
    return os.geteuid() == 0 and [name for _, name in socket.if_nameindex()] == ["lo"]


def can_drop_packets() -> bool:
    return is_network_private() and shutil.which("nft") is not None


@contextmanager
def apply_firewall(chains: str) -> Iterator[None]:
    subprocess.run(["nft", f"table inet blindfs {{ {chains}; }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet blindfs"], check=True)


def sleep_until(end_time: float) -> None:
    time.sleep(max(end_time - time.time(), 0))


def collect_results(processes: list[subprocess.Popen[bytes]], start_time: float | None = None) -> list[Any]:
    results = [json.loads(process.communicate()[0]) for process in processes]
    if start_time and (delay := max(datetime.fromisoformat(result["start_time"]).timestamp() for result in results) - start_time) > 0.5:
        print(f"the timeline starts {delay:.1f} s late; an overloaded warm-up explains up to 1.5 s, and otherwise --warmup is too short")
    print(", ".join(f"{key} {sum(result[key] for result in results):.0f}" for key in ("ops_per_second", "errors", "wrong_answers")))
    return results


def print_window(name: str, results: list[Any], start: int, fault_seconds: int, end: int) -> None:
    """Print the longest call during the fault and after it, and each second's median p99 over the processes, in ms."""
    seconds = list(zip(*(result["timeline"][start:end] for result in results)))
    during, after = (max((figures["max_ms"] for second in part for figures in second), default=0) for part in (seconds[:fault_seconds], seconds[fault_seconds:]))
    print(f"{name}: longest {during:.0f}, {after:.0f}; p99", *(f"{median(figures['p99_ms'] for figures in second):.0f}" for second in seconds))


def kill_server(cluster: Cluster, name: str) -> None:
    cluster.send_signal(name, signal.SIGKILL)
    time.sleep(FAULT_SECONDS)
    cluster.start_server(name)


def restart_majority(cluster: Cluster, name: str) -> None:
    """Kill all metadata servers, and start the named one only after FAULT_SECONDS."""
    end_time, names = time.time() + FAULT_SECONDS, [other for other in cluster.get_nodes() if other.startswith("meta")]
    for other in names:
        cluster.send_signal(other, signal.SIGKILL)
    for other in names:
        if other != name:
            cluster.start_server(other)
    sleep_until(end_time)
    cluster.start_server(name)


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
    with apply_firewall(f"chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP_ID} tcp dport {port} drop; }}"):
        time.sleep(FAULT_SECONDS)


def fail_over_repeatedly(cluster: Cluster, end_time: float) -> None:
    while time.time() < end_time:
        name = cluster.find_busiest_leader()
        cluster.send_signal(name, signal.SIGKILL)
        cluster.start_server(name)
        sleep_until(min(time.time() + 2, end_time))


def drop_packets(_: Cluster, end_time: float) -> None:
    """Drop 30% in each direction on arrival, because TCP notices a drop on the way out."""
    marking = f"chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP_ID} ct mark set 1; }}"
    with apply_firewall(f"{marking}; chain input {{ type filter hook input priority 0; ct mark 1 numgen random mod 100 < 30 drop; }}"):
        sleep_until(end_time)


# A starved or cut-off leader declines its shards for a while, so those come last.
FAULTS: dict[str, Callable[[Cluster, str], None]] = {
    "storage-hung": pause_server,
    "storage-slow": starve_server,
    "storage-killed": kill_server,
    "leader-killed": kill_server,
    "leader-hung": pause_server,
    "leader-and-peers-killed": restart_majority,
    "leader-cut-off": cut_off_server,
    "leader-starved": starve_server,
}


def measure_capacity(cluster: Cluster, options: argparse.Namespace) -> None:
    collect_results(cluster.start_benches(options.clients or 512, 0, time.time() + options.warmup, "--duration", "20s"))


def measure_faults(cluster: Cluster, options: argparse.Namespace) -> None:
    names = [name for name in options.fault or FAULTS if name != "leader-cut-off" or can_drop_packets()]
    start_time = time.time() + options.warmup
    duration = f"{BASELINE_SECONDS + WINDOW_SECONDS * len(names)}s"
    benches = cluster.start_benches(options.clients or 512, options.rate, start_time, "--duration", duration)
    for index, name in enumerate(names):
        fault_time = start_time + BASELINE_SECONDS + WINDOW_SECONDS * index
        sleep_until(fault_time - 1)
        target = cluster.find_busiest_leader() if name.startswith("leader") else f"storage-{index % 6 + 1}"
        sleep_until(fault_time)
        FAULTS[name](cluster, target)
    results = collect_results(benches, start_time)
    for index, name in enumerate(["none", *names]):
        end = BASELINE_SECONDS + WINDOW_SECONDS * index
        print_window(name, results, max(end - WINDOW_SECONDS, 0), FAULT_SECONDS, end)
    print("handovers:", *(f"{reason} {cluster.count_log_lines(reason)};" for reason in ("cut off from clients", "starved process", "reason=rank")))


@contextmanager
def add_drive(cluster: Cluster, name: str) -> Iterator[Path]:
    image, drive = cluster.directory / "drive.img", cluster.directory / "drive"
    drive.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "16G"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, drive], check=True)
    try:
        config = cluster.directory / "nodes" / name / "server.toml"
        config.write_text(f'extra_drives = ["{drive}"]\n{config.read_text()}')
        cluster.start_server(name)
        yield drive
    finally:
        subprocess.run(["umount", "--lazy", drive], check=True)


def measure_hung_drive(cluster: Cluster, options: argparse.Namespace) -> None:
    with add_drive(cluster, "storage-1") as drive:
        start_time = time.time() + options.warmup
        benches = cluster.start_benches(options.clients or 512, options.rate, start_time, "--duration", f"{BASELINE_SECONDS + WINDOW_SECONDS}s")
        sleep_until(start_time + BASELINE_SECONDS)
        subprocess.run(["fsfreeze", "--freeze", drive], check=True)
        try:
            time.sleep(WINDOW_SECONDS)
            server = next(node for node in cluster.get_status()["nodes"] if node["id"] == "storage-1")
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", drive], check=True)
        results = collect_results(benches, start_time)
    print("server is up:", server["up"], "; failed drives:", sum("problem" in report for report in server.get("drives", [])))
    print_window("none", results, 0, BASELINE_SECONDS, BASELINE_SECONDS)
    print_window("drive-hung", results, BASELINE_SECONDS, WINDOW_SECONDS, BASELINE_SECONDS + WINDOW_SECONDS)


def measure_overload(cluster: Cluster, options: argparse.Namespace) -> None:
    """The calls that have not started at the end of the overload are dropped, as 'bench' does after its warm-up."""
    client_count, start_time = options.clients or 512, time.time() + 2 * options.warmup
    benches = cluster.start_benches(client_count, options.rate, start_time + LASTING_FAULT_SECONDS, "--duration", "30s")
    sleep_until(start_time - options.warmup)
    extra_rate = 3 * options.rate / LOAD_FRACTION - options.rate
    extra_benches = cluster.start_benches(2 * client_count, extra_rate, start_time, "--duration", f"{LASTING_FAULT_SECONDS}s", "--data-size", "256M")
    collect_results(extra_benches, start_time)
    print_window("after the overload", collect_results(benches, start_time + LASTING_FAULT_SECONDS), 0, 10, 30)


def measure_log(cluster: Cluster, options: argparse.Namespace) -> None:
    faults = [fail_over_repeatedly, drop_packets] if can_drop_packets() else [fail_over_repeatedly]
    start_time, window = time.time() + options.warmup, LASTING_FAULT_SECONDS + 20
    benches = cluster.start_benches(options.clients or 2000, options.rate, start_time, "--duration", f"{window * len(faults)}s", "--workload", "shared-log", "--timeout", "2m")
    for index, inject_fault in enumerate(faults):
        sleep_until(start_time + window * index)
        inject_fault(cluster, start_time + window * index + LASTING_FAULT_SECONDS)
    results = collect_results(benches, start_time)
    for index, inject_fault in enumerate(faults):
        print_window(inject_fault.__name__, results, window * index, LASTING_FAULT_SECONDS, window * (index + 1))


def measure_full_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    benches = cluster.start_benches(options.clients or 128, 0, None, "--duration", "40s", "--workload", "small-write", "--uniform-offsets", "--data-size", "460M")
    counts = []
    while benches[0].poll() is None and len(counts) < 11:
        time.sleep(4)
        counts.append(cluster.get_status()["under_replicated_fragments"])
    collect_results(benches)
    print("fragments that lack a copy, every 4 s:", *counts)


def measure_large_cluster(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(25)
    before = {name: cluster.get_cpu_seconds(name) for name in cluster.get_nodes() if name.startswith("meta")}
    time.sleep(10)
    print("idle, in % of a core:", *(f"{name} {10 * (cluster.get_cpu_seconds(name) - seconds):.1f}" for name, seconds in before.items()))
    start_time = time.time() + options.warmup
    benches = cluster.start_benches(options.clients or 1000, options.rate, start_time, "--duration", "20s", "--data-size", "128M")
    sleep_until(start_time + 10)
    cluster.send_signal("storage-1", signal.SIGKILL)
    print_window("a server is killed after 10 s, and marked down 3 s later", collect_results(benches, start_time), 0, 10, 20)


def measure_crowd(cluster: Cluster, options: argparse.Namespace) -> None:
    time.sleep(12)  # The preferred leaders take over.
    before, start_time = cluster.count_leader_changes(), time.time()
    client_count = options.clients or 5000
    benches = cluster.start_benches(client_count, options.rate, None, "--duration", "3s", "--data-size", "64M")
    while any(bench.poll() is None for bench in benches) and cluster.get_status()["sessions"] < client_count * 0.99:
        time.sleep(0.2)
    print(f"{client_count} sessions after {time.time() - start_time:.1f} s")
    collect_results(benches)
    change_count, balancing_count = (after - earlier for after, earlier in zip(cluster.count_leader_changes(), before))
    print(f"{change_count} changes of leader, of which {balancing_count} balanced the leaders")


def main() -> None:
    scenarios = {
        "capacity": measure_capacity,
        "faults": measure_faults,
        "drive": measure_hung_drive,
        "overload": measure_overload,
        "log": measure_log,
        "full": measure_full_cluster,
        "large": measure_large_cluster,
        "crowd": measure_crowd,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--rate", type=float, default=2000, help="offered mutations per second")
    parser.add_argument("--meta", default="3", help="number of metadata servers")
    parser.add_argument("--clients", type=int)
    parser.add_argument("--warmup", type=float, default=20, help="seconds for the clients to connect and create their files")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="the default is all")
    parser.add_argument("--storage", default="250", help="number of storage servers of 'large'")
    options = parser.parse_args()
    if is_network_private():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as directory:
        flags = {
            "large": ("--storage", options.storage, "--capacity", "256M"),
            "log": ("--storage", "3", "--shards", "1"),  # One process of 'bench' then has all clients, and the log's leader is known.
            "full": ("--storage", "3", "--capacity", "610M"),
        }
        cluster = Cluster(options.binary.resolve(), Path(directory), "--meta", options.meta, *flags.get(options.scenario, ()))
        try:
            scenarios[options.scenario](cluster, options)
        finally:
            cluster.run_command("dev", "down", "--dir", directory)


if __name__ == "__main__":
    main()
