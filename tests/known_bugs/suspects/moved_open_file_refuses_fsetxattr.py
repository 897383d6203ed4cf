#!/usr/bin/env python3
"""A shot with a file open for writing moves into another export, or out of all exports. --control moves it into an equal export."""
import os

from harness import SUBNET, Cluster, capture_errno, run_scenario, switch_user


def use_descriptor(descriptor):
    calls = [(os.pwrite, b"data", 0), (os.fsync,), (os.posix_fallocate, 0, 8192), (os.ftruncate, 4), (os.utime,), (os.fchmod, 0o644),
             (os.setxattr, "user.status", b"done"), (os.removexattr, "user.initial"), (os.close,)]
    return {call[0].__name__: result for call in calls if isinstance(result := capture_errno(call[0], descriptor, *call[1:]), str)}


def check_descriptor(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, exports_root=False)
    guest, root = cluster.start_guest(), cluster.mount_natively(1)
    exports = {"wip": ["--read-write", "--no-root-squash"], "equal": ["--read-write", "--no-root-squash"],
               "read_only": ["--no-root-squash"], "squashed": ["--read-write"], "squashed_read_only": [], "unexported": None}
    for name, options in exports.items():
        os.mkdir(f"{root}/{name}")
        if options is not None:
            cluster.add_export(f"/{name}", SUBNET, *options)
    guest.mount_nfs(cluster.addresses[0], path="/wip")
    errors = {}
    for name in ["equal"] if is_control else list(exports)[2:]:
        for user_id in 0, 1000:
            shot = f"{name}-{user_id}"
            os.mkdir(f"{root}/wip/{shot}")
            os.chmod(f"{root}/wip/{shot}", 0o777)
            writer = guest.start_process()
            writer.call_function(switch_user, user_id)
            descriptor = writer.call_function(os.open, f"/mnt/{shot}/frame", os.O_RDWR | os.O_CREAT, 0o644)
            writer.call_function(os.setxattr, descriptor, "user.initial", b"1")
            os.rename(f"{root}/wip/{shot}", f"{root}/{name}/{shot}")
            if result := writer.call_function(use_descriptor, descriptor):
                errors[shot] = result
    return bool(errors), f"errors {errors}"


run_scenario(check_descriptor)
