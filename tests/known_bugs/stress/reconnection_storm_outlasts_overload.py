#!/usr/bin/env python3
"""Five nodes and all clients share two CPUs. 3,000 clients with a connection each hold locks on node 1. 2,000 sessions
create files in one directory and 500 move directories for 35 s, while two nodes crash and return.

Expected: no error, and no call of the 3,000 clients waits for longer than the overload lasts. It takes several minutes.
--control runs the same sessions on shared connections.
"""
import json
import os
import time

from fixture import NATIVE_PORT, Cluster, run_scenario, wait_until

CPU_COUNT, OVERLOAD_SECONDS = 2, 35


def overload_cluster(binary, work_directory, is_control):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CPU_COUNT:])
    cluster = Cluster(binary, work_directory, node_count=5)

    def start_workload(name, session_count, seconds, *options):
        return cluster.start_process(name, [binary, "bench", name, "--config", cluster.client_config,
                                            "--json", "--loops", 1, "--sessions", session_count, "--duration", seconds, *options])

    manifest_path = f"{work_directory}/manifest"
    workloads = {"storm": start_workload("storm", 3000, 60, "--rate", 300, "--server", f"{cluster.addresses[1]}:{NATIVE_PORT}",
                                         "--manifest", manifest_path, *([] if is_control else ["--sessions-per-connection", 1]))}
    wait_until(lambda: os.path.exists(manifest_path) and os.path.getsize(manifest_path) > 1000, 150, "the first frames")
    workloads["hot-create"] = start_workload("hot-create", 2000, OVERLOAD_SECONDS)
    workloads["move"] = start_workload("move", 500, OVERLOAD_SECONDS)
    for node in (1, 3):
        time.sleep(8)
        cluster.kill_node(node)
        time.sleep(6)
        cluster.start_node(node)
    exit_codes = [workload.wait() for workload in workloads.values()]
    report = json.loads(cluster.read_log("storm").splitlines()[-1])
    stall_seconds = report["longest_stall_ms"] / 1000
    return any(exit_codes) or stall_seconds > OVERLOAD_SECONDS, (
        f"exit_codes={exit_codes} longest stall {stall_seconds:.0f} s, {report['error_count']} errors: {report['errors'][:1]}")


run_scenario(overload_cluster, 450)
