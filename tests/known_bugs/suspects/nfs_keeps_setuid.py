#!/usr/bin/env python3
"""Over NFS, a user's truncation to the present size keeps the setuid bit. --control changes the size.

Usage: LINUX_GUEST_TOOL=... nfs_keeps_setuid.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os
import stat

from harness import Cluster, run_scenario, switch_user, write_durably


def check_mode(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, path = cluster.start_guest(), cluster.mount_natively(0) + "/tool"
    write_durably(path, b"code")
    os.chmod(path, 0o4777)
    guest.mount_nfs(cluster.addresses[0])
    writer = guest.start_process()
    writer.call_function(switch_user, 1000)
    writer.call_function(os.truncate, "/mnt/tool", 3 if is_control else 4)
    mode = os.stat(path).st_mode
    return bool(mode & stat.S_ISUID), f"the mode is {mode:o}"


run_scenario(check_mode)
