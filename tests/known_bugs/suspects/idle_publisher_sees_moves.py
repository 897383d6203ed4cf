#!/usr/bin/env python3
"""A shot moves while its publishers are idle and renew their leases, and while one of them or a node fails.

After each move, every publisher must find the shot only under its new name, and must be able to publish into it.
ROUND_COUNT in the environment selects a longer run.
"""
import os
import signal
import time

from directory_leaves_cached_export import NODE_COUNT, list_faults
from harness import BackgroundCall, Cluster, run_scenario, set_bridge_port_connected, write_file

# Exceeds the duration of a lease.
IDLE_SECONDS = 1.5


def list_publisher_faults(cluster, roots):
    """Returns pairs of functions that start and end a fault of one mount."""
    def pause_mount(index):
        cluster.mount_daemons[roots[index]].send_signal(signal.SIGSTOP)

    def disconnect_mount(index):
        set_bridge_port_connected(cluster.mount_hosts[roots[index]].bridge_port, False)
    return [(pause_mount, lambda index: cluster.mount_daemons[roots[index]].send_signal(signal.SIGCONT)),
            (disconnect_mount, lambda index: set_bridge_port_connected(cluster.mount_hosts[roots[index]].bridge_port, True))]


def check_and_publish(root, round_index):
    """Returns the violations."""
    is_present = [os.path.exists(f"{root}/show/shot-{round_index + offset}") for offset in (-1, 0, 1)]
    if is_present != [False, True, False]:
        return [f"{root}, round_index={round_index}: is_present={is_present}"]
    path = f"{root}/show/shot-{round_index}/{os.path.basename(root)}-{round_index}"
    write_file(f"{path}.tmp", b"frame")
    os.rename(f"{path}.tmp", path)
    return []


def check_moves(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory, NODE_COUNT, exports_root=False)
    artist = cluster.mount_natively(None)
    roots = [cluster.mount_natively(node) for node in range(NODE_COUNT)]
    os.makedirs(f"{artist}/show/shot-0")
    faults, longest_moves = list_publisher_faults(cluster, roots) + list_faults(cluster), {}
    violations = [text for root in roots for text in check_and_publish(root, 0)]
    for round_index in range(1, int(os.environ.get("ROUND_COUNT", "3")) + 1):
        start_fault, end_fault = faults[(round_index - 1) % len(faults)]
        target_index = (round_index + round_index // len(faults)) % NODE_COUNT
        time.sleep(IDLE_SECONDS + round_index % 5 * 0.15)
        start_fault(target_index)
        start_time = time.monotonic()
        os.rename(f"{artist}/show/shot-{round_index - 1}", f"{artist}/show/shot-{round_index}")
        duration = round(time.monotonic() - start_time, 3)
        longest_moves[start_fault.__name__] = max(duration, longest_moves.get(start_fault.__name__, 0))
        probes = [BackgroundCall(check_and_publish, root, round_index) for root in roots]
        time.sleep(0.05)
        end_fault(target_index)
        violations += [f"{start_fault.__name__}: {text}" for probe in probes for text in probe.get_result()]
        cluster.wait_until_healthy()
    return bool(violations), f"longest_moves={longest_moves}, violations={violations[:10]}"


if __name__ == "__main__":
    run_scenario(check_moves, timeout_seconds=590)
