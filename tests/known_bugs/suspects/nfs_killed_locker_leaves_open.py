#!/usr/bin/env python3
"""An NFS process that is killed while the server makes its machine read a file's size leaves that file open.

A proxy delays the reply to TEST_STATEID until the process has ended. --control delivers it first.
Usage: LINUX_GUEST_TOOL=... nfs_killed_locker_leaves_open.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os
import signal
import time

from delaying_proxy import DelayingProxy
from harness import BRIDGE_ADDRESS, SUBNET, Cluster, capture_errno, run_scenario, wait_until, write_durably

# The opcode, and the count of its state ids.
TEST_STATEID_TRIGGER = (55).to_bytes(4, "big") + (1).to_bytes(4, "big")


def fork_locker(path):
    """Returns the id of a process that has extended path, and then locks it."""
    if process_id := os.fork():
        return process_id
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"record")
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    time.sleep(600)


def check_open_ends(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, directory = cluster.start_guest(), cluster.mount_natively(0)
    os.mkdir(f"{directory}/inner")
    write_durably(f"{directory}/file", b"")
    os.link(f"{directory}/file", f"{directory}/inner/link")
    cluster.add_export("/inner", SUBNET, "--read-write", "--no-root-squash", "--any-port")
    proxy = DelayingProxy(cluster.addresses[0])
    guest.mount_nfs(BRIDGE_ADDRESS)
    parent = guest.start_process()
    proxy.trigger = TEST_STATEID_TRIGGER
    process_id = parent.call_function(fork_locker, "/mnt/file")
    send_reply = wait_until(lambda: proxy.send_delayed_reply, 60, "no reply to TEST_STATEID")
    if is_control:
        send_reply()
        time.sleep(1)
    parent.call_function(os.kill, process_id, signal.SIGKILL)
    time.sleep(1)
    if not is_control:
        send_reply()
    parent.call_function(os.waitpid, process_id, 0)
    # The server refuses this open only while the machine has the other handle open for writing.
    error = capture_errno(guest.call_function, write_durably, "/mnt/inner/link", b"")
    return error == "EBUSY", f"error of an open through another export: {error}"


run_scenario(check_open_ends)
