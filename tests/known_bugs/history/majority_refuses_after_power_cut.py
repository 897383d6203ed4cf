#!/usr/bin/env python3
"""After a power cut, two of three nodes with intact disks serve nothing if the third does not return.

All nodes are killed and their volatile directories cleared, as by a reboot. Two are started, and a saved frame is read.
--control keeps the volatile directories, as in a restart of the processes.
"""
import os
import shutil
import signal
import subprocess
import time

import local_cluster

READ_TIMEOUT_SECONDS = 60


def reproduce_bug(cluster, is_control):
    path = f"{cluster.admin_mount_point}/show/frame.exr"
    with open(path, "wb") as file:
        file.write(b"frame")
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(2)
    for node in cluster.nodes[:2]:
        if not is_control:
            shutil.rmtree(node["volatile_directory"])
        subprocess.Popen([cluster.binary, "server", "--config", node["config_file"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        content = subprocess.run(["cat", path], capture_output=True, timeout=READ_TIMEOUT_SECONDS, check=True).stdout
    except subprocess.TimeoutExpired:
        status = subprocess.run([cluster.binary, "status", "--config", cluster.admin_config], capture_output=True, text=True).stdout
        if "2 of 3 answer" not in status:
            raise RuntimeError(f"the two nodes are not running: {status}")
        return True, f"2 of 3 nodes answer, but the read has not returned after {READ_TIMEOUT_SECONDS} s"
    return content != b"frame", f"the read returned {content}"


if __name__ == "__main__":
    local_cluster.run_reproduction(__doc__, reproduce_bug)
