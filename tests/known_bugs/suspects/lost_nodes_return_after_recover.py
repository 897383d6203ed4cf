#!/usr/bin/env python3
"""Two nodes that `recover` has declared lost serve a divergent tree if they start before they can reach the survivor.

Nodes 1 and 2 are killed, `recover` continues on node 0, and a mount saves `approved`. Node 0 stops. Nodes 1 and 2 start with their
old directories, and a mount reads `approved` and saves `final`. Node 0 then starts. --control starts node 0 with the others.
--reboot clears the volatile directories of nodes 1 and 2.
Usage: lost_nodes_return_after_recover.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control] [--reboot]
"""
import shutil
import sys
import time

from harness import BackgroundCall, Cluster, capture_errno, read_file, run_command, run_scenario, write_durably


def read_and_save(cluster):
    mount_point = cluster.mount_natively(1)
    return capture_errno(read_file, f"{mount_point}/approved"), capture_errno(write_durably, f"{mount_point}/final", b"saved")


def check_returning_nodes(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    for node in (1, 2):
        cluster.kill_node(node)
        if "--reboot" in sys.argv:
            shutil.rmtree(f"{cluster.state_directory}/volatile-{node}")
    time.sleep(3)
    cluster.run_admin_command("recover", "--lost-node", "1", "--lost-node", "2", "--accept-data-loss")
    mount_point = cluster.mount_natively(0)
    write_durably(f"{mount_point}/approved", b"saved")
    run_command("umount", mount_point)
    cluster.kill_node(0)
    for node in (0, 1, 2) if is_control else (1, 2):
        cluster.start_node(node)
    time.sleep(5)
    client = BackgroundCall(read_and_save, cluster)
    client.join(10)
    if not is_control:
        cluster.start_node(0)
    earlier_content, write_error = client.get_result()
    time.sleep(10)
    cluster.wait_until_healthy()
    mount_point = cluster.mount_natively(0)
    contents = {name: capture_errno(read_file, f"{mount_point}/{name}") for name in ("approved", "final")}
    return {earlier_content, *contents.values()} != {b"saved"}, (
        f"through node 1: read of approved {earlier_content}, write error {write_error}; in the healthy cluster: {contents}")


run_scenario(check_returning_nodes)
