#!/usr/bin/env python3
"""Checks ordinary users on three default mounts of an export, imports and `du`, while nodes and mounts fail. It needs root."""
import argparse
import contextlib
import itertools
import multiprocessing
import os
import pathlib
import random
import signal
import subprocess
import sys
import time

import administrator_workloads
import user_workloads
from administrator_workloads import compute_usage_bounds, query_usage
from user_workloads import compare_trees, get_outcome, list_tree, read_file, write_file

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "kernel_cache"))
from check_walks_under_faults import FaultInjector, enter_namespaces, run_command  # noqa: E402

FAULTS = ("kill_node", "restart_mounts", "pause_node", "partition_node", "terminate_node", "isolate_mount", "cut_link", "pause_daemon", "kill_cluster")
# More than 16 waiters make the first mount of `counter` a backlogged client.
PROCESS_COUNTS = {"prefetched_reads": 3, "whole_reads": 1, "against_reference": 3, "counter": 22, "import": 1, "static_usage": 1, "flood": 1}
TIMEOUT_SECONDS = 120


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"after {TIMEOUT_SECONDS} s, it is not true that {description()}"
        time.sleep(0.2)


class Site(FaultInjector):
    def __init__(self, options, cleanup):
        super().__init__(options, cleanup, options.old_executable)
        self.export = options.directory / "remote/show/export"
        self.mounts = [str(options.directory / name) for name in ("second", "third", "cached")]
        for index, name in enumerate(("second", "third")):
            self.start_mount(name, options.directory / "worker/client.toml", f"--server={self.cluster.nodes[index]['address']}")
        # A restarted daemon is no child of this process, and ends with its mount.
        cleanup.callback(subprocess.run, ["umount", "--force", "--lazy", "--no-canonicalize", *self.mounts])
        run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", options.directory / "reference")
        self.stop_event = multiprocessing.Event()
        self.round_counts = {name: multiprocessing.Value("q") for name in options.workloads}
        self.processes = []

    def make_command(self, *arguments):
        return [self.options.executable, *arguments, "--config", self.cluster.config]

    def inject_restart_mounts(self):
        for mount in self.mounts[:2] * 3:
            run_command(self.options.executable, "mount", "--restart", mount)

    def inject_kill_cluster(self):
        for server in self.cluster.servers:
            server.kill()
        for index, server in enumerate(self.cluster.servers):
            server.wait()
            self.cluster.servers[index] = self.cluster.start_server(index)
        self.wait_until_healthy()

    def wait_until_healthy(self):
        wait_until(lambda: self.cluster.run_status().returncode == 0, lambda: f"the cluster is healthy: {self.cluster.run_status().stdout}")

    def create_static_tree(self):
        directory = self.export / "static"
        for depth in range(12):
            directory /= "level"
            directory.mkdir(parents=True)
            for index in range(20):
                write_file(directory / str(index), b"x" * (depth + index) * 300)
        self.static_usage = compute_usage_bounds(self.export / "static")[0]

    def upgrade_nodes(self):
        self.cluster.executable = self.options.executable
        for index, server in enumerate(self.cluster.servers):
            self.wait_until_healthy()
            server.send_signal(signal.SIGTERM)
            server.wait()
            self.cluster.servers[index] = self.cluster.start_server(index)
        acl = user_workloads.encode_acl(random)
        wait_until(lambda: get_outcome(os.setxattr, self.export / "static", user_workloads.ACL_NAMES[0], acl) is None, lambda: "ACLs work")

    def run_workload(self, workload, name):
        def count_rounds():
            for index in itertools.count():
                yield index
                with self.round_counts[workload].get_lock():
                    self.round_counts[workload].value += 1
                if self.stop_event.is_set():
                    return

        generator = random.Random(f"{self.options.seed} {name}")
        module, target = (user_workloads, self.mounts) if hasattr(user_workloads, f"check_{workload}") else (administrator_workloads, self)
        try:
            getattr(module, f"check_{workload}")(target, name, generator, count_rounds())
        except Exception as error:
            # An ordinary user may be unable to import the module that prints a traceback.
            sys.exit(f"{name}: {type(error).__name__}: {error}")

    def start_workloads(self):
        os.umask(0)
        (self.export / "counter").mkdir()
        for name in ("value", "log"):
            write_file(self.export / "counter" / name, b"")
        for workload in self.options.workloads:
            for name in (f"{workload}-{index}" for index in range(PROCESS_COUNTS[workload])):
                for parent in (self.export, self.options.directory / "reference"):
                    (parent / name).mkdir()
                self.processes.append(multiprocessing.Process(target=self.run_workload, args=(workload, name), name=name))
                self.processes[-1].start()
                self.cleanup.callback(self.processes[-1].kill)

    def check_final_state(self):
        increment_count = self.round_counts["counter"].value if "counter" in self.round_counts else 0
        values = sorted(map(int, read_file(self.export / "counter/log").split()))
        assert values == list(range(increment_count)), f"the log of {increment_count} increments has {len(values)} lines, {len(set(values))} distinct"
        paths = ["static", "counter"]
        for name in (process.name for process in self.processes if "reference" in process.name):
            compare_trees(self.options.directory / "reference" / name, self.export / name, includes_times=False)
            directories = [f"{name}/{path}" for path in list_tree(self.export / name)
                           if (self.export / name / path).is_dir() and not (self.export / name / path).is_symlink()]
            paths += [name, *random.sample(directories, min(len(directories), 25))]
        for path in paths:
            minimum, maximum = compute_usage_bounds(self.export / path)
            wait_until(lambda: (usage := query_usage(self, path)) and all(low <= value <= high for low, value, high in zip(minimum, usage, maximum)),
                       lambda: f"du of {path}, {query_usage(self, path)}, is between {minimum} and {maximum}")
        self.check_quota()
        print(self.run_reelfs("fsck"))

    def check_quota(self):
        path = self.export / "static/new"
        wait_until(lambda: get_outcome(lambda: write_file(path, b"") or path.unlink()) == "EDQUOT", lambda: "the quota refuses a create")
        self.run_reelfs("quota", "remove", "--path=/show/export/static")
        write_file(path, b"")

    def check_promises(self):
        self.create_static_tree()
        if self.options.old_executable:
            self.upgrade_nodes()
        else:
            wait_until(lambda: query_usage(self, "static") == self.static_usage, lambda: "du shows the static tree")
        self.run_reelfs("quota", "set", "--path=/show/export/static", "--entries=10")
        self.start_workloads()
        deadline = time.monotonic() + self.options.seconds
        fault_count = 0
        while time.monotonic() < deadline and all(process.is_alive() for process in self.processes):
            time.sleep(random.uniform(1, 3))
            if self.options.faults:
                fault = self.options.faults[fault_count % len(self.options.faults)]
                print(time.strftime("%T"), fault, file=sys.stderr, flush=True)
                getattr(self, f"inject_{fault}")()
                fault_count += 1
        self.stop_event.set()
        wait_until(lambda: not any(process.is_alive() for process in self.processes), lambda: "every workload has ended")
        print(f"{fault_count} faults; rounds:", {name: count.value for name, count in self.round_counts.items()}, flush=True)
        assert not (names := [process.name for process in self.processes if process.exitcode]), f"{names} failed"
        self.wait_until_healthy()
        self.check_final_state()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("directory", type=lambda path: pathlib.Path(path).absolute(), help="a new directory that every user may reach")
    parser.add_argument("--old-executable", help="release 0.4.0, whose upgrade makes the cluster count its usage during the faults")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    parser.add_argument("--workloads", nargs="+", choices=PROCESS_COUNTS, default=[name for name in PROCESS_COUNTS if name != "flood"])
    parser.set_defaults(mode="full")
    options = parser.parse_args()
    enter_namespaces(options.directory)
    random.seed(options.seed)
    with contextlib.ExitStack() as cleanup:
        site = Site(options, cleanup)
        try:
            site.check_promises()
        finally:
            # They are on file systems of this mount namespace.
            logs = [*options.directory.glob("reference/*.record"), *(pathlib.Path(node["log_file"]) for node in site.cluster.nodes)]
            for log in logs:
                write_file(options.directory / f"{log.parent.name}-{log.name}", read_file(log))


if __name__ == "__main__":
    main()
