#!/usr/bin/env python3
"""Runs check_walks.py below an export of a local cluster while nodes and the mount fail.

It needs root. It has no PID namespace, because a mount in one does not use the kernel cache.
"""
import argparse
import contextlib
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import time

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.path.append(str(SOURCE_DIRECTORY.parents[2] / "scripts"))
from measure_stalls import FIRST_GROUP_ID, NAMESPACE_VARIABLE, Cluster, stop_processes  # noqa: E402

MOUNT_GROUP_ID = FIRST_GROUP_ID + 100


def run_command(*arguments):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, timeout=60).stdout


class FaultInjector:
    def __init__(self, options, cleanup, server_executable=None):
        self.options, self.cleanup = options, cleanup
        self.cluster = Cluster(server_executable or options.executable, options.directory / "cluster", 3)
        cleanup.callback(stop_processes, self.cluster.servers)
        self.remote_daemon = self.start_mount("remote", self.cluster.config)
        (options.directory / "remote/show/export").mkdir(parents=True)
        self.run_reelfs("export", "add", "--path=/show/export", "--network=127.0.0.0/8", "--read-write", "--any-port")
        run_command(options.executable, "issue-credentials", f"--directory={options.directory}/cluster", "--name=worker",
                    "--export=/show/export", f"--output-directory={options.directory}/worker")
        self.daemon = self.start_mount("cached", options.directory / "worker/client.toml", "--source=/show/export",
                                       group=MOUNT_GROUP_ID)
        self.supervisor = os.pidfd_open(int("".join(
            path.read_text() for path in pathlib.Path(f"/proc/{self.daemon.pid}/task").glob("*/children"))))

    def run_reelfs(self, *arguments):
        return run_command(self.options.executable, *arguments, "--config", self.cluster.config)

    def start_mount(self, name, config, *arguments, group=None):
        path = self.options.directory / name
        path.mkdir()
        with open(f"{path}.log", "w") as log:
            daemon = subprocess.Popen([self.options.executable, "mount", "--foreground", "--busy-poll=0", "--config", config,
                                       f"--kernel-cache-mode={self.options.mode}", *arguments, path], stderr=log, group=group)
        self.cleanup.callback(stop_processes, [daemon])
        while not os.path.ismount(path):
            if daemon.poll() is not None:
                sys.exit(f"the mount has exited; see {path}.log")
            time.sleep(0.05)
        return daemon

    def pause_processes(self, *senders):
        for send_signal in senders:
            send_signal(signal.SIGSTOP)
        time.sleep(random.choice([0.06, 0.6, 1.6, 2.5]))
        for send_signal in senders:
            send_signal(signal.SIGCONT)

    def signal_supervisor(self, number):
        signal.pidfd_send_signal(self.supervisor, number)

    def drop_packets(self, matches):
        run_command("nft", "\n".join(["add table ip faults", "add chain ip faults output { type filter hook output priority 0; }",
                                      *(f"add rule ip faults output {match} drop" for match in matches)]))
        time.sleep(random.choice([0.6, 1.6, 4]))
        run_command("nft", "delete table ip faults")

    def restart_node(self, number):
        index = random.randrange(3)
        self.cluster.servers[index].send_signal(number)
        self.cluster.servers[index].wait()
        time.sleep(1)
        self.cluster.servers[index] = self.cluster.start_server(index)
        time.sleep(1.5)

    def inject_pause_daemon(self):
        self.pause_processes(self.daemon.send_signal)

    def inject_pause_supervisor(self):
        self.pause_processes(self.signal_supervisor)

    def inject_pause_both(self):
        self.pause_processes(self.daemon.send_signal, self.signal_supervisor)

    def inject_pause_node(self):
        self.pause_processes(random.choice(self.cluster.servers).send_signal)

    def inject_kill_node(self):
        self.restart_node(signal.SIGKILL)

    def inject_terminate_node(self):
        self.restart_node(signal.SIGTERM)

    def inject_isolate_mount(self):
        self.drop_packets([f"meta skgid {MOUNT_GROUP_ID}"])

    def inject_cut_link(self):
        self.drop_packets([f"meta skgid {MOUNT_GROUP_ID} tcp dport {self.cluster.get_port(random.randrange(3))}"])

    def inject_partition_node(self):
        index = random.randrange(3)
        peers = random.sample([peer for peer in range(3) if peer != index], random.choice([1, 2]))
        self.drop_packets([f"meta skgid {FIRST_GROUP_ID + source} tcp dport {self.cluster.get_port(target)}"
                           for peer in peers for source, target in ((index, peer), (peer, index))])

    def inject_evict_session(self):
        for session in json.loads(self.run_reelfs("sessions", "--json")):
            if "worker" in json.dumps(session):
                self.run_reelfs("evict", f"--session={session['session']}")

    def inject_starve_daemon(self):
        """Leaves one or all threads of the daemon only the idle time of a busy core."""
        cores = os.sched_getaffinity(0)
        name = random.choice(["", "cache-fill", "own-call"])
        competitors = [subprocess.Popen(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"]) for _ in range(2)]
        try:
            for policy, allowed_cores, seconds in ((os.SCHED_IDLE, {max(cores)}, 3), (os.SCHED_OTHER, cores, 0)):
                for thread in pathlib.Path(f"/proc/{self.daemon.pid}/task").iterdir():
                    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                        if not seconds or name in (thread / "comm").read_text():
                            os.sched_setaffinity(int(thread.name), allowed_cores)
                            os.sched_setscheduler(int(thread.name), policy, os.sched_param(0))
                time.sleep(seconds)
        finally:
            stop_processes(competitors)

    def check_walks(self):
        directory = self.options.directory
        (directory / "bound").mkdir()
        run_command("mount", "--bind", directory / "cached", directory / "bound")
        checker = subprocess.Popen([sys.executable, "-B", SOURCE_DIRECTORY / "check_walks.py", directory / "remote/show/export",
                                    directory / "bound", *self.options.arguments], start_new_session=True)
        self.cleanup.callback(lambda: checker.poll() is None and os.killpg(checker.pid, signal.SIGKILL))
        fault_count = 0
        while checker.poll() is None:
            time.sleep(random.uniform(1, 3))
            if self.options.faults:
                fault = random.choice(self.options.faults)
                print(time.strftime("%T"), fault, file=sys.stderr, flush=True)
                getattr(self, f"inject_{fault}")()
                fault_count += 1
        for name in ("bound", "cached", "remote"):
            run_command("umount", directory / name)
        print(f"{fault_count} faults")
        return checker.returncode or self.daemon.wait(20) or self.remote_daemon.wait(20)


def enter_namespaces(directory):
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    run_command("ip", "link", "set", "lo", "up")
    (directory / "cluster").mkdir(parents=True)
    for path in (directory / "cluster", "/dev/shm"):
        run_command("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", path)


def main():
    faults = [name.removeprefix("inject_") for name in vars(FaultInjector) if name.startswith("inject_")]
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to check_walks.py.")
    parser.add_argument("executable")
    parser.add_argument("directory", type=lambda path: pathlib.Path(path).absolute(), help="a new directory for the logs")
    parser.add_argument("--mode", default="checked")
    parser.add_argument("--faults", nargs="*", choices=faults, default=faults)
    options, options.arguments = parser.parse_known_args()
    enter_namespaces(options.directory)
    with contextlib.ExitStack() as cleanup:
        return FaultInjector(options, cleanup).check_walks()


if __name__ == "__main__":
    sys.exit(main())
