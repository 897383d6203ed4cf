#!/usr/bin/env python3
"""Jobs run in work/shot. Another mount touches work five times per second for 120 s, and then moves the shot to final/.

Expected: 2 s later, each job's write to ../result changes final/result. --control touches only in the last 3 s.
"""
import os
import subprocess
import time

from harness import BackgroundCall, Cluster, read_file, run_scenario, write_durably

JOB_COUNT = 8


def run_job(local_path, remote_path, duration_seconds, is_control):
    for path in ("work/shot", "final"):
        os.makedirs(f"{remote_path}/{path}")
    write_durably(f"{remote_path}/work/result", b"approved")
    job = subprocess.Popen(["sh", "-c", "read line; printf job > ../result"], cwd=f"{local_path}/work/shot", stdin=subprocess.PIPE)
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        if not is_control or deadline - time.monotonic() < 3:
            os.utime(f"{remote_path}/work")
        time.sleep(0.2)
    os.rename(f"{remote_path}/work/shot", f"{remote_path}/final/shot")
    time.sleep(2)
    job.communicate(b"\n")
    return read_file(f"{remote_path}/work/result")


def check_parents(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    local_root, remote_root = cluster.mount_natively(0), cluster.mount_natively(1)
    calls = [BackgroundCall(run_job, f"{local_root}/{index}", f"{remote_root}/{index}", 120 + index, is_control) for index in range(JOB_COUNT)]
    overwrite_count = sum(call.get_result(200) != b"approved" for call in calls)
    return overwrite_count > 0, f"{overwrite_count} of {JOB_COUNT} jobs overwrote the file of their former parent 2 s after the move"


run_scenario(check_parents)
