#!/usr/bin/env python3
"""After another mount has shortened a file, a descriptor from before can read zeros that nobody wrote.

--control opens the file after the truncation.
"""
import os
import threading

from fixture import Cluster, run_scenario, write_file

ROUND_COUNT, OLD_SIZE, NEW_SIZE = 300, 1 << 20, 1000


def read_beyond_new_size(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    writer_path, reader_path = (f"{cluster.start_mount(name)}/frame" for name in ("writer", "reader"))
    contents = []
    for _ in range(ROUND_COUNT):
        write_file(writer_path, b"x" * OLD_SIZE)
        if is_control:
            os.truncate(writer_path, NEW_SIZE)
        with open(reader_path, "rb", buffering=0) as file:
            os.truncate(writer_path, NEW_SIZE)
            readers = [threading.Thread(target=lambda offset=offset: contents.append(os.pread(file.fileno(), 8192, offset)))
                       for offset in range(0, OLD_SIZE, OLD_SIZE // 8)]
            for reader in readers:
                reader.start()
            for reader in readers:
                reader.join()
    wrong_count = sum(0 in content for content in contents)
    return wrong_count > 0, f"{wrong_count} of {len(contents)} reads returned zeros"


run_scenario(read_beyond_new_size)
