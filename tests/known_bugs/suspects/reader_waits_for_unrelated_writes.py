#!/usr/bin/env python3
"""A mount copies large files over a limited link, and only reads a SQLite database. Another mount inserts rows.

Expected: the read-only queries do not wait for the copies, and the remote inserts succeed with the default timeout of 5 s.
--control omits the copies.
"""
import multiprocessing
import os
import sqlite3
import statistics
import time

from harness import BackgroundCall, Cluster, run_command, run_scenario

LINK_RATE = os.environ.get("LINK_RATE", "100mbit")
COPY_COUNT = int(os.environ.get("COPY_COUNT", 4))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 25))


def write_stream(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    while True:
        for index in range(128):
            os.pwrite(descriptor, b"x" * (1 << 20), index << 20)


def repeat_statement(path, statement):
    connection = sqlite3.connect(path, isolation_level=None)
    durations, errors = [], []
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        try:
            connection.execute(statement).fetchall()
        except sqlite3.OperationalError as error:
            errors.append(str(error))
        durations.append(round(time.monotonic() - start_time, 2))
        time.sleep(0.5)
    return {"count": len(durations), "median_seconds": statistics.median_low(durations), "maximum_seconds": max(durations), "errors": errors}


def check_queries(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    local_root, remote_root = cluster.mount_natively(0), cluster.mount_natively(1)
    connection = sqlite3.connect(f"{remote_root}/database", isolation_level=None)
    connection.execute("create table frames(number)")
    connection.close()
    run_command(*cluster.mount_hosts[local_root].command_prefix, *f"tc qdisc add dev eth0 root tbf rate {LINK_RATE} burst 256k latency 5ms".split())
    for index in range(0 if is_control else COPY_COUNT):
        multiprocessing.Process(target=write_stream, args=(f"{local_root}/copy-{index}",)).start()
    time.sleep(1)
    calls = [BackgroundCall(repeat_statement, f"{local_root}/database", "select count(*) from frames"),
             BackgroundCall(repeat_statement, f"{remote_root}/database", "insert into frames values (1)")]
    queries, inserts = (call.get_result(120) for call in calls)
    return bool(inserts["errors"]), f"local queries: {queries}; remote inserts: {inserts}"


run_scenario(check_queries)
