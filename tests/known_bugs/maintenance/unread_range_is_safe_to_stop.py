#!/usr/bin/env python3
"""safe-to-stop accepts an active disk that has the last copy of a synced file behind an unreadable batch header.

Node 2 is down during the write, and the disk of node 1 is then replaced. The script follows docs/disks.md#replace-a-disk for node 0.
--control injects no read error. --keep-disk ends the read error instead of replacing the disk, which shows that it has the copy.
--absent moves the disk's directory away instead of injecting the read error.
"""
import glob
import os
import signal
import sys
import time

from cluster import MIB, Cluster, DiskFaults, count_unreadable_files, log_message, run_scenario, wait_until, write_files


def check_safe_to_stop(binary, work_directory, is_control):
    faults = DiskFaults(work_directory)
    cluster = Cluster(binary, work_directory, 3, disk_count=1)
    time.sleep(5)
    root = cluster.start_mount("writer")
    os.mkdir(f"{root}/earlier")
    write_files(f"{root}/earlier", 1, MIB)
    time.sleep(1)
    cluster.stop_nodes(2)
    segment = max(glob.glob(f"{cluster.data_disks[0][0]}/chunks/*.segment"))
    offset = os.path.getsize(segment)
    write_files(root, 1, MIB)
    cluster.cut_power(0, 1)
    disk_path = cluster.data_disks[0][0]
    if "--absent" in sys.argv:
        os.rename(disk_path, f"{disk_path}.absent")
    elif not is_control:
        faults.set_rule(f"b{offset}", segment, error_count=1000000)
    cluster.unmount_disk(1, 1)
    cluster.mount_replacement_disk(1, 1)
    for node in range(3):
        cluster.start_node(node)
    time.sleep(5)
    is_safe = wait_until(lambda: cluster.run_admin_command("disk", "safe-to-stop", "--node", 0, "--disk", 1)[0] == 0, 40)
    log_message(f"{is_safe=}", *cluster.get_status())
    faults.clear_rule()
    cluster.stop_nodes(0, signal_number=signal.SIGTERM)
    if "--absent" in sys.argv:
        os.rename(f"{disk_path}.absent", disk_path)
    if is_safe and "--keep-disk" not in sys.argv:
        cluster.unmount_disk(0, 1)
        cluster.mount_replacement_disk(0, 1)
    cluster.start_node(0)
    time.sleep(5)
    if count_unreadable_files(cluster.start_mount("reader"), 1, MIB, 15):
        return f"safe-to-stop returned {is_safe=}, and the synced file is unreadable"
    return None


run_scenario(check_safe_to_stop)
