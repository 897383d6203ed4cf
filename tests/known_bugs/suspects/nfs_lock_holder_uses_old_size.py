#!/usr/bin/env python3
"""An NFS lock holder gets an old file size if the reply to another process's earlier stat arrives after the lock.

A proxy delays that reply, as a second connection can. --control delivers it before the lock.
By default it locks a range, and with CASE=whole_file all bytes. CASE=printed_options tries both, and mounts as
`reelfs export add` says.
Usage: LINUX_GUEST_TOOL=... nfs_lock_holder_uses_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os
import time

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, BackgroundCall, Cluster, run_scenario, write_durably

WHOLE_FILE_DELAY_SECONDS = 2
# A length of 0 locks the whole file.
LOCKED_LENGTHS_BY_CASE = {"range": [4096], "whole_file": [0], "printed_options": [4096, 0]}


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
    case = os.environ.get("CASE", "range")
    guest.mount_nfs(BRIDGE_ADDRESS, options=cluster.get_printed_mount_options() if case == "printed_options" else "lookupcache=none")
    sizes = {length: read_size_under_lock(guest, proxy, directory, length, is_control) for length in LOCKED_LENGTHS_BY_CASE[case]}
    return set(sizes.values()) != {8}, f"offsets of the end of 8 bytes, by locked length: {sizes}"


run_scenario(check_size_under_lock)
