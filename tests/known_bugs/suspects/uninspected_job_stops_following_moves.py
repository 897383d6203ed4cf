#!/usr/bin/env python3
"""A job runs in work/shot. On the same mount, tar extracts 2,200 unrelated directories. Another mount then moves the shot to final/.

The daemon has its own PID namespace, so it cannot inspect its callers.
Expected: 10 s later, the job's write to ../result changes final/result. --control extracts 200 directories.
"""
import os
import subprocess
import time

from harness import Cluster, read_file, run_command, run_scenario, write_durably

DELAY_SECONDS = int(os.environ.get("DELAY_SECONDS", 10))


def check_parent(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    local_root, remote_root = cluster.mount_natively(0, ["unshare", "--pid", "--fork"]), cluster.mount_natively(1)
    for index in range(200 if is_control else 2200):
        os.makedirs(f"{cluster.state_directory}/assets/{index // 50}/{index}")
    run_command("tar", "-C", cluster.state_directory, "-cf", f"{work_directory}/assets.tar", "assets")
    for path in ("work/shot", "final"):
        os.makedirs(f"{remote_root}/{path}")
    write_durably(f"{remote_root}/work/result", b"approved")
    job = subprocess.Popen(["sh", "-c", "read line; : > frame; printf job > ../result; /bin/pwd -P"], cwd=f"{local_root}/work/shot",
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    run_command("tar", "-C", local_root, "-xf", f"{work_directory}/assets.tar")
    os.rename(f"{remote_root}/work/shot", f"{remote_root}/final/shot")
    time.sleep(DELAY_SECONDS)
    job_path = job.communicate("\n")[0].strip().removeprefix(local_root)
    content = read_file(f"{remote_root}/work/result")
    return content != b"approved", f"{DELAY_SECONDS} s after the move, getcwd gives {job_path}, and work/result contains {content}"


run_scenario(check_parent)
