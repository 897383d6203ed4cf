#!/usr/bin/env python3
"""Three of four nodes are lost, so some shards have no survivor. After recover, 16 mounts each lock, write and sync an open file of a recovered shard.

Expected: each call returns, with success or EIO. The control loses two nodes, so that every shard has a survivor.
"""
import fcntl
import os
import threading
import time
from cluster import Cluster, InvalidRun, print_event, run_scenario

MOUNT_COUNT = 16
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 30))


def test_writes_after_recovery(binary, directory, is_control):
    cluster = Cluster(binary, directory, 4)
    shards = cluster.list_shards()
    print_event(str([(shard["id"], shard["voters"]) for shard in shards]))
    survivor = min(set(shards[0]["voters"]) & set(shards[-1]["voters"]))
    mounts = [cluster.start_mount(f"mount{index}", survivor) for index in range(MOUNT_COUNT)]
    for index, mount in enumerate(mounts):
        with open(f"{mount}/file{index}", "w") as file:
            file.write("old")
    time.sleep(2)
    lost_nodes = [node for node in cluster.list_nodes() if node != survivor][:2 if is_control else 3]
    cluster.kill_nodes(*lost_nodes)
    time.sleep(5)
    result = cluster.run_admin_command("recover", *[f"--lost-node={node}" for node in lost_nodes], "--accept-data-loss")
    print_event(f"recover exited with {result.returncode}: {result.stdout[-400:]}")
    if "continues" not in result.stdout:
        raise InvalidRun(result.stdout)
    for node in lost_nodes:
        cluster.clear_data_directory(node)
    cluster.start_nodes(*lost_nodes)
    states = {}

    def write_file(index):
        try:
            states[index] = "blocked in open"
            descriptor = os.open(f"{mounts[index]}/file{index}", os.O_RDWR)
            states[index] = "blocked in read"
            os.pread(descriptor, 3, 0)
            states[index] = "blocked in write or fsync"
            os.write(descriptor, b"new")
            os.fsync(descriptor)
            states[index] = "blocked in flock"
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.close(descriptor)
            states[index] = "ok"
        except OSError as error:
            states[index] = repr(error)

    threads = [threading.Thread(target=write_file, args=(index,), daemon=True) for index in range(MOUNT_COUNT)]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    values = list(states.values())
    summary = str({value: values.count(value) for value in set(values)})
    print_event(summary)
    # A child process would otherwise block while it closes the inherited descriptors.
    for process in cluster.mount_processes.values():
        process.kill()
    return any("blocked" in value for value in values), summary


run_scenario(test_writes_after_recovery)
