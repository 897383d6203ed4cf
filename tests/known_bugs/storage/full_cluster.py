"""Helpers for scenarios that fill a cluster."""
import errno
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import log_message

DIRECTORY_COUNT = 24


def call_with_timeout(function, timeout_seconds):
    """Returns "ok", the error text, or "timeout"."""
    outcomes = []

    def record_outcome():
        try:
            function()
            outcomes.append("ok")
        except OSError as error:
            outcomes.append(error.strerror)

    thread = threading.Thread(target=record_outcome, daemon=True)
    thread.start()
    thread.join(timeout_seconds)
    return outcomes[0] if outcomes else "timeout"


def append_records(path, sizes):
    with open(path, "ab", buffering=0) as file:
        for size in sizes:
            file.write(os.urandom(size))


def fill_cluster(root, sizes, interval_seconds=0.1):
    """Creates files with appends of `sizes` until ENOSPC. Returns their paths."""
    directories = [f"{root}/shot-{index}" for index in range(DIRECTORY_COUNT)]

    def fill_directory(directory):
        try:
            for index in range(len(os.listdir(directory)), 100_000):
                append_records(f"{directory}/{index}.log", sizes)
                time.sleep(interval_seconds)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error

    for directory in directories:
        os.makedirs(directory, exist_ok=True)
    apply_in_parallel(fill_directory, directories)
    return [f"{directory}/{name}" for directory in directories for name in os.listdir(directory)]


def apply_in_parallel(function, paths):
    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        return list(pool.map(function, paths))


def log_free_space(cluster, label):
    usages = [os.statvfs(cluster.get_disk_mount_point(node, 0)) for node in sorted(cluster.servers)]
    log_message(f"{label}: the disks have {[usage.f_bavail * usage.f_frsize >> 20 for usage in usages]} MiB free")
