#!/usr/bin/env python3
"""Two descriptors of one client append to a file, of which the second was opened after the file's export had changed.

The second open may fail with EBUSY until the first descriptor is closed. With CASE=locked, the first holds a lock.
"""
import errno
import fcntl
import os

from harness import SUBNET, Cluster, read_file, run_scenario


def append_alternately(first_descriptor, second_path, holds_lock):
    if holds_lock:
        fcntl.flock(first_descriptor, fcntl.LOCK_EX)
    flags = os.O_WRONLY | os.O_APPEND
    try:
        descriptors = [first_descriptor, os.open(second_path, flags)]
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        descriptors = [first_descriptor]
    for descriptor in descriptors * 10:
        os.write(descriptor, b"record\n")
    for descriptor in descriptors:
        os.close(descriptor)
    if len(descriptors) == 1:
        with open(second_path, "ab") as log:
            log.write(b"record\n" * 10)


def check_appends(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory, exports_root=False)
    guest, root = cluster.start_guest(), cluster.mount_natively(1)
    for name in "wip", "final":
        os.makedirs(f"{root}/{name}/shot")
        cluster.add_export(f"/{name}", SUBNET, "--read-write", "--no-root-squash")
        guest.mount_nfs(cluster.addresses[0], f"/tmp/{name}", f"/{name}")
    writer = guest.start_process()
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
    holds_lock = os.environ.get("CASE") == "locked"
    descriptor = writer.call_function(os.open, "/tmp/final/shot/log", flags)
    cluster.add_export("/final/shot", SUBNET, "--read-write", "--no-root-squash")
    writer.call_function(append_alternately, descriptor, "/tmp/final/shot/log", holds_lock)
    descriptor = writer.call_function(os.open, "/tmp/wip/shot/log", flags)
    os.rename(f"{root}/wip/shot", f"{root}/final/moved")
    writer.call_function(append_alternately, descriptor, "/tmp/final/moved/log", holds_lock)
    record_counts = [read_file(f"{root}/final/{name}/log").count(b"\n") for name in ("shot", "moved")]
    return record_counts != [20, 20], f"record_counts={record_counts}, expected 20 each"


run_scenario(check_appends)
