#!/usr/bin/env python3
"""Usage, as root: rebuild_fills_cluster.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]

Six machines in three racks are 60% full. One machine is down for longer than dead_node_timeout_seconds. A client writes 1 MiB per second.

Expected: the writes succeed, because the copies of the dead machine fit on the five others. With --control, the cluster has no racks.
"""
import os
import shutil
import time

from cluster import MIB, Cluster, log_message, run_scenario, write_files

OBSERVATION_SECONDS = 35


def check_rebuild(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 6, disk_count=1, disk_size_mib=400, flash_size_mib=4096, dead_node_timeout_seconds=10,
                      racks=None if is_control else "abcabc", init_options=["--shards-per-node", "1"])
    mount_point = cluster.start_mount("mount")
    time.sleep(3)
    write_files(mount_point, int(shutil.disk_usage(mount_point).free * 0.6) // MIB, MIB)
    cluster.require_healthy(60)
    cluster.cut_power(5)
    failure_time = time.monotonic()
    for index in range(OBSERVATION_SECONDS):
        time.sleep(1)
        try:
            os.mkdir(f"{mount_point}/shot-{index}")
            write_files(f"{mount_point}/shot-{index}", 1, MIB)
        except OSError as error:
            log_message(f"{error.strerror} {time.monotonic() - failure_time:.1f} s after the failure")
            time.sleep(30)
            log_message(cluster.get_status()[1])
            log_message(cluster.run_admin_command("disk", "list")[1])
            return f"{error.strerror} after {index} MiB; 30 s later df has {shutil.disk_usage(mount_point).free // MIB} MiB"
    return None


run_scenario(check_rebuild)
