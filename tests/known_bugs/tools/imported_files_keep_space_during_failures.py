#!/usr/bin/env python3
"""The space of deleted files that `reelfs import` has created does not return while a node restarts every few seconds.

Control: the same files are written through the mount, with the same restarts.
"""
import os
import shutil
import time

from cluster import MIB, Cluster, log_message, mount_tmpfs, run_scenario, write_file

FILE_COUNT = 96
TIMEOUT_SECONDS = 75  # docs/operations.md#when-space-returns promises under 1 minute.


def count_inodes(cluster):
    output = cluster.run_admin_command("fsck")[1]
    return int(output.rsplit("checked ", 1)[1].split()[0])


def run_test(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, disk_count=1)
    mount_point, source = cluster.start_mount("mount"), f"{work_directory}/source"
    mount_tmpfs(source, 256)
    for index in range(FILE_COUNT):
        os.mkdir(f"{source}/{index}")
        write_file(f"{source}/{index}/frame", os.urandom(MIB))
    if is_control:
        shutil.copytree(source, f"{mount_point}/show")
    else:
        cluster.run_checked_admin_command("import", "--source", source, "--path", "/show")
    time.sleep(10)
    for index in range(FILE_COUNT):
        os.unlink(f"{mount_point}/show/{index}/frame")
    start_time, restart_count = time.monotonic(), 0
    while time.monotonic() < start_time + TIMEOUT_SECONDS:
        node = restart_count % 3
        cluster.stop_nodes(node)
        time.sleep(1)
        cluster.start_node(node)
        restart_count += 1
        time.sleep(3)
        used_mib = shutil.disk_usage(cluster.get_disk_mount_point(0, 1)).used // MIB
        log_message(f"restart_count={restart_count} used_mib={used_mib}")
        if used_mib < FILE_COUNT // 10:
            return None
    inode_count = count_inodes(cluster) - FILE_COUNT - 2
    return f"{used_mib} MiB are in use {TIMEOUT_SECONDS} s after the deletion of {FILE_COUNT} MiB; {inode_count} deleted inodes remain"


run_scenario(run_test)
