#!/usr/bin/env python3
"""Directories move out of, into and between exports while nodes fail, beside publishes and moves inside an export.

After each move, every mount must be able to use the directory if and only if it is in the mount's export.
ROUND_COUNT and SEED in the environment select a longer run.
"""
import itertools
import os
import random
import threading
import time

from harness import SUBNET, BackgroundCall, Cluster, capture_errno, run_scenario, write_file

NODE_COUNT = 3
LOCATIONS = ("a/season", "outside", "b/season", "a", "b", "outside")
# Exceeds the backoff of a recalled key, so that the gateways cache the exports again.
WARM_UP_SECONDS = 2.2
name_counter = itertools.count()


def create_file(directory_descriptor):
    os.close(os.open(f"file-{next(name_counter)}", os.O_CREAT | os.O_EXCL | os.O_WRONLY, dir_fd=directory_descriptor))


def reopen_file(descriptor):
    os.close(os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY))


class Worker:
    def __init__(self, cluster, export, node):
        config_path = cluster.issue_credentials(f"{export}{node}", "--export", f"/{export}")
        self.export, self.root, self.descriptors = export, cluster.mount_natively(node, config_path=config_path), None

    def is_inside(self, location):
        return location.split("/")[0] == self.export

    def open_shot(self, location):
        if self.is_inside(location):
            path = f"{self.root}{location[1:]}/sequence/shot"
            self.descriptors = os.open(path, os.O_PATH), os.open(f"{path}/frame", os.O_PATH)

    def list_violations(self, location):
        if not self.descriptors:
            return []
        results = capture_errno(create_file, self.descriptors[0]), capture_errno(reopen_file, self.descriptors[1])
        expected = (None,) if self.is_inside(location) else ("ESTALE", "ENOENT")
        return [f"{self.root} of /{self.export}: {results} in /{location}"] if set(results) - set(expected) else []


def publish_and_move(root, stop_event):
    """Returns the number of frames."""
    path = f"{root}/season/busy"
    os.mkdir(path)
    for index in itertools.count():
        if stop_event.wait(0.02):
            assert len(os.listdir(path)) == index
            return index
        write_file(f"{path}/{index}.tmp", b"frame")
        os.rename(f"{path}/{index}.tmp", f"{path}/{index}")
        os.rename(path, path := f"{root}/season/busy" if index % 2 else f"{root}/busy")


def list_faults(cluster):
    """Returns pairs of functions that start and end a fault of one node."""
    def isolate_node(node):
        cluster.hosts[node].block_peers(set(cluster.addresses) - {cluster.addresses[node]})
    return [(isolate_node, lambda node: cluster.hosts[node].block_peers([])), (cluster.pause_node, cluster.resume_node),
            (cluster.kill_node, cluster.start_node), (lambda node: None, lambda node: None)]


def check_moves(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory, NODE_COUNT, exports_root=False)
    generator = random.Random(os.environ.get("SEED", "0"))
    roots = [cluster.mount_natively(node) for node in range(2)]
    for path in "a/season/sequence/shot", "b/season", "outside":
        os.makedirs(f"{roots[0]}/{path}")
    write_file(f"{roots[0]}/a/season/sequence/shot/frame", b"frame")
    for export in "ab":
        cluster.add_export(f"/{export}", SUBNET, "--read-write", "--no-root-squash")
    workers = [Worker(cluster, export, node) for export in "ab" for node in range(NODE_COUNT)]
    stop_event = threading.Event()
    busy_root = cluster.mount_natively(config_path=cluster.issue_credentials("busy", "--export", "/a"))
    load = BackgroundCall(publish_and_move, busy_root, stop_event)
    locations, faults, violations = itertools.cycle(LOCATIONS), list_faults(cluster), []
    location = next(locations)
    for round_index in range(int(os.environ.get("ROUND_COUNT", "3"))):
        end_time = time.monotonic() + WARM_UP_SECONDS
        for worker in workers:
            worker.open_shot(location)
        while time.monotonic() < end_time:
            violations += [violation for worker in workers for violation in worker.list_violations(location)]
            time.sleep(0.1)
        node = generator.randrange(NODE_COUNT)
        start_fault, end_fault = faults[(round_index + round_index // len(LOCATIONS)) % len(faults)]
        start_fault(node)
        root, source, location = roots[node == 0], location, next(locations)
        os.rename(f"{root}/{source}/sequence", f"{root}/{location}/sequence")
        probes = [BackgroundCall(worker.list_violations, location) for worker in workers]
        time.sleep(0.05)
        end_fault(node)
        violations += [f"{start_fault.__name__}({node}): {text}" for probe in probes for text in probe.get_result()]
        cluster.wait_until_healthy()
    stop_event.set()
    frame_count = load.get_result()
    cluster.run_admin_command("fsck")
    return bool(violations), f"frame_count={frame_count}, violations={violations[:10]}"


if __name__ == "__main__":
    run_scenario(check_moves, timeout_seconds=590)
