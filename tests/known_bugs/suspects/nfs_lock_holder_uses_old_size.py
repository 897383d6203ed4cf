#!/usr/bin/env python3
"""An NFS lock holder gets an old file size if the reply to another process's earlier stat arrives after the lock.

A proxy delays that reply, as a second connection can. --control delivers it before the lock.
By default it locks only the old bytes. CASE=whole_file locks all bytes, and then a range that has the new ones.
CASE=printed_options tries all three, and mounts as `reelfs export add` says.
Usage: LINUX_GUEST_TOOL=... nfs_lock_holder_uses_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os
import time

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, BackgroundCall, Cluster, run_scenario, write_durably

REFRESH_DELAY_SECONDS = 2
OLD_SIZE = 4
# A length of 0 locks the whole file.
LOCKED_LENGTHS_BY_CASE = {"range": [OLD_SIZE], "whole_file": [0, 4096], "printed_options": [OLD_SIZE, 0, 4096]}


def read_size_under_lock(guest, proxy, directory, locked_length, is_control):
    name = f"ledger-{locked_length}"
    write_durably(f"{directory}/{name}", b"AAAA")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, f"/mnt/{name}", os.O_RDWR)
    finish_stat = proxy.start_delayed_call(name.encode(), guest, os.stat, f"/mnt/{name}")
    with open(f"{directory}/{name}", "ab", buffering=0) as file:  # A truncation would affect the old bytes too.
        file.write(b"BBBB")
        os.fsync(file.fileno())
    if is_control:
        finish_stat()
    lock = BackgroundCall(holder.call_function, fcntl.lockf, descriptor, fcntl.LOCK_EX, locked_length)
    if not is_control:
        if locked_length == OLD_SIZE:
            lock.get_result()
        else:  # Linux awaits the delayed reply if the server makes it read the size first.
            time.sleep(REFRESH_DELAY_SECONDS)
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
