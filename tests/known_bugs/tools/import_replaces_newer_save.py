#!/usr/bin/env python3
"""An import without --replace-newer replaces a file that was saved and synced in the cluster after the import had listed it.

A lease delays the open of the changed source, as a slow source would. Control: the save precedes the import.
"""
import fcntl
import os
import signal
import subprocess

from cluster import Cluster, InvalidRun, log_message, mount_tmpfs, read_file, run_scenario, wait_until, write_file


def run_test(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, 3)
    mount_point = cluster.start_mount("mount")
    source, path = f"{work_directory}/source", f"{mount_point}/show/scene"
    mount_tmpfs(source, 512)
    write_file(f"{source}/scene", b"version 1")
    command = [binary, "import", "--config", cluster.client_config, "--source", source, "--path", "/show"]
    subprocess.run(command, check=True)
    write_file(f"{source}/scene", b"version 2")
    source_time = os.stat(path).st_mtime_ns + 1
    os.utime(f"{source}/scene", ns=(source_time, source_time))
    if is_control:
        write_file(path, b"saved in the cluster")
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(f"{source}/scene", "rb") as leased_file:
        fcntl.fcntl(leased_file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = subprocess.Popen(command)
        if not wait_until(lambda: fcntl.fcntl(leased_file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, 120, 0.01):
            raise InvalidRun("the import has not opened the source")
        if not is_control:
            write_file(path, b"saved in the cluster")
    exit_code = process.wait(120)
    content = read_file(path)
    log_message(f"exit_code={exit_code} size={len(content)}")
    return None if content == b"saved in the cluster" else f"the import exited with {exit_code} and replaced a newer, synced file"


run_scenario(run_test)
