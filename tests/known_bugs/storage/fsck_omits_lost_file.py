#!/usr/bin/env python3
"""Usage, as root: fsck_omits_lost_file.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]

The same 600,000 bytes of all three copies of a chunk are overwritten, so a read gives EIO.

Expected: fsck reports an unreadable_chunk, by which the runbook and status select the files to delete. With --control, one copy stays intact.
"""
import glob
import os
import time

from cluster import MIB, Cluster, InvalidRun, count_unreadable_files, log_message, run_scenario, write_files


def check_fsck(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, disk_count=1)
    time.sleep(8)
    write_files(cluster.start_mount("writer"), 1, MIB)
    cluster.require_healthy(30)
    time.sleep(2)
    segments = [path for path in glob.glob(f"{work_directory}/node*-disk1/reelfs/chunks/*.segment") if os.path.getsize(path) > MIB]
    if len(segments) != 3:
        raise InvalidRun(f"expected 3 segments, found {segments}")
    for path in segments[is_control:]:
        with open(path, "r+b") as file:
            file.seek(20000)
            file.write(bytes(600_000))
    output = cluster.run_admin_command("fsck")[1]
    log_message(output)
    log_message(cluster.get_status()[1].partition("nodes:")[0])
    if count_unreadable_files(cluster.start_mount("reader"), 1, MIB, 15) and "unreadable_chunk" not in output:
        return "the file is lost, but fsck reports no unreadable_chunk"
    return None


run_scenario(check_fsck)
