#!/usr/bin/env python3
"""With NFSv4.2, the reply to a stat between two direct writes lowers the size, so a buffered append overwrites the second.

A proxy delays that reply, as a second connection can. --control delivers it before the second write.
CASE=printed_options mounts as `reelfs export add` says.
Usage: LINUX_GUEST_TOOL=... nfs_direct_write_is_overwritten.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, Cluster, read_file, run_scenario, write_durably


def check_content(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, path = cluster.start_guest(), cluster.mount_natively(0) + "/ledger"
    proxy = DelayingProxy(cluster.addresses[0])
    write_durably(path, b"")
    uses_printed_options = os.environ.get("CASE") == "printed_options"
    guest.mount_nfs(BRIDGE_ADDRESS, options=cluster.get_printed_mount_options() if uses_printed_options else "lookupcache=none")
    writer = guest.start_process()
    direct, buffered = (writer.call_function(os.open, "/mnt/ledger", os.O_WRONLY | flag) for flag in (os.O_DIRECT, os.O_APPEND))
    writer.call_function(os.write, direct, b"AAAA")
    finish_stat = proxy.start_delayed_call(b"ledger", guest, os.stat, "/mnt/ledger")
    if is_control:
        finish_stat()
    writer.call_function(os.write, direct, b"BBBB")
    writer.call_function(os.fsync, direct)
    if not is_control:
        finish_stat()
    writer.call_function(os.write, buffered, b"CCCC")
    writer.call_function(os.fsync, buffered)
    data = read_file(path)
    return data != b"AAAABBBBCCCC", f"the file has {data}"


run_scenario(check_content)
