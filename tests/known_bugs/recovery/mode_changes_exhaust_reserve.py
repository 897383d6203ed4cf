#!/usr/bin/env python3
"""Small files with tails fill three nodes that have no snapshot. Each file then gets PASS_COUNT calls of chmod.

Expected (docs/operations.md, "Full cluster"): files can still be removed. The control changes no mode.
The bug depends on timing. cases.txt omits this script, because it loads several cores for minutes. Run it as root:

    tests/known_bugs/run-case race build/release/reelfs recovery/mode_changes_exhaust_reserve.py
"""
import errno
import itertools
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor, wait

from cluster import Cluster, InvalidRun, create_directories, print_event, run_command, run_scenario

DIRECTORY_COUNT = 24
PASS_COUNT = 5
# The second append becomes the tail in the inode row.
APPEND_SIZES = (2048, 2000)


class TmpfsCluster(Cluster):
    def configure_node(self, node):
        super().configure_node(node)
        run_command("mount", "-t", "tmpfs", "-o", f"size={self.disk_mib}m,mode=700", "tmpfs", self.get_data_directory(node))

    def destroy_cluster(self):
        for path in filter(os.path.ismount, map(self.get_data_directory, self.list_nodes())):
            run_command("umount", "--lazy", path)
        super().destroy_cluster()

    def list_available_mib(self):
        return [shutil.disk_usage(self.get_data_directory(node)).free >> 20 for node in self.list_nodes()]


def apply_in_parallel(function, paths, timeout_seconds):
    """Returns False if a call has not returned after timeout_seconds."""
    pool = ThreadPoolExecutor(DIRECTORY_COUNT)
    finished_calls, pending_calls = wait([pool.submit(function, path) for path in paths], timeout_seconds)
    pool.shutdown(wait=False, cancel_futures=True)
    for call in finished_calls:
        call.result()
    return not pending_calls


def fill_directory(directory):
    try:
        for index in itertools.count():
            with open(f"{directory}/{index}.log", "ab", buffering=0) as file:
                for size in APPEND_SIZES:
                    file.write(os.urandom(size))
            time.sleep(0.004)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def test_mode_changes(binary, directory, is_control):
    cluster = TmpfsCluster(binary, directory, 3, init_options=["--metadata-lanes=1"], disk_mib=300)
    directories = create_directories(cluster.start_mount("mount"), DIRECTORY_COUNT)
    if not apply_in_parallel(fill_directory, directories, 180):
        raise InvalidRun("no ENOSPC after 180 s")
    paths = [f"{parent}/{name}" for parent in directories for name in os.listdir(parent)]
    print_event(f"ENOSPC after {len(paths)} files: available_mib={cluster.list_available_mib()}")
    for pass_index in range(0 if is_control else PASS_COUNT):
        is_finished = apply_in_parallel(lambda path: os.chmod(path, 0o600), paths, 60)
        print_event(f"chmod: {pass_index=}, {is_finished=}, available_mib={cluster.list_available_mib()}")
        if not is_finished:
            break
    if apply_in_parallel(os.unlink, paths[::100], 40):
        return False, "the removals succeed"
    available_mib = cluster.list_available_mib()
    summary = f"the removals have not finished after 40 s: {available_mib=}"
    if available_mib.count(0) < 2:
        raise InvalidRun(summary)
    return True, summary


run_scenario(test_mode_changes)
