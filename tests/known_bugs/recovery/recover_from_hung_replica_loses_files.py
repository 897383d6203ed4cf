#!/usr/bin/env python3
"""Nine nodes. Files are written and truncated, and every replica stores that. The disk of one replica then hangs for 50 s, in which
no client changes anything. The other four replicas are lost, and `recover` continues from the first.

Expected: the files stay readable, except for the few whose three copies were on lost nodes. The control kills that replica instead.
"""
import os
import signal
import subprocess
import time

from cluster import Cluster, InvalidRun, print_event, run_scenario

FILE_COUNT = 40


def test_recovery(binary, directory, is_control):
    cluster = Cluster(binary, directory, 9, init_options=["--shards-per-node=1"], file_systems=["ext4"], disk_mib=1024)
    mount_point = cluster.start_mount("mount")
    for index in range(FILE_COUNT):
        with open(f"{mount_point}/frame{index}", "wb") as file:
            file.write(os.urandom(1 << 20))
    for index in range(FILE_COUNT):
        os.truncate(f"{mount_point}/frame{index}", 300 << 10)
    cluster.stop_mount(mount_point)
    time.sleep(2)
    shard = next(shard for shard in cluster.list_shards() if shard["id"] == 0)
    print_event(str(shard))
    replicas = [replica["node"] if isinstance(replica, dict) else replica for replica in shard.get("replicas") or shard["voters"]]
    survivor = next(node for node in replicas if node != shard["leader"])
    lost_nodes = [node for node in replicas if node != survivor]
    if is_control:
        cluster.kill_nodes(survivor)
    else:
        cluster.set_disk_frozen(survivor, True)
    time.sleep(50)
    cluster.kill_nodes(*lost_nodes)
    if not is_control:
        cluster.signal_nodes(signal.SIGKILL, survivor)
        cluster.set_disk_frozen(survivor, False)
        cluster.kill_nodes(survivor)
    cluster.start_nodes(survivor)
    time.sleep(3)
    result = cluster.run_admin_command("recover", *[f"--lost-node={node}" for node in lost_nodes], "--accept-data-loss")
    print_event(result.stdout[-500:])
    if result.returncode:
        raise InvalidRun(f"recover exited with {result.returncode}")
    for node in lost_nodes:
        cluster.clear_data_directory(node)
    cluster.start_nodes(*lost_nodes)
    cluster.wait_until_healthy(20)
    mount_point = cluster.start_mount("reader", survivor)
    readers = [subprocess.Popen(["timeout", "-s", "KILL", "25", "cat", f"{mount_point}/frame{index}"], stdout=subprocess.DEVNULL,
                                stderr=subprocess.PIPE, text=True) for index in range(FILE_COUNT)]
    errors = [reader.stderr.read().rpartition(": ")[2].strip() or "timeout" for reader in readers if reader.wait()]
    return len(errors) > FILE_COUNT / 3, f"{len(errors)} of {FILE_COUNT} files are unreadable: {set(errors)}"


run_scenario(test_recovery)
