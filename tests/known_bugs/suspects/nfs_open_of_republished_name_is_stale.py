#!/usr/bin/env python3
"""Over NFS, open gives ESTALE for a name that another machine replaces atomically. --control replaces another name.

Usage: LINUX_GUEST_TOOL=... nfs_open_of_republished_name_is_stale.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
RENAME_INTERVAL_SECONDS and NFS_OPTIONS in the environment vary the workload.
"""
import collections
import os
import time

from harness import BackgroundCall, Cluster, capture_errno, run_scenario, write_file

DURATION_SECONDS = 15


def count_open_results(duration_seconds):
    results, deadline = collections.Counter(), time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        results[capture_errno(lambda: os.close(os.open("/mnt/scene", os.O_RDONLY))) or "success"] += 1
    return results


def check_opens(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, mount_point = cluster.start_guest(), cluster.mount_natively(0)
    write_file(f"{mount_point}/scene", b"content")
    guest.mount_nfs(cluster.addresses[1], options=os.environ.get("NFS_OPTIONS", "lookupcache=none"))
    readers = [BackgroundCall(guest.call_function, count_open_results, DURATION_SECONDS) for _ in range(8)]
    rename_count = 0
    while any(reader.is_alive() for reader in readers):
        write_file(f"{mount_point}/temporary", b"content")
        os.rename(f"{mount_point}/temporary", f"{mount_point}/{'other' if is_control else 'scene'}")
        rename_count += 1
        time.sleep(float(os.environ.get("RENAME_INTERVAL_SECONDS", 0)))
    results = sum((reader.get_result() for reader in readers), collections.Counter())
    return set(results) != {"success"}, f"{dict(results)} during {rename_count} renames"


run_scenario(check_opens)
