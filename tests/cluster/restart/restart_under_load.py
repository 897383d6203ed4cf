#!/usr/bin/env python3
"""Restarts the daemon of one mount repeatedly while workloads check every answer.

Usage: restart_under_load.py RESTARTED_MOUNT OTHER_MOUNT RESTART_COUNT [WORKLOAD]...
"""
import fcntl
import mmap
import multiprocessing
import os
import random
import sqlite3
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

RESTARTED_MOUNT, OTHER_MOUNT = map(os.path.abspath, sys.argv[1:3])
MOUNTS = (RESTARTED_MOUNT, RESTARTED_MOUNT, OTHER_MOUNT)
stop_event = multiprocessing.Event()


def count_iterations():
    index = 0
    while index == 0 or not stop_event.is_set():
        yield index
        index += 1


def exercise_file(_):
    """Compares reads with a model after random writes, stores and truncations, as fsx does."""
    generator = random.Random(1)
    model = bytearray()
    descriptor = os.open(f'{RESTARTED_MOUNT}/exercised', os.O_RDWR | os.O_CREAT)
    for index in count_iterations():
        offset, length = generator.randrange(1 << 18), generator.randrange(1, 1 << 16)
        end = offset + length
        operation = generator.choice(('write', 'store', 'truncate', 'read', 'load'))
        if operation == 'truncate' or (operation == 'store' and end > len(model)):
            os.ftruncate(descriptor, end)
            model = model[:end].ljust(end, b'\0')
        if operation in ('write', 'store'):
            model = model.ljust(end, b'\0')
            model[offset:end] = generator.randbytes(length)
        if operation == 'write':
            assert os.pwrite(descriptor, model[offset:end], offset) == length
        elif operation == 'read':
            assert os.pread(descriptor, length, offset) == model[offset:end], index
        elif operation != 'truncate' and model:
            with mmap.mmap(descriptor, len(model)) as mapping:
                if operation == 'store':
                    mapping[offset:end] = model[offset:end]
                assert mapping[offset:end] == model[offset:end], index
        assert os.fstat(descriptor).st_size == len(model), index
    os.fsync(descriptor)
    with open(f'{OTHER_MOUNT}/exercised', 'rb') as file:
        assert file.read() == model
    return index + 1


def insert_rows(mount):
    database = sqlite3.connect(f'{mount}/database', timeout=200, isolation_level=None)
    for index in count_iterations():
        database.execute('begin immediate')
        database.execute('create table if not exists counts (value integer primary key)')
        database.execute('insert into counts select count(*) from counts')
        database.execute('commit')
        time.sleep(0.01)
    return index + 1


def count_rows():
    database = sqlite3.connect(f'{OTHER_MOUNT}/database')
    assert database.execute('pragma integrity_check').fetchall() == [('ok',)]
    return database.execute('select count(*) from counts').fetchone()[0]


def increment_mapped_counter(mount):
    descriptor = os.open(f'{mount}/counter', os.O_RDWR | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, 8)
    mapping = mmap.mmap(descriptor, 8)
    for index in count_iterations():
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 8)
        value, = struct.unpack('q', mapping)
        time.sleep(0.005)
        mapping[:] = struct.pack('q', value + 1)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 8)
    return index + 1


def read_mapped_counter():
    with open(f'{OTHER_MOUNT}/counter', 'rb') as file:
        return struct.unpack('q', file.read())[0]


def append_bytes(mount):
    descriptor = os.open(f'{mount}/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for index in count_iterations():
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, b'x')
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    return index + 1


def publish_frames(_):
    """A mutation that ran twice would fail."""
    for index in count_iterations():
        shot = f'shot-{index}'
        os.mkdir(f'{RESTARTED_MOUNT}/{shot}')
        content = os.urandom(100_000)
        with open(f'{RESTARTED_MOUNT}/{shot}/temporary', 'xb', buffering=0) as file:
            file.write(content)
            os.rename(file.name, f'{RESTARTED_MOUNT}/{shot}/frame')
        with open(f'{OTHER_MOUNT}/{shot}/frame', 'rb') as file:
            assert file.read() == content
        assert os.listdir(f'{RESTARTED_MOUNT}/{shot}') == ['frame']
        os.unlink(f'{RESTARTED_MOUNT}/{shot}/frame')
        os.rmdir(f'{RESTARTED_MOUNT}/{shot}')
    return index + 1


def follow_moves(_):
    """The other mount moves the working directory, whose path the kernel has cached."""
    for parent in ('left', 'right'):
        os.mkdir(f'{OTHER_MOUNT}/{parent}')
        os.mkdir(f'{OTHER_MOUNT}/{parent}/in-{parent}')
    for index in count_iterations():
        source, destination = ('left', 'right') if index % 2 == 0 else ('right', 'left')
        name = f'moved-{index // 2}'
        if index % 2 == 0:
            os.mkdir(f'{OTHER_MOUNT}/left/{name}')
            os.chdir(f'{RESTARTED_MOUNT}/left/{name}')
        for _ in range(20):
            assert os.path.isdir(f'{RESTARTED_MOUNT}/{source}/{name}')
            time.sleep(0.001)
        os.rename(f'{OTHER_MOUNT}/{source}/{name}', f'{OTHER_MOUNT}/{destination}/{name}')
        assert not os.path.exists(f'{RESTARTED_MOUNT}/{source}/{name}')
        os.stat(f'../in-{destination}')
    return index + 1


def try_rename(mount, source, destination):
    try:
        os.rename(f'{mount}/{source}', f'{mount}/{destination}')
    except FileNotFoundError:
        return False
    return True


def race_renames(_):
    """Only one of two equal renames may succeed, wherever a restart splits their requests."""
    os.mkdir(f'{OTHER_MOUNT}/queue')
    with ThreadPoolExecutor(2) as executor:
        for index in count_iterations():
            source, destination = f'queue/job-{index}', f'queue/claimed-{index}'
            (os.mkdir if index % 2 else os.mknod)(f'{OTHER_MOUNT}/{source}')
            os.stat(f'{RESTARTED_MOUNT}/{source}')
            results = [executor.submit(try_rename, mount, source, destination)
                       for mount in (RESTARTED_MOUNT, OTHER_MOUNT)]
            assert sum(result.result() for result in results) == 1, index
    return index + 1


def list_changing_directory(_):
    """Each name that stays must appear once, while the other mount replaces other names."""
    os.mkdir(f'{OTHER_MOUNT}/listed')
    stable_names = sorted(f'stable-{index:0>200}' for index in range(200))
    for name in stable_names + ['changing-0']:
        os.mknod(f'{OTHER_MOUNT}/listed/{name}')
    for index in count_iterations():
        entries = os.scandir(f'{RESTARTED_MOUNT}/listed')
        names = [next(entries).name]
        assert try_rename(OTHER_MOUNT, f'listed/changing-{index}', f'listed/changing-{index + 1}')
        names += [entry.name for entry in entries]
        assert sorted(name for name in names if name.startswith('stable')) == stable_names, index
    return index + 1


def measure_longest_pause(_):
    """Returns milliseconds."""
    descriptor = os.open(f'{RESTARTED_MOUNT}/probe', os.O_RDONLY | os.O_CREAT)
    longest_pause = 0
    for _ in count_iterations():
        start_time = time.monotonic()
        os.close(os.dup(descriptor))
        longest_pause = max(longest_pause, time.monotonic() - start_time)
        time.sleep(0.005)
    return round(longest_pause * 1000)


# The arguments of each workload's processes, and what must equal the sum of their results.
WORKLOADS = {
    exercise_file: ([None], None),
    insert_rows: (MOUNTS, count_rows),
    increment_mapped_counter: (MOUNTS, read_mapped_counter),
    append_bytes: (MOUNTS, lambda: os.path.getsize(f'{OTHER_MOUNT}/log')),
    publish_frames: ([None], None),
    follow_moves: ([None], None),
    race_renames: ([None], None),
    list_changing_directory: ([None], None),
    measure_longest_pause: ([None], None),
}


def main():
    workloads = [function for function in WORKLOADS
                 if function.__name__ in sys.argv[4:] or not sys.argv[4:]]
    with multiprocessing.Pool(sum(len(WORKLOADS[function][0]) for function in workloads)) as pool:
        results = {function: pool.map_async(function, WORKLOADS[function][0], chunksize=1)
                   for function in workloads}
        try:
            for _ in range(int(sys.argv[3])):
                time.sleep(random.uniform(0, 0.2))
                subprocess.run(['reelfs', 'mount', '--restart', RESTARTED_MOUNT], check=True)
        finally:
            stop_event.set()
        for function, result in results.items():
            total = sum(result.get())
            print(f'{function.__name__}: {total}')
            read_total = WORKLOADS[function][1]
            assert read_total is None or read_total() == total, read_total()


if __name__ == '__main__':
    main()
