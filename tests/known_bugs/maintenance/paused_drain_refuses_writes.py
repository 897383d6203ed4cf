#!/usr/bin/env python3
"""Usage, as root: paused_drain_refuses_writes.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]

Three nodes with two data disks each are 55% full. `disk drain` is requested for one disk, whose data does not fit on the node's other disk.

Expected: clients can write another 20% of the capacity.
With --control, no disk is drained.
"""
import errno
import os
import time

from cluster import MIB, Cluster, log_message, run_scenario, write_files


def check_drain(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, disk_count=2, disk_size_mib=300, init_options=["--shards-per-node", "1"])
    mount_point = cluster.start_mount("writer")
    os.mkdir(f"{mount_point}/later")
    time.sleep(8)
    usage = os.statvfs(mount_point)
    capacity_mib = usage.f_blocks * usage.f_frsize // MIB
    write_files(mount_point, capacity_mib * 55 // 100, MIB)
    if not is_control:
        log_message(cluster.run_admin_command("disk", "drain", "--node", 0, "--disk", 1))
    time.sleep(25)
    log_message(cluster.get_status()[1])
    try:
        for index in range(capacity_mib // 5):
            os.mkdir(f"{mount_point}/later/{index}")
            write_files(f"{mount_point}/later/{index}", 1, MIB)
            time.sleep(0.1)  # The capacity follows the nodes' periodic reports.
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        log_message(cluster.get_status()[1])
        return f"ENOSPC after {len(os.listdir(f'{mount_point}/later'))} of {capacity_mib // 5} MiB"
    return None


run_scenario(check_drain)
