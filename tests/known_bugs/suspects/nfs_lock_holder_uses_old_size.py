#!/usr/bin/env python3
"""An NFS lock holder gets an old file size if the reply to another process's earlier stat arrives after the lock.

A proxy delays that reply, as a second connection can. --control delivers it before the lock.
CASE=printed_options mounts as `reelfs export add` says.
Usage: LINUX_GUEST_TOOL=... nfs_lock_holder_uses_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, Cluster, run_scenario, write_durably


def check_size_under_lock(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, path = cluster.start_guest(), cluster.mount_natively(0) + "/ledger"
    proxy = DelayingProxy(cluster.addresses[0])
    write_durably(path, b"AAAA")
    uses_printed_options = os.environ.get("CASE") == "printed_options"
    guest.mount_nfs(BRIDGE_ADDRESS, options=cluster.get_printed_mount_options() if uses_printed_options else "lookupcache=none")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, "/mnt/ledger", os.O_RDWR)
    finish_stat = proxy.start_delayed_call(b"ledger", guest, os.stat, "/mnt/ledger")
    write_durably(path, b"AAAABBBB")
    if not is_control:
        holder.call_function(fcntl.lockf, descriptor, fcntl.LOCK_EX)
    finish_stat()
    if is_control:
        holder.call_function(fcntl.lockf, descriptor, fcntl.LOCK_EX)
    size = holder.call_function(os.lseek, descriptor, 0, os.SEEK_END)
    return size != 8, f"the lock holder found the end of 8 bytes at offset {size}"


run_scenario(check_size_under_lock)
