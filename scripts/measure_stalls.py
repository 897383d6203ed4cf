#!/usr/bin/env python3
"""Injects one fault per new local cluster under `reelfs bench farm`, and prints the stalls.

It needs root, and runs in its own network and mount namespaces. Times are in milliseconds.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

NAMESPACE_VARIABLE = "REELFS_HAS_NAMESPACES"
FAULTY_NODE = 1
# Packet filters identify a node's sockets by its group id.
FIRST_GROUP_ID = 61000
BASELINE_SECONDS = 10
FAULT_SECONDS = 20
RECOVERY_SECONDS = 12
WINDOW_SECONDS = 10
COLUMNS = ["stall_before", "stall", "p99.9_10s", "stall_recovery", "publish_p99_before",
           "publish_p99_after_10s", "demoted", "errors"]


class Cluster:
    """A local cluster whose servers are children of this process."""

    def __init__(self, executable: str, directory: Path, node_count: int) -> None:
        self.executable = executable
        self.config = str(directory / "client.toml")
        for arguments in (["start", f"--nodes={node_count}", "--metadata-lanes=1",
                           "--data-lanes=1", "--cache-size-mib=512"], ["stop"]):
            subprocess.run([executable, "cluster", *arguments, f"--directory={directory}"],
                           check=True, stdout=subprocess.DEVNULL)
        self.nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        self.servers = [self.start_server(index) for index in range(node_count)]
        deadline = time.monotonic() + 60
        while (status := self.run_status()).returncode != 0:
            if time.monotonic() > deadline:
                sys.exit(f"the cluster is not healthy after 60 s:\n{status.stdout}")
            time.sleep(0.5)

    def start_server(self, index: int) -> "subprocess.Popen[bytes]":
        with open(self.nodes[index]["log_file"], "ab") as log:
            return subprocess.Popen(
                [self.executable, "server", "--config", self.nodes[index]["config_file"]],
                stdout=log, stderr=log, group=FIRST_GROUP_ID + index)

    def run_status(self) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([self.executable, "status", "--config", self.config],
                              capture_output=True, text=True)

    def get_port(self, index: int) -> int:
        return int(self.nodes[index]["address"].rsplit(":", 1)[1])


def stop_processes(processes: "list[subprocess.Popen[bytes]]") -> None:
    for process in processes:
        process.kill()
        process.wait()


def restart_node(cluster: Cluster, signal_number: int) -> None:
    cluster.servers[FAULTY_NODE].send_signal(signal_number)
    time.sleep(FAULT_SECONDS)
    cluster.servers[FAULTY_NODE].wait()
    cluster.servers[FAULTY_NODE] = cluster.start_server(FAULTY_NODE)


def pause_node(cluster: Cluster, pause_seconds: float, period_seconds: int) -> None:
    for _ in range(FAULT_SECONDS // period_seconds):
        cluster.servers[FAULTY_NODE].send_signal(signal.SIGSTOP)
        time.sleep(pause_seconds)
        cluster.servers[FAULTY_NODE].send_signal(signal.SIGCONT)
        time.sleep(period_seconds - pause_seconds)


def starve_node(cluster: Cluster) -> None:
    """Confines the node to one core, which it shares with 12 busy processes."""
    def set_cores(core_list: str) -> None:
        subprocess.run(["taskset", "-acp", core_list, str(cluster.servers[FAULTY_NODE].pid)],
                       check=True, stdout=subprocess.DEVNULL)

    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    competitors = [subprocess.Popen(["taskset", "-c", cores[-1], "sh", "-c", "while :; do :; done"])
                   for _ in range(12)]
    set_cores(cores[-1])
    time.sleep(FAULT_SECONDS)
    set_cores(",".join(cores))
    stop_processes(competitors)


def drop_packets(matches: list[str]) -> None:
    rules = ["add table ip faults",
             "add chain ip faults output { type filter hook output priority 0; }",
             *(f"add rule ip faults output {match} drop" for match in matches)]
    subprocess.run(["nft", "\n".join(rules)], check=True)
    time.sleep(FAULT_SECONDS)
    subprocess.run(["nft", "delete table ip faults"], check=True)


def isolate_node(cluster: Cluster) -> None:
    drop_packets([f"meta skgid {FIRST_GROUP_ID + FAULTY_NODE}",
                  f"tcp dport {cluster.get_port(FAULTY_NODE)}"])


def partition_partially(cluster: Cluster) -> None:
    """Cuts the links between the node and the nodes with even indexes."""
    drop_packets([f"meta skgid {FIRST_GROUP_ID + source} tcp dport {cluster.get_port(destination)}"
                  for peer in range(0, len(cluster.nodes), 2)
                  for source, destination in ((FAULTY_NODE, peer), (peer, FAULTY_NODE))])


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "none": lambda cluster: time.sleep(FAULT_SECONDS),
    "restart": lambda cluster: restart_node(cluster, signal.SIGTERM),
    "kill": lambda cluster: restart_node(cluster, signal.SIGKILL),
    "pause": lambda cluster: pause_node(cluster, FAULT_SECONDS, FAULT_SECONDS),
    "isolate": isolate_node,
    "partial": partition_partially,
    "starve": starve_node,
    "short_pauses": lambda cluster: pause_node(cluster, 0.2, 1),
}


def measure_fault(cluster: Cluster, fault: str, options: argparse.Namespace) -> list[float]:
    """Returns the values of COLUMNS."""
    fault_delay = options.setup_seconds + BASELINE_SECONDS
    bench = subprocess.Popen(
        [options.bench_executable or cluster.executable, "bench", "farm", "--json", "--headline",
         f"--config={cluster.config}", f"--mount-executable={cluster.executable}",
         f"--sessions={options.mounts}", f"--rate={26.3 * options.mounts}", "--frame-interval=0.5",
         "--directory-count=64", f"--duration={fault_delay + FAULT_SECONDS + RECOVERY_SECONDS}"],
        stdout=subprocess.PIPE)
    time.sleep(fault_delay)
    fault_time = time.time()
    FAULTS[fault](cluster)
    demoted_count = cluster.run_status().stdout.count(" is demoted")
    output = bench.communicate()[0]
    if not output:
        sys.exit(f"reelfs bench exited with code {bench.returncode} and no report")
    report = json.loads(output)
    start_index = int(fault_time - report["start_unix_seconds"])
    if start_index < BASELINE_SECONDS // 2:
        sys.exit(f"the fault began in second {start_index} of the load; raise --setup-seconds")
    end_index = start_index + FAULT_SECONDS
    timeline = report["timeline"]
    baseline = timeline[start_index - BASELINE_SECONDS // 2:start_index]
    return [find_longest_stall(baseline), find_longest_stall(timeline[start_index:end_index]),
            timeline[start_index]["next_10s_p999_ms"], find_longest_stall(timeline[end_index:]),
            compute_publish_p99(baseline),
            compute_publish_p99(timeline[start_index + WINDOW_SECONDS:end_index]),
            demoted_count, report["error_count"] + report["violation_count"]]


def find_longest_stall(seconds: list[Any]) -> float:
    return float(max(second["longest_stall_ms"] for second in seconds))


def compute_publish_p99(seconds: list[Any]) -> float:
    """Returns the median of the seconds' p99. A second without a publish counts as infinite."""
    return statistics.median(float(second.get("publish_p99_ms", "inf")) for second in seconds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", help="the reelfs program of the servers and the mounts")
    parser.add_argument("--bench-executable", help="the load generator, if it is another build")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--mounts", type=int, default=36)
    parser.add_argument("--setup-seconds", type=int, default=10,
                        help="the time allowed for creating the tree and the mounts")
    options = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        launcher = str(Path(__file__).with_name("run-in-namespaces"))
        os.execv(launcher, [launcher, sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    print(f"{'fault':<12}", *(f"{column:>9}" for column in COLUMNS), flush=True)
    has_errors = False
    for fault in options.faults:
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(options.executable, Path(directory) / "cluster", options.nodes)
            values = measure_fault(cluster, fault, options)
            stop_processes(cluster.servers)
        print(f"{fault:<12}", *(f"{value:>{max(len(column), 9)}.5g}"
                                for column, value in zip(COLUMNS, values)), flush=True)
        has_errors |= values[-1] > 0
    return int(has_errors)


if __name__ == "__main__":
    sys.exit(main())
