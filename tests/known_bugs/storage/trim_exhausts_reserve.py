#!/usr/bin/env python3
"""Usage, as root: trim_exhausts_reserve.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]

Files of 60 KiB fill a cluster that then gets a snapshot. They are truncated to $TRUNCATED_KIB. Then, by $ACTION, each disk gains
$ADDED_MIB (grow), or the snapshot is deleted (delete, the default). Finally, the snapshot and all files are deleted.

Expected: no disk reaches 0 bytes, the contents are correct, and writes resume. With --control, no file is truncated.
"""
import hashlib
import os
import subprocess
import time

from cluster import Cluster, log_message, run_scenario, wait_until
from full_cluster import append_records, apply_in_parallel, call_with_timeout, fill_cluster, log_free_space

DISK_MIB, RESERVE_MIB = int(os.environ.get("DISK_MIB", 800)), int(os.environ.get("RESERVE_MIB", 64))
TRUNCATED_SIZE, ADDED_MIB = int(os.environ.get("TRUNCATED_KIB", 50)) << 10, int(os.environ.get("ADDED_MIB", 60))


def compute_digest(path, size=-1):
    with open(path, "rb") as file:
        return hashlib.md5(file.read(size)).digest()


def check_trim(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3, flash_size_mib=DISK_MIB, settings={"log_reserve_mib": RESERVE_MIB})
    root = cluster.start_mount("mount")
    append_records(f"{root}/kept", [10])

    def log_space(label):
        usage = os.statvfs(root)
        log_free_space(cluster, f"{label}, df has {usage.f_bavail * usage.f_frsize >> 20} MiB")

    for _ in range(3):
        paths = fill_cluster(root, [60 << 10], 0.07)
        time.sleep(5)
    log_space(f"ENOSPC after {len(paths)} files")
    # The last file of a directory can be empty.
    paths = [path for path in paths if os.path.getsize(path) == 60 << 10]
    expected = {path.replace(root, f"{root}/.snapshot/hourly"): compute_digest(path) for path in paths[::20]}
    expected |= {path: compute_digest(path, -1 if is_control else TRUNCATED_SIZE) for path in paths[::20]}
    cluster.run_checked("snapshot", "create", "--name", "hourly", "--config", cluster.client_config)
    if not is_control:
        log_message("truncation:", call_with_timeout(lambda: apply_in_parallel(lambda path: os.truncate(path, TRUNCATED_SIZE), paths), 60))
    time.sleep(3)
    log_space("before the action")
    if os.environ.get("ACTION", "delete") == "grow":
        for node in range(3):
            subprocess.run(["mount", "-o", f"remount,size={DISK_MIB + ADDED_MIB}m", cluster.get_disk_mount_point(node, 0)], check=True)
    else:
        cluster.run_checked("snapshot", "delete", "--name", "hourly", "--config", cluster.client_config)
        expected = {path: digest for path, digest in expected.items() if ".snapshot" not in path}
    for _ in range(12):
        time.sleep(2)
        log_free_space(cluster, "idle")
    mismatches = []
    log_message("verification:", call_with_timeout(lambda: mismatches.extend(path for path in expected if compute_digest(path) != expected[path]), 10))
    if mismatches:
        return f"{len(mismatches)} files have wrong content, such as {mismatches[0]}"
    log_message("snapshot delete:", *cluster.run_admin_command("snapshot", "delete", "--name", "hourly", timeout_seconds=25))
    log_message("removal:", call_with_timeout(lambda: apply_in_parallel(os.unlink, paths), 20))

    def write_new_files():
        for directory in {os.path.dirname(path) for path in paths}:
            append_records(f"{directory}/new", [1000])

    if wait_until(lambda: call_with_timeout(write_new_files, 10) == "ok", 40, 2):
        return None
    log_message(cluster.get_status()[1][:2500])
    cluster.stop_nodes(0, 1, 2)
    for node in range(3):
        cluster.start_node(node)
    time.sleep(15)
    log_free_space(cluster, "after a restart")
    result = (f"after the deletions and a restart, write: {call_with_timeout(write_new_files, 5)}, "
              f"read: {call_with_timeout(lambda: compute_digest(f'{root}/kept'), 5)}, "
              f"unlink: {call_with_timeout(lambda: os.unlink(f'{root}/kept'), 5)}, exited nodes: {cluster.list_exited_nodes()}")
    cluster.mount_processes["mount"].kill()
    return result


run_scenario(check_trim)
