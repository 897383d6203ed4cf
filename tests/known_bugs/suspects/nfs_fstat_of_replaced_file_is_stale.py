#!/usr/bin/env python3
"""Over NFS, fstat of an open file gives ESTALE after another machine has replaced it. --control keeps a second link.

Usage: LINUX_GUEST_TOOL=... nfs_fstat_of_replaced_file_is_stale.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import ctypes
import os
import subprocess
import time

from harness import Cluster, capture_errno, run_scenario, write_durably


def probe_descriptor(descriptor):
    fstat_system_call_number = 5
    sizes = [capture_errno(lambda: os.fstat(descriptor).st_size) for _ in range(3)]
    return {"sizes": sizes, "pread": capture_errno(os.pread, descriptor, 9, 0),
            "SYS_fstat": ctypes.CDLL(None).syscall(fstat_system_call_number, descriptor, ctypes.create_string_buffer(256)),
            "cat": subprocess.run("cat", stdin=descriptor, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout}


def check_descriptors(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guests = {options: cluster.start_guest() for options in ("lookupcache=none", "vers=4.1")}
    mount_point, holders = cluster.mount_natively(0), {}
    for options, guest in guests.items():
        guest.mount_nfs(cluster.addresses[1], options=options)
        for operation in ("rename", "unlink"):
            name = f"{options}-{operation}"
            path = f"{mount_point}/{name}"
            write_durably(path, b"old")
            if is_control:
                os.link(path, path + ".link")
            process = guest.start_process()
            holders[name] = process, process.call_function(os.open, f"/mnt/{name}", os.O_RDONLY)
            if operation == "rename":
                write_durably(path + ".new", b"new")
                os.rename(path + ".new", path)
            else:
                os.unlink(path)
    time.sleep(4)  # Exceeds acregmin.
    failure_count = 0
    for name, (process, descriptor) in holders.items():
        result = process.call_function(probe_descriptor, descriptor)
        print(name, result)
        failure_count += result["sizes"] != [3, 3, 3] or result["cat"] != b"old"
    return failure_count > 0, f"fstat failed on {failure_count} of {len(holders)} open descriptors"


run_scenario(check_descriptors)
