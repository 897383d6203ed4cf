#!/usr/bin/env python3
"""A signal fails an NFS unlink with EINTR while the client waits to repeat it.

A pause of the node makes the request too old. --control omits the pause.
Usage: LINUX_GUEST_TOOL=... nfs_signal_interrupts_removal.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import os
import signal
import time

from harness import BackgroundCall, Cluster, capture_errno, run_scenario, write_file

PAUSE_SECONDS = 1.5


def remove_during_signals(path):
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.5, 0.02)
    error = capture_errno(os.unlink, path)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return error


def check_removal(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest = cluster.start_guest()
    # With cached names, the removal is the first request of the call.
    guest.mount_nfs(cluster.addresses[0], options="vers=4.2,actimeo=600")
    process = guest.start_process()
    process.call_function(write_file, "/mnt/frame", b"")
    process.call_function(os.stat, "/mnt/frame")
    if not is_control:
        cluster.pause_node(0)
    removal = BackgroundCall(process.call_function, remove_during_signals, "/mnt/frame")
    time.sleep(PAUSE_SECONDS)
    cluster.resume_node(0)
    error = removal.get_result()
    return error == "EINTR", f"error of unlink: {error}"


run_scenario(check_removal)
