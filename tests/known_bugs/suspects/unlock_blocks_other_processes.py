#!/usr/bin/env python3
"""Three of seven nodes are killed. Another user has one buffered write to a file of a shard without a quorum.

Expected: the holder of a lock on an available file exits after SIGKILL, its lock is released, and another process's F_SETLK
of another byte returns. --control omits the unrelated write.
"""
import fcntl
import json
import multiprocessing
import os
import signal
import time

from harness import BackgroundCall, Cluster, InvalidRunError, capture_errno, run_scenario, switch_user, write_file

DIRECTORY_COUNT = 24


def write_logs(root, event):
    switch_user(4002)
    descriptors = [os.open(f"{root}/{index}/log", os.O_WRONLY) for index in range(DIRECTORY_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, b"first")
    event.wait()
    for descriptor in descriptors:
        BackgroundCall(os.write, descriptor, b"line")
    signal.pause()


def hold_lock(descriptor):
    switch_user(4001)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
    signal.pause()


def probe_lock(descriptor, byte_index):
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte_index)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, byte_index)
    return "ok"


def check_release(binary, work_directory, is_control):
    os.umask(0)
    cluster = Cluster(binary, work_directory, 7, init_options=["--shards-per-node=2"])
    time.sleep(8)
    cluster.wait_until_healthy()
    shards = json.loads(cluster.run_admin_command("status", "--json"))["shards"]
    lost_nodes = sorted(shards[0]["voters"])[:2] + [min(set(range(7)) - set(shards[0]["voters"]))]
    roots = [cluster.mount_natively(min(set(range(7)) - set(lost_nodes))) for _ in range(8)]
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{roots[0]}/{index}")
        for name in ("log", "lock"):
            write_file(f"{roots[0]}/{index}/{name}", b"")
    event = multiprocessing.Event()
    for root in roots:
        multiprocessing.Process(target=write_logs, args=(root, event)).start()
    descriptors = {(root, index): os.open(f"{root}/{index}/lock", os.O_RDWR) for index in range(DIRECTORY_COUNT) for root in roots}
    time.sleep(3)
    for node in lost_nodes:
        cluster.kill_node(node)
    time.sleep(4)
    probes = {key: BackgroundCall(probe_lock, descriptor, 10 + descriptor) for key, descriptor in descriptors.items()}
    time.sleep(4)
    available_keys = [key for key, probe in probes.items() if probe.result]
    print(f"{len(available_keys)} of {len(probes)} pairs of mount and lock file are available")
    if len(available_keys) < 2 or available_keys[0][1] != available_keys[1][1]:
        raise InvalidRunError("no lock file is available on two mounts")
    local_descriptor, remote_descriptor = (descriptors[key] for key in available_keys[:2])
    holder = multiprocessing.Process(target=hold_lock, args=(local_descriptor,))
    holder.start()
    time.sleep(1)
    if not is_control:
        event.set()
    time.sleep(1)
    holder.kill()
    time.sleep(1)
    other_byte = BackgroundCall(probe_lock, local_descriptor, 1)
    time.sleep(25)
    outcome = {"holder_exit_code": holder.exitcode, "local_lock_of_other_byte": other_byte.result or "blocked",
               "remote_lock": capture_errno(probe_lock, remote_descriptor, 0)}
    for node in lost_nodes:
        cluster.start_node(node)
    holder.join(30)
    return outcome["remote_lock"] != "ok", f"26 s after SIGKILL: {outcome}; after the restart: {capture_errno(probe_lock, remote_descriptor, 0)}"


run_scenario(check_release)
