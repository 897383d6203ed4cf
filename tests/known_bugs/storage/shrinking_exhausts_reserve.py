#!/usr/bin/env python3
"""Usage, as root: shrinking_exhausts_reserve.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]

Files of 60 KiB fill a cluster without snapshots. By $ACTION, each is truncated to 50 KiB (truncate, the default) or gets a hole
of 4 KiB (punch). Then all files are deleted.

Expected: the deletions succeed and writes resume. With --control, no file is modified.
"""
import collections
import ctypes
import os
import time

from cluster import Cluster, log_message, run_scenario, wait_until
from full_cluster import append_records, apply_in_parallel, call_with_timeout, fill_cluster, log_free_space

DISK_MIB, RESERVE_MIB = int(os.environ.get("DISK_MIB", 400)), int(os.environ.get("RESERVE_MIB", 32))
PUNCH_HOLE_KEEP_SIZE = 3
LIBC = ctypes.CDLL(None, use_errno=True)


def shrink_file(path):
    """Returns the errno, or 0."""
    try:
        if os.environ.get("ACTION", "truncate") == "truncate":
            os.truncate(path, 50 << 10)
            return 0
        with open(path, "r+b") as file:
            return LIBC.fallocate(file.fileno(), PUNCH_HOLE_KEEP_SIZE, ctypes.c_long(4096), ctypes.c_long(4096)) and ctypes.get_errno()
    except OSError as error:
        return error.errno


def check_shrinking(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, flash_size_mib=DISK_MIB, settings={"log_reserve_mib": RESERVE_MIB})
    root = cluster.start_mount("mount")
    append_records(f"{root}/kept", [10])
    for _ in range(2):
        paths = fill_cluster(root, [60 << 10], 0.07)
        time.sleep(4)
    log_free_space(cluster, f"ENOSPC after {len(paths)} files")
    paths = [path for path in paths if os.path.getsize(path) == 60 << 10]
    if not is_control:
        log_message("shrinking:", call_with_timeout(lambda: log_message(collections.Counter(apply_in_parallel(shrink_file, paths))), 70))
    for _ in range(4):
        log_free_space(cluster, "idle")
        time.sleep(2)
    log_message("removal:", call_with_timeout(lambda: apply_in_parallel(os.unlink, paths), 20))

    def write_new_files():
        for directory in {os.path.dirname(path) for path in paths}:
            append_records(f"{directory}/new", [1000])

    if wait_until(lambda: call_with_timeout(write_new_files, 10) == "ok", 40, 2):
        return None
    log_message(cluster.get_status()[1][:1500])
    cluster.stop_nodes(0, 1, 2)
    for node in range(3):
        cluster.start_node(node)
    time.sleep(15)
    log_free_space(cluster, "after a restart")
    result = (f"after the deletions and a restart, write: {call_with_timeout(write_new_files, 5)}, "
              f"read: {call_with_timeout(lambda: open(f'{root}/kept', 'rb').read(), 5)}, "
              f"unlink: {call_with_timeout(lambda: os.unlink(f'{root}/kept'), 5)}, exited nodes: {cluster.list_exited_nodes()}")
    cluster.mount_processes["mount"].kill()
    return result


run_scenario(check_shrinking)
