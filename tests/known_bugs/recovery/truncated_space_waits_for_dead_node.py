#!/usr/bin/env python3
"""One of NODE_COUNT nodes is killed. Files of 1 MiB are then truncated to 100 KiB.

Expected (D21; docs/operations.md: a node that is down "delays no other node"): the running nodes free the space.
The control kills no node.
"""
import json
import os
import subprocess
import time

from cluster import Cluster, print_event, run_scenario

NODE_COUNT = int(os.environ.get("NODE_COUNT", 5))
DEAD_NODE_TIMEOUT_SECONDS = int(os.environ.get("DEAD_NODE_TIMEOUT_SECONDS", 300))
TIMEOUT_SECONDS = 130


def test_reclamation(binary, directory, is_control):
    cluster = Cluster(binary, directory, NODE_COUNT, settings={"dead_node_timeout_seconds": DEAD_NODE_TIMEOUT_SECONDS}, init_options=["--shards-per-node=1"])
    mount_point = cluster.start_mount("mount")
    paths = [f"{mount_point}/cache{index}" for index in range(60)]
    for path in paths:
        with open(path, "wb") as file:
            file.write(os.urandom(1 << 20))

    def get_chunk_mib():
        status = subprocess.run([binary, "status", "--json", "--config", cluster.client_config], capture_output=True)
        node = json.loads(status.stdout)["nodes"][0]
        return node.get("disk_usage", node)["chunk_bytes"] / (1 << 20)

    time.sleep(2)
    initial_mib = get_chunk_mib()
    if not is_control:
        cluster.kill_nodes(NODE_COUNT - 1)
    for path in paths:
        os.truncate(path, 100 << 10)

    def wait_for_space(timeout_seconds):
        start_time = time.monotonic()
        while (chunk_mib := get_chunk_mib()) > initial_mib / 2 and time.monotonic() - start_time < timeout_seconds:
            time.sleep(2)
        return chunk_mib > initial_mib / 2, f"node 0 stores {chunk_mib:.0f} of {initial_mib:.0f} MiB after {time.monotonic() - start_time:.0f} s"

    has_bug, summary = wait_for_space(TIMEOUT_SECONDS)
    print_event(summary)
    if has_bug and not is_control:
        cluster.start_nodes(NODE_COUNT - 1)
        summary += "; after the restart, " + wait_for_space(60)[1]
    return has_bug, summary


run_scenario(test_reclamation)
