#!/usr/bin/env python3
"""A rename into an inner export fails with EXDEV, but deletes its open destination. --control does not open that.

The environment variable CASE selects the options of the source's export.
"""
import os

from harness import SUBNET, Cluster, capture_errno, read_file, run_scenario, write_durably

SOURCE_OPTIONS = {
    "writable": ["--read-write", "--no-root-squash"],
    "read_only": ["--no-root-squash"],
    "squashing": ["--read-write"],
}


def check_destination(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, exports_root=False)
    guest, root = cluster.start_guest(), cluster.mount_natively(1)
    for path in "/show", "/show/final":
        os.mkdir(root + path)
        write_durably(f"{root}{path}/frame", path.encode())
    cluster.add_export("/show", SUBNET, *SOURCE_OPTIONS[os.environ.get("CASE", "writable")])
    cluster.add_export("/show/final", SUBNET, "--read-write", "--no-root-squash")
    guest.mount_nfs(cluster.addresses[0], path="/show")
    job = guest.start_process()
    if not is_control:
        job.call_function(os.open, "/mnt/final/frame", os.O_RDONLY)
    result = job.call_function(capture_errno, os.rename, "/mnt/frame", "/mnt/final/frame")
    content = capture_errno(read_file, f"{root}/show/final/frame")
    return content != (b"/show" if result is None else b"/show/final"), f"rename: {result}; destination: {content!r}"


run_scenario(check_destination)
