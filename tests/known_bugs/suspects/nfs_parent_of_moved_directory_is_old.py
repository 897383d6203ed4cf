#!/usr/bin/env python3
"""Over NFS, `..` stays the former parent after a remote move of the working directory. --control looks the new path up.

Usage: LINUX_GUEST_TOOL=... nfs_parent_of_moved_directory_is_old.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os

from harness import Cluster, read_file, run_scenario, write_durably


def check_parent(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, mount_point = cluster.start_guest(), cluster.mount_natively(0)
    for path in ("active/shot", "archive"):
        os.makedirs(f"{mount_point}/{path}")
    write_durably(f"{mount_point}/active/result", b"original")
    guest.mount_nfs(cluster.addresses[1], options="lookupcache=none,actimeo=0")
    worker = guest.start_process()
    worker.call_function(os.chdir, "/mnt/active/shot")
    os.rename(f"{mount_point}/active/shot", f"{mount_point}/archive/shot")
    if is_control:
        worker.call_function(os.stat, "/mnt/archive/shot")
    worker.call_function(write_durably, "../result", b"overwritten")
    content = read_file(f"{mount_point}/active/result")
    return content != b"original", f"getcwd={worker.call_function(os.getcwd)}, active/result={content}"


run_scenario(check_parent)
