#!/usr/bin/env python3
"""All I/O of an idle data disk hangs. Its label check never returns, but status is healthy and safe-to-stop accepts a second disk.

--control writes files during the fault, so that the chunk store detects the stall.
"""
import time

from cluster import MIB, Cluster, DiskFaults, log_message, run_scenario, wait_until, write_files

TIMEOUT_SECONDS = 20


def check_status(binary, work_directory, is_control):
    faults = DiskFaults(work_directory)
    cluster = Cluster(binary, work_directory, 3, disk_count=1)
    time.sleep(5)  # The controller adds the chunk groups of the data disks.
    mount_point = cluster.start_mount("writer")
    write_files(mount_point, 5, MIB)
    time.sleep(3)
    faults.set_rule("rwsm", "*/node1-disk1/*", delay_ms=1000000)
    if is_control:
        write_files(mount_point, 5, MIB)
    is_detected = wait_until(lambda: cluster.get_status()[0] != 0, TIMEOUT_SECONDS, 2)
    exit_code, output = cluster.run_admin_command("disk", "safe-to-stop", "--node", 2, "--disk", 1)
    log_message(f"is_detected={is_detected} safe-to-stop: {output}")
    if is_detected and exit_code != 0:
        return None
    return f"disk 1 of node 1 has hung for {TIMEOUT_SECONDS} s; is_detected={is_detected}, and safe-to-stop for node 2 exits with {exit_code}"


run_scenario(check_status)
