#!/usr/bin/env python3
"""Three nodes. Two are added whose firewalls drop incoming connections. After 4.5 times dead_node_timeout_seconds, node 0 fails.

Expected: the replicas of the new nodes have been rebuilt, so no write blocks. The control kills the new nodes after 5 s.
"""
import time

from cluster import create_directories, run_scenario
from tmpfs_cluster import TmpfsCluster, start_writes, wait_for_calls


def test_two_firewalled_nodes(binary, directory, is_control):
    cluster = TmpfsCluster(binary, directory, 3, settings={"dead_node_timeout_seconds": 10}, init_options=["--shards-per-node=2"])
    mount_point = cluster.start_mount("mount")
    new_nodes = [cluster.add_node(), cluster.add_node()]
    for node in new_nodes:
        cluster.set_firewall(node)
    cluster.start_nodes(*new_nodes)
    time.sleep(5)
    if is_control:
        cluster.kill_nodes(*new_nodes)
    time.sleep(40)
    cluster.print_status("before the failure")
    directories = create_directories(mount_point, 40)
    earlier_outcomes = wait_for_calls(start_writes(directories, 300_000), 20)
    cluster.kill_nodes(0)
    later_outcomes = wait_for_calls(start_writes(directories, 300_000), 30)
    cluster.print_status("after the failure")
    return "blocked" in {**earlier_outcomes, **later_outcomes}, f"{earlier_outcomes=}, {later_outcomes=}"


run_scenario(test_two_firewalled_nodes)
