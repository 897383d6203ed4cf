#!/usr/bin/env python3
"""Three of seven nodes are killed. Another user has one buffered write to a file of a shard without a quorum.

Expected: the holder of a lock on an available file is killed, and its lock is released.
--control omits the unrelated write.
"""
import fcntl
import json
import multiprocessing
import os
import signal
import time

from harness import BackgroundCall, Cluster, InvalidRunError, capture_errno, run_scenario, switch_user, wait_until, write_file

DIRECTORY_COUNT = 24
MOUNT_COUNT = 8
INODE_SHARD_SHIFT = 44


def write_logs(root, opened_event, event):
    switch_user(4002)
    descriptors = [os.open(f"{root}/{index}/log", os.O_WRONLY) for index in range(DIRECTORY_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, b"first")
        os.fsync(descriptor)
    opened_event.set()
    event.wait()
    for descriptor in descriptors:
        BackgroundCall(os.write, descriptor, b"line")
    signal.pause()


def hold_lock(path, byte_index, locked_event):
    switch_user(4001)
    fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX, 1, byte_index)
    locked_event.set()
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
    available_shards = {shard["id"] for shard in shards if 2 * len(set(shard["voters"]) & set(lost_nodes)) < len(shard["voters"])}
    # A grant waits for every open file of its mount, so the holders lock before the kill, and the probes have mounts of their own.
    mounts = [cluster.mount_natively(min(set(range(7)) - set(lost_nodes))) for _ in range(2 * MOUNT_COUNT)]
    roots, probe_roots = mounts[:MOUNT_COUNT], mounts[MOUNT_COUNT:]
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{roots[0]}/{index}")
        for name in ("log", "lock"):
            write_file(f"{roots[0]}/{index}/{name}", b"")
    lock_names = [f"{index}/lock" for index in range(DIRECTORY_COUNT)]
    lock_name = next(name for name in lock_names if os.stat(f"{roots[0]}/{name}").st_ino >> INODE_SHARD_SHIFT in available_shards)
    event, holders = multiprocessing.Event(), []
    for byte_index, root in enumerate(roots):
        opened_event, locked_event = multiprocessing.Event(), multiprocessing.Event()
        multiprocessing.Process(target=write_logs, args=(root, opened_event, event)).start()
        holders.append(multiprocessing.Process(target=hold_lock, args=(f"{root}/{lock_name}", byte_index, locked_event)))
        holders[-1].start()
        if not (opened_event.wait(60) and locked_event.wait(60)):
            raise InvalidRunError(f"the processes of {root} have not opened their files")
    descriptors = [os.open(f"{root}/{lock_name}", os.O_RDWR) for root in probe_roots]
    for node in lost_nodes:
        cluster.kill_node(node)
    probes = {descriptor: BackgroundCall(probe_lock, descriptor, MOUNT_COUNT + descriptor) for descriptor in descriptors}
    wait_until(lambda: any(probe.result for probe in probes.values()), 30, "no mount can lock the file")
    descriptor = next(descriptor for descriptor, probe in probes.items() if probe.result)
    if not is_control:
        event.set()
    time.sleep(1)
    for holder in holders:
        holder.kill()
    time.sleep(26)
    released_count = sum(capture_errno(probe_lock, descriptor, byte_index) == "ok" for byte_index in range(MOUNT_COUNT))
    return released_count < MOUNT_COUNT, f"26 s after SIGKILL, {released_count} of {MOUNT_COUNT} locks are released"


run_scenario(check_release)
