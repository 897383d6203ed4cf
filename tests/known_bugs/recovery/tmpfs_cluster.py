"""A cluster on small file systems, and concurrent writes to it."""
import collections
import errno
import hashlib
import itertools
import json
import os
import shutil
import threading
import time

from cluster import NATIVE_PORT, Cluster, Host, print_event, run_command


class TmpfsCluster(Cluster):
    """metadata_mib and data_mib list the tmpfs sizes by node. Without data_mib there are no data disks."""

    def __init__(self, *arguments, metadata_mib=None, data_mib=None, **options):
        self.metadata_mib, self.data_mib = metadata_mib, data_mib
        super().__init__(*arguments, **options)

    def get_bulk_path(self, node):
        return f"{self.directory}/bulk-{node}"

    def configure_node(self, node):
        if self.data_mib:
            os.mkdir(self.get_bulk_path(node))
            run_command("mount", "-t", "tmpfs", "-o", f"size={self.data_mib[node]}m,mode=700", "tmpfs", self.get_bulk_path(node))
            self.settings["data_disks"] = [self.get_bulk_path(node)]
        super().configure_node(node)
        size_mib = self.metadata_mib[node] if self.metadata_mib else 1000
        run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", self.get_data_directory(node))

    def add_node(self, *options):
        node = len(self.hosts)
        self.hosts.append(Host(10 + node))
        run_command(self.binary, "node", "add", "--directory", f"{self.directory}/site", "--address",
                    f"{self.hosts[node].address}:{NATIVE_PORT}", "--data-directory", f"{self.directory}/DATA", *options)
        self.configure_node(node)
        return node

    def get_status(self):
        for _ in range(5):
            output = self.run_admin_command("status", "--json", timeout_seconds=30).stdout
            for line in output.splitlines():
                if line.startswith("{"):
                    return json.loads(line)
        raise RuntimeError(output)

    def print_status(self, label):
        status = self.get_status()
        voters = collections.Counter(node for shard in status["shards"] for node in shard["voters"])
        print_event(f"{label}: {status['health']} controller={status['controller']['leader']} map={status['map_version']} "
                    f"states={[node['state'] for node in status['nodes']]} voters={[voters[node] for node in self.list_nodes()]} "
                    f"leaders={[shard['leader'] for shard in status['shards']]} available_mib={status.get('available_bytes', 0) >> 20} "
                    f"free_mib={[shutil.disk_usage(self.get_data_directory(node)).free >> 20 for node in self.list_nodes()]}")
        return status

    def set_firewall(self, node, rule=f"iifname eth0 tcp dport {NATIVE_PORT} drop;", hook="input"):
        run_command(*self.hosts[node].command_prefix, "nft", "-f", "-", input_text=(
            "flush ruleset\ntable ip firewall { chain rules { type filter hook %s priority 0; %s }; }\n" % (hook, rule)))


def write_file(path, size):
    with open(path, "wb") as file:
        file.write(hashlib.shake_128(os.path.basename(path).encode()).digest(size))
        file.flush()
        os.fsync(file.fileno())


def start_calls(function, arguments):
    """Returns a dictionary that receives the outcome of each call."""
    outcomes = dict.fromkeys(arguments, "blocked")

    def run_call(argument):
        try:
            function(argument)
            outcomes[argument] = "ok"
        except OSError as error:
            outcomes[argument] = errno.errorcode[error.errno]
    for argument in arguments:
        threading.Thread(target=run_call, args=(argument,), daemon=True).start()
    return outcomes


def wait_for_calls(outcomes, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while "blocked" in outcomes.values() and time.monotonic() < deadline:
        time.sleep(0.1)
    return dict(collections.Counter(outcomes.values()))


FILE_NUMBERS = itertools.count()


def start_writes(directories, size):
    return start_calls(lambda path: write_file(path, size), [f"{path}/file-{next(FILE_NUMBERS)}" for path in directories])
