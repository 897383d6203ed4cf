#!/usr/bin/env python3
"""`recover` and its repair undo moves into an export, which the surviving gateway has cached.

After the repair, every mount must be able to use a directory if and only if it is in the export.
"""
import os
import time

from directory_leaves_cached_export import WARM_UP_SECONDS, create_file, name_counter
from harness import SUBNET, BackgroundCall, Cluster, InvalidRunError, capture_errno, run_scenario

SHOT_COUNT = 48
LOST_NODES, LAGGING_NODE, GATEWAY_NODE = (0, 1), 2, 3


def list_inodes(path):
    return {os.stat(directory).st_ino for directory, _, _ in os.walk(path)}


def check_recovery(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory, 4, exports_root=False)
    root = cluster.mount_natively(GATEWAY_NODE)
    for index in range(SHOT_COUNT):
        os.makedirs(f"{root}/outside/{index}/shot/frames")
        os.makedirs(f"{root}/show/{index}")
    cluster.add_export("/show", SUBNET, "--read-write", "--no-root-squash")
    config_path = cluster.issue_credentials("worker", "--export", "/show")
    workers = [cluster.mount_natively(GATEWAY_NODE, config_path=config_path) for _ in range(2)]
    cluster.kill_node(LAGGING_NODE)
    for index in range(SHOT_COUNT):
        os.rename(f"{root}/outside/{index}/shot", f"{root}/show/{index}/shot")
    descriptors = [os.open(f"{worker}/{index}/shot/frames", os.O_PATH) for worker in workers for index in range(SHOT_COUNT)]
    inodes = [os.stat(f"{root}/show/{index}/shot/frames").st_ino for _ in workers for index in range(SHOT_COUNT)]

    def probe_directories():
        return [capture_errno(create_file, descriptor) for descriptor in descriptors]

    end_time = time.monotonic() + WARM_UP_SECONDS
    while time.monotonic() < end_time:
        probe_directories()
    for node in LOST_NODES:
        cluster.kill_node(node)
    cluster.start_node(LAGGING_NODE)
    time.sleep(3)
    recovery = BackgroundCall(cluster.run_admin_command, "recover", *(f"--lost-node={node}" for node in LOST_NODES),
                              "--accept-data-loss")
    # Fills the cache again between the restart of the shards and the repair.
    while recovery.is_alive():
        for descriptor in descriptors:
            capture_errno(os.stat, f"/proc/self/fd/{descriptor}/absent-{next(name_counter)}")
    print(recovery.get_result())
    results, exported_inodes = probe_directories(), list_inodes(f"{root}/show")
    if set(inodes) <= exported_inodes:
        raise InvalidRunError("the recovery has undone no move")
    violations = [f"inode {inode}: {result}" for inode, result in zip(inodes, results)
                  if result not in ((None,) if inode in exported_inodes else ("ESTALE", "ENOENT"))]
    return bool(violations), f"removed_count={len(set(inodes) - exported_inodes)}, violations={violations[:10]}"


if __name__ == "__main__":
    run_scenario(check_recovery)
