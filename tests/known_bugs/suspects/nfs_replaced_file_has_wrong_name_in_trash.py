#!/usr/bin/env python3
"""`undelete` does not find a frame that an NFS machine has replaced while one of its processes had it open.

Usage: nfs_replaced_file_has_wrong_name_in_trash.py REELFS_BINARY WORK_DIRECTORY [--control]. The control does not keep the frame open.
LINUX_GUEST_TOOL is the path of run-in-linux-guest.
"""
import os
import subprocess

import harness


def run_scenario(binary, work_directory, is_control):
    cluster = harness.Cluster(binary, work_directory)
    cluster.run_admin_command("trash", "set", "--retention", "1h")
    mount, guest = cluster.mount_natively(), cluster.start_guest()
    guest.mount_nfs(cluster.addresses[0])
    reader = "true" if is_control else "exec 3<frame"
    exit_code, output = guest.run_shell(f"set -e; mkdir /mnt/shot; cd /mnt/shot; echo good >frame; {reader}; echo bad >new; mv new frame; exec 3<&-")
    if exit_code:
        raise harness.InvalidRunError(f"the replacement exited with {exit_code}: {output}")
    harness.wait_until(lambda: os.listdir(f"{mount}/shot") == ["frame"], 30, "the .nfs entry was not removed")
    result = subprocess.run([binary, "undelete", "--path", "/shot/frame", "--since", "1h", "--config", cluster.client_config], capture_output=True, text=True)
    return result.returncode != 0, (result.stdout + result.stderr).strip().splitlines()[-1]


if __name__ == "__main__":
    harness.run_scenario(run_scenario)
