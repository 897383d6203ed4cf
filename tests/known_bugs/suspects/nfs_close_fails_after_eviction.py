#!/usr/bin/env python3
"""After a lock holder's buffered write has failed, each later close of the file gives EIO on that machine, although its data is stored.

--control calls fsync once before the later writes. SERVER=knfsd uses Linux's NFS server.
Usage: LINUX_GUEST_TOOL=... nfs_close_fails_after_eviction.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import json
import os

from harness import Cluster, InvalidRunError, capture_errno, read_file, run_scenario
from knfsd import start_knfsd

APPEND_COUNT = 3


def start_append(record):
    descriptor = os.open("/mnt/ledger", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, record, os.lseek(descriptor, 0, os.SEEK_END))
    return descriptor


def check_later_appends(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, server = cluster.start_guest(), start_knfsd(cluster) if os.environ.get("SERVER") == "knfsd" else None
    guest.mount_nfs(server.address if server else cluster.addresses[0])
    process = guest.start_process()
    descriptor = process.call_function(start_append, b"first\n")
    if server:
        server.run_shell("for file in /proc/fs/nfsd/clients/*/ctl; do echo expire >$file; done")
    else:
        cluster.run_admin_command("evict", "--session", str(json.loads(cluster.run_admin_command("locks", "--json"))[0]["session"]))
    if not capture_errno(process.call_function, os.close, descriptor):
        raise InvalidRunError("the close of the evicted holder has succeeded")
    if is_control:
        capture_errno(process.call_function, os.fsync, process.call_function(os.open, "/mnt/ledger", os.O_RDWR))
    errors = [capture_errno(process.call_function, os.close, process.call_function(start_append, b"later\n")) for _ in range(APPEND_COUNT)]
    stored_count = process.call_function(read_file, "/mnt/ledger").count(b"later\n")
    return any(errors), f"the later closes have the errors {errors}, and {stored_count} of their records are stored"


run_scenario(check_later_appends)
