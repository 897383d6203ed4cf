#!/usr/bin/env python3
"""With NFSv4.1, a process that opens a file keeps the size from another process's earlier OPEN, and overwrites synced bytes.

The client sends no implementation id. A proxy delays both replies, and keeps their order. --control and CASE=with_id send that id.
Usage: LINUX_GUEST_TOOL=... nfs_open_keeps_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os

from delaying_proxy import OPEN_TRIGGER, DelayingProxy
from harness import BRIDGE_ADDRESS, Cluster, read_file, run_scenario, write_durably


def edit_file(path):
    descriptor = os.open(path, os.O_RDWR)
    os.write(descriptor, b"HEAD")
    os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"TAIL")
    os.close(descriptor)


def check_content(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, path = cluster.start_guest(), cluster.mount_natively(0) + "/frame"
    proxy = DelayingProxy(cluster.addresses[0])
    write_durably(path, b"first version")
    sends_id = is_control or os.environ.get("CASE") == "with_id"
    guest.run_shell(f"modprobe nfs send_implementation_id={int(sends_id)}")
    guest.mount_nfs(BRIDGE_ADDRESS, options="actimeo=600,vers=4.1")
    reader = guest.start_process()
    reader.call_function(read_file, "/mnt/frame")
    reader.call_function(os.stat, "/mnt/frame")
    write_durably(path, b"")
    finish_open = proxy.start_delayed_call(OPEN_TRIGGER, reader, os.open, "/mnt/frame", os.O_RDONLY)
    write_durably(path, b"R" * 1000)
    finish_edit = proxy.start_delayed_call(OPEN_TRIGGER, guest, edit_file, "/mnt/frame")
    finish_open()
    finish_edit()
    data = read_file(path)
    return data != b"HEAD" + b"R" * 996 + b"TAIL", f"the file has {data.count(b'R')} of 996 synced bytes"


run_scenario(check_content)
