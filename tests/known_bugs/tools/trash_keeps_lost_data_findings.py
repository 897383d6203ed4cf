#!/usr/bin/env python3
"""With the trash on, the procedure of docs/operations.md#lost-file-data does not end: the deleted files stay findings of fsck.

Three of six data disks are lost and removed. Control: the trash is off.
"""
import os
import re
import subprocess

from cluster import MIB, Cluster, InvalidRun, log_message, run_scenario, wait_until, write_file


def run_test(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, disk_count=2, dead_node_timeout_seconds=10)
    mount_point = cluster.start_mount("mount")
    if not is_control:
        cluster.run_checked_admin_command("trash", "set", "--retention", "7d")
    # About one file in twelve has all its copies on those disks.
    for index in range(240):
        write_file(f"{mount_point}/frame-{index}", os.urandom(MIB))
    for node in range(3):
        subprocess.run(["umount", "--lazy", cluster.get_disk_mount_point(node, 1)], check=True)
    if not wait_until(lambda: cluster.run_admin_command("disk", "list")[1].count(" dead ") == 3, 60):
        raise InvalidRun("the three disks are not dead after 60 s")
    for node in range(3):
        cluster.run_checked_admin_command("disk", "remove", "--node", node, "--disk", 1, "--accept-data-loss")
    paths = set(re.findall(r'unreadable_chunk.*path "(.*)"', cluster.run_admin_command("fsck")[1]))
    if not paths:
        raise InvalidRun("fsck reports no unreadable_chunk")
    for path in paths:
        os.unlink(mount_point + path)
    log_message(f"deleted {len(paths)} damaged files")
    is_healthy = cluster.wait_until_healthy(120)
    exit_code, output = cluster.run_admin_command("fsck")
    log_message(f"{cluster.get_status()[1]}\n{output}")
    if is_healthy and exit_code == 0:
        return None
    return f"after the deletion is_healthy={is_healthy}, and fsck exits with {exit_code} and {output.count('unreadable_chunk:')} findings"


run_scenario(run_test)
