#!/usr/bin/env python3
"""Over NFS, moving a directory gives ESTALE if another machine has moved it earlier. --control calls stat first.

Usage: LINUX_GUEST_TOOL=... nfs_rename_of_moved_directory_is_stale.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os
import time

from harness import Cluster, capture_errno, run_scenario


def check_renames(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, mount_point = cluster.start_guest(), cluster.mount_natively(0)
    for path in ("work/shot1", "work/shot2", "review", "final"):
        os.makedirs(f"{mount_point}/{path}")
    guest.mount_nfs(cluster.addresses[1], options=os.environ.get("NFS_OPTIONS", "lookupcache=none"))
    for name in ("shot1", "shot2"):
        guest.call_function(os.stat, f"/mnt/work/{name}")
        os.rename(f"{mount_point}/work/{name}", f"{mount_point}/review/{name}")
        if is_control:
            guest.call_function(os.stat, f"/mnt/review/{name}")
    time.sleep(int(os.environ.get("DELAY_SECONDS", 1)))
    errors = [capture_errno(guest.call_function, os.rename, "/mnt/review/shot1", "/mnt/final/shot1") for _ in range(3)]
    mv_results = [guest.run_shell("mv /mnt/review/shot2 /mnt/final/") for _ in range(2)]
    return errors[0] is not None or mv_results[0][0] != 0, f"rename: {errors}, mv: {mv_results}"


run_scenario(check_renames)
