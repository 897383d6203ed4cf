#!/usr/bin/env python3
"""An NFS lock holder gets an old file size if the reply to another process's earlier stat arrives after the lock.

A proxy delays that reply, as a second connection can. --control delivers it before the lock.
CASE=printed_options mounts as `reelfs export add` says.
Usage: LINUX_GUEST_TOOL=... nfs_lock_holder_uses_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os
import time

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, BackgroundCall, Cluster, run_scenario, write_durably

WHOLE_FILE_DELAY_SECONDS = 2


def read_size_under_lock(guest, proxy, directory, locked_length, is_control):
    name = f"ledger-{locked_length}"
    write_durably(f"{directory}/{name}", b"AAAA")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, f"/mnt/{name}", os.O_RDWR)
    finish_stat = proxy.start_delayed_call(name.encode(), guest, os.stat, f"/mnt/{name}")
    write_durably(f"{directory}/{name}", b"AAAABBBB")
    if is_control:
        finish_stat()
    lock = BackgroundCall(holder.call_function, fcntl.lockf, descriptor, fcntl.LOCK_EX, locked_length)
    if not is_control:
        if locked_length:
            lock.get_result()
        else:  # Linux awaits the delayed reply if the server makes it read the size first.
            time.sleep(WHOLE_FILE_DELAY_SECONDS)
        finish_stat()
    lock.get_result()
    return holder.call_function(os.lseek, descriptor, 0, os.SEEK_END)


def check_size_under_lock(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, directory = cluster.start_guest(), cluster.mount_natively(0)
    proxy = DelayingProxy(cluster.addresses[0])
    uses_printed_options = os.environ.get("CASE") == "printed_options"
    guest.mount_nfs(BRIDGE_ADDRESS, options=cluster.get_printed_mount_options() if uses_printed_options else "lookupcache=none")
    sizes = [read_size_under_lock(guest, proxy, directory, locked_length, is_control) for locked_length in (4096, 0)]
    return sizes != [8, 8], f"the holders of a range and of the whole file found the end of 8 bytes at the offsets {sizes}"


run_scenario(check_size_under_lock)
