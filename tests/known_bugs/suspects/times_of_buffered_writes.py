#!/usr/bin/env python3
"""Writers set a file's times before they close it, and readers list the attributes of open files, while nodes fail.

Another mount must read each file's content and times, and an open file must list each change of its attributes.
ROUND_COUNT in the environment selects a longer run.
"""
import itertools
import mmap
import os
import random
import threading
import time

from directory_leaves_cached_export import NODE_COUNT, list_faults
from harness import BackgroundCall, Cluster, read_file, run_scenario, write_file

FILE_SIZES = (1, 5000, 16384, 70000, 1 << 20, (1 << 20) + 1)
TIMES_NS = (0, -10**9 - 1, 1_234_567_890_123_456_789, 10**19 + 7)


def write_with_times(path, content, times_ns, is_mapped):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    if is_mapped:
        os.ftruncate(descriptor, len(content))
        with mmap.mmap(descriptor, len(content)) as mapping:
            mapping[:] = content
    else:
        os.write(descriptor, content)
    os.utime(descriptor, ns=times_ns)
    return descriptor


def check_times(writer_root, reader_root, stop_event):
    """Returns the number of files and the violations."""
    generator, violations = random.Random(writer_root + reader_root), []
    for index in itertools.count():
        if stop_event.is_set():
            return index, violations
        name = f"{os.path.basename(writer_root)}-{index % 20}-{(size := generator.choice(FILE_SIZES))}"
        content, times_ns = generator.randbytes(size), tuple(generator.sample(TIMES_NS, 2))
        descriptor = write_with_times(f"{writer_root}/{name}", content, times_ns, is_mapped=index % 3 == 2)
        statuses = [os.stat(f"{reader_root}/{name}")]
        os.close(descriptor)
        statuses += [os.stat(f"{root}/{name}") for root in (writer_root, reader_root)]
        actual = [(status.st_atime_ns, status.st_mtime_ns) for status in statuses]
        if actual != [times_ns] * 3 or read_file(f"{reader_root}/{name}") != content:
            violations.append(f"{name}, index={index}: times={actual}, expected={times_ns}")


def check_attribute_lists(writer_root, reader_root, stop_event):
    """Returns the number of files and the violations."""
    violations = []
    for index in itertools.count():
        if stop_event.is_set():
            return index, violations
        name = f"listed-{os.path.basename(writer_root)}-{os.path.basename(reader_root)}-{index}"
        write_file(f"{writer_root}/{name}", b"frame")
        with open(f"{reader_root}/{name}") as file:
            lists = [os.listxattr(file.fileno()) for _ in range(3)]
            os.setxattr(f"{writer_root}/{name}", "user.take", b"1")
            lists.append(os.listxattr(file.fileno()))
            os.removexattr(f"{writer_root}/{name}", "user.take")
            lists.append(os.listxattr(file.fileno()))
        if lists != [[], [], [], ["user.take"], []]:
            violations.append(f"{name}: {lists}")


def check_copies(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory, NODE_COUNT, exports_root=False)
    first, second = (cluster.mount_natively(node) for node in range(2))
    stop_event, faults = threading.Event(), list_faults(cluster)
    checks = [BackgroundCall(check, *roots, stop_event) for check in (check_times, check_attribute_lists)
              for roots in ((first, second), (second, first))]
    checks.append(BackgroundCall(check_attribute_lists, first, first, stop_event))
    for round_index in range(int(os.environ.get("ROUND_COUNT", "3"))):
        start_fault, end_fault = faults[(round_index + round_index // NODE_COUNT) % 3]
        time.sleep(1)
        start_fault(round_index % NODE_COUNT)
        time.sleep(1.5)
        end_fault(round_index % NODE_COUNT)
        cluster.wait_until_healthy()
    stop_event.set()
    file_counts, violations = zip(*(check.get_result() for check in checks))
    cluster.run_admin_command("fsck")
    return any(violations), f"file_counts={file_counts}, violations={[texts[:3] for texts in violations]}"


if __name__ == "__main__":
    run_scenario(check_copies, timeout_seconds=590)
