#!/usr/bin/env python3
"""getcwd and `..` fail in a shot that has moved into another mounted export. --control does not look its new path up."""
import os

from harness import SUBNET, Cluster, capture_errno, run_scenario


def check_working_directory(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, exports_root=False)
    guest, root = cluster.start_guest(), cluster.mount_natively(1)
    for name in "wip", "final":
        os.mkdir(f"{root}/{name}")
        cluster.add_export(f"/{name}", SUBNET, "--read-write", "--no-root-squash")
        guest.mount_nfs(cluster.addresses[0], f"/tmp/{name}", f"/{name}")
    os.makedirs(f"{root}/wip/shot/frames")
    job = guest.start_process()
    job.call_function(os.chdir, "/tmp/wip/shot/frames")
    os.rename(f"{root}/wip/shot", f"{root}/final/shot")
    if not is_control:
        job.call_function(os.stat, "/tmp/final/shot")
    results = [job.call_function(capture_errno, os.getcwd), job.call_function(capture_errno, os.listdir, "..")]
    return "ENOENT" in results, f"getcwd and listing of '..': {results}"


run_scenario(check_working_directory)
