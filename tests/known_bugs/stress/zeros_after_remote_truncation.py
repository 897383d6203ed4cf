#!/usr/bin/env python3
"""After another mount has shortened a file, a read beside a local append can return zeros that nobody wrote.

--control omits the appends.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from fixture import Cluster, run_scenario, write_file

DURATION_SECONDS, OLD_SIZE, NEW_SIZE = 20, 100_000, 1000


def read_beyond_new_size(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    remote_path, local_path = (f"{cluster.start_mount(name)}/log" for name in ("remote", "local"))
    write_file(remote_path, b"x" * OLD_SIZE)
    deadline, wrong_contents = time.monotonic() + DURATION_SECONDS, []

    def repeat_call(function, path, flags):
        descriptor = os.open(path, flags)
        while time.monotonic() < deadline and not wrong_contents:
            function(descriptor)

    def extend_and_truncate(descriptor):
        os.write(descriptor, b"x" * OLD_SIZE)
        time.sleep(0.005)
        os.ftruncate(descriptor, NEW_SIZE)
        time.sleep(0.005)

    def read_content(descriptor):
        if 0 in (content := os.pread(descriptor, 8192, 0)):
            wrong_contents.append(content)

    calls = [(extend_and_truncate, remote_path, os.O_WRONLY | os.O_APPEND)] + [(read_content, local_path, os.O_RDONLY)] * 3
    if not is_control:
        calls.append((lambda descriptor: os.write(descriptor, b"y" * 100), local_path, os.O_WRONLY | os.O_APPEND))
    with ThreadPoolExecutor(len(calls)) as executor:
        list(executor.map(lambda call: repeat_call(*call), calls))
    return bool(wrong_contents), f"{len(wrong_contents)} reads returned zeros"


run_scenario(read_beyond_new_size)
