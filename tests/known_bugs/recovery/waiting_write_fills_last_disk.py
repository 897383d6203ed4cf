#!/usr/bin/env python3
"""Three nodes with one data disk each. The metadata disks are 70% used. Two data disks are absent for OUTAGE_SECONDS.

Expected: FILE_COUNT writes of 4 MiB use little space, and writes succeed once the disks have returned. The control writes nothing during the outage.
"""
import os
import shutil
import time

from cluster import create_directories, print_event, run_command, run_scenario
from tmpfs_cluster import TmpfsCluster, fill_file_system, start_writes, wait_for_calls

FILE_COUNT = int(os.environ.get("FILE_COUNT", 8))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 3))
OUTAGE_SECONDS = 20
RECOVERY_TIMEOUT_SECONDS = 150


def test_waiting_write(binary, directory, is_control):
    cluster = TmpfsCluster(binary, directory, NODE_COUNT, metadata_mib=[500] * NODE_COUNT, data_mib=[1000] * NODE_COUNT,
                           init_options=["--shards-per-node=1", "--metadata-lanes=1"])
    directories = create_directories(cluster.start_mount("mount"), FILE_COUNT)

    def list_used_mib():
        return [shutil.disk_usage(cluster.get_bulk_path(node)).used >> 20 for node in cluster.list_nodes()]

    time.sleep(5)
    for node in cluster.list_nodes():
        fill_file_system(cluster.get_data_directory(node), 150)
    for node in range(3, NODE_COUNT):
        fill_file_system(cluster.get_bulk_path(node), 20)
    for node in (1, 2):
        run_command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", cluster.get_bulk_path(node))
    time.sleep(6)
    outcomes = {} if is_control else start_writes(directories, 4 << 20)
    for _ in range(OUTAGE_SECONDS // 4):
        time.sleep(4)
        print_event(f"outage: {wait_for_calls(outcomes, 0)}, used_mib={list_used_mib()}")
    peak_mib = list_used_mib()[0]
    for node in (1, 2):
        run_command("umount", "--lazy", cluster.get_bulk_path(node))
    return_time = time.monotonic()
    while time.monotonic() - return_time < RECOVERY_TIMEOUT_SECONDS:
        time.sleep(5)
        result = wait_for_calls(start_writes(directories[:1], 4 << 20), 10)
        print_event(f"disks have returned: {result}, used_mib={list_used_mib()}")
        if "ok" in result:
            break
    elapsed_seconds = round(time.monotonic() - return_time)
    return peak_mib > 10 * 4 * FILE_COUNT, f"{peak_mib=}; {elapsed_seconds} s after the return of the disks a write gives {result}"


run_scenario(test_waiting_write)
