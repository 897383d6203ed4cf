#!/usr/bin/env python3
"""Three nodes. A fourth is added whose firewall drops incoming connections. After 3.5 times dead_node_timeout_seconds, another node fails.

Expected: the fourth node's replicas have been rebuilt, so no create blocks. The control kills the fourth node after 5 s.
"""
import time

from cluster import NATIVE_PORT, Cluster, count_blocked_creates, create_directories, run_command, run_scenario


def test_firewalled_node(binary, directory, is_control):
    cluster = Cluster(binary, directory, 3, settings={"dead_node_timeout_seconds": 10}, init_options=["--shards-per-node=2"])
    mount_point = cluster.start_mount("mount")
    new_node = cluster.add_node()
    run_command(*cluster.hosts[new_node].command_prefix, "nft", "-f", "-", input_text=(
        "table ip firewall { chain input { type filter hook input priority 0; iifname eth0 tcp dport %d drop; }; }\n" % NATIVE_PORT))
    cluster.start_nodes(new_node)
    time.sleep(5)
    if is_control:
        cluster.kill_nodes(new_node)
    time.sleep(30)
    directories = create_directories(mount_point, 40)
    cluster.kill_nodes(0)
    blocked_count = count_blocked_creates(directories, 12)
    return blocked_count > 0, f"{blocked_count} of {len(directories)} creates are blocked"


run_scenario(test_firewalled_node)
