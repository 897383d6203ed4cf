#!/usr/bin/env python3
"""12 mounts each write one 16 MiB frame as stripes, to seven nodes whose data and metadata disks together take 1 MiB/s.
That needs about 41 s, but writes are given up and repeated, and few frames are stored.

The trigger is a rate at which a disk's write of 4 MiB takes the whole timeout of 4 s; one writer suffices.
--control runs the same writers at 3 MiB/s.
"""
import os
import time

from fixture import ChildCall, Cluster, build_slow_disk_prefix, run_scenario, write_file

DISK_MIB_PER_SECOND, MOUNT_COUNT, FRAME_MIB = 1, 12, 16
CONTROL_DISK_MIB_PER_SECOND = 3
TIMEOUT_SECONDS = 100


def write_frames(binary, work_directory, is_control):
    mib_per_second = CONTROL_DISK_MIB_PER_SECOND if is_control else DISK_MIB_PER_SECOND
    cluster = Cluster(binary, work_directory, disk_size="1g", node_count=7, data_disk_count=1,
                      command_prefix=build_slow_disk_prefix(work_directory, mib_per_second))
    time.sleep(8)
    paths = [f"{cluster.start_mount(f'mount-{index}')}/frame{index}" for index in range(MOUNT_COUNT)]
    content, start_time = os.urandom(FRAME_MIB << 20), time.monotonic()
    writers = [ChildCall(write_file, path, content) for path in paths]
    results = [writer.get_result(max(0, start_time + TIMEOUT_SECONDS - time.monotonic())) for writer in writers]
    elapsed_seconds = time.monotonic() - start_time
    print(cluster.run_admin_command("status", check=False).stdout.split("\n\n")[0])
    return any(results), f"{results.count(None)} of {MOUNT_COUNT} frames stored after {elapsed_seconds:.0f} s"


run_scenario(write_frames)
