"""Runs reelfs nodes and mounts in private namespaces. Each machine is a loopback address, and each disk a tmpfs."""
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

START_TIME = time.monotonic()
MIB = 1 << 20


class InvalidRun(Exception):
    """A precondition of the scenario was not met."""


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def run_scenario(scenario):
    """Calls scenario(binary, work_directory, is_control) in new namespaces. It returns a description of the bug, or None."""
    if not os.environ.get("REELFS_SCENARIO_IS_ISOLATED"):
        os.environ["REELFS_SCENARIO_IS_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                              sys.executable, "-B", "-u", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    work_directory = os.path.abspath(sys.argv[2])
    os.makedirs(work_directory, exist_ok=True)
    work_directory = tempfile.mkdtemp(prefix="run-", dir=work_directory)
    os.chmod(work_directory, 0o755)
    try:
        bug_description = scenario(os.path.abspath(sys.argv[1]), work_directory, "--control" in sys.argv)
        exit_code, result = (1, f"BUG: {bug_description}") if bug_description else (0, "CORRECT: the expected behavior was observed")
    except Exception as error:
        traceback.print_exc()
        exit_code, result = 2, f"INVALID: {error}"
    print(result, flush=True)
    os._exit(exit_code)  # The exit of PID 1 ends every process and mount of the namespaces.


def mount_tmpfs(path, size_mib):
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.5):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


class Cluster:
    def __init__(self, binary, directory, machine_count, nodes_per_machine=1, disk_count=0, dead_node_timeout_seconds=300,
                 init_options=(), racks=None, disk_size_mib=4096, settings=None, get_environment=lambda node: None):
        self.get_environment = get_environment
        self.binary, self.directory, self.disk_size_mib = binary, directory, disk_size_mib
        self.client_config = f"{directory}/site/client.toml"
        self.settings = {"busy_poll_us": 0, "log_reserve_mib": 32, "cache_size_mib": 256,
                         "dead_node_timeout_seconds": dead_node_timeout_seconds, **(settings or {})}
        self.servers, self.mount_processes, self.data_disks, self.node_binaries = {}, {}, {}, {}
        self.node_count = machine_count * nodes_per_machine
        options = [f"--node=127.0.1.{10 + machine}:7000" + (f"@{racks[machine]}" if racks else "")
                   for machine in range(machine_count)]
        # configure_node replaces the paths.
        options += [f"--data-directory=/unused{index}" for index in range(nodes_per_machine)]
        self.run_checked("init", "--directory", f"{directory}/site", "--metadata-lanes", "1", *options, *init_options)
        for node in range(self.node_count):
            self.configure_node(node, disk_count)
            self.run_checked("format", "--config", self.get_config_path(node))
        for node in range(self.node_count):
            self.start_node(node)
        self.require_healthy(90)

    def run_command(self, *arguments, timeout_seconds=120, binary=None):
        """Returns the exit code (None after timeout_seconds) and the output."""
        try:
            result = subprocess.run([binary or self.binary, *map(str, arguments)], stdout=subprocess.PIPE,
                                    stderr=subprocess.STDOUT, timeout=timeout_seconds)
            return result.returncode, result.stdout.decode(errors="replace").strip()
        except subprocess.TimeoutExpired as error:
            return None, (error.stdout or b"").decode(errors="replace").strip()

    def run_checked(self, *arguments):
        exit_code, output = self.run_command(*arguments)
        if exit_code != 0:
            raise InvalidRun(f"{arguments} exited with {exit_code}: {output}")
        return output

    def run_admin_command(self, *arguments, **options):
        return self.run_command(*arguments, "--config", self.client_config, **options)

    def run_checked_admin_command(self, *arguments):
        return self.run_checked(*arguments, "--config", self.client_config)

    def get_usage(self, path):
        return json.loads(self.run_checked_admin_command("du", "--path", path, "--json"))

    def wait_until_counted(self):
        if not wait_until(lambda: self.run_admin_command("du", "--path", "/")[0] == 0, 60):
            raise InvalidRun("du still fails after 60 s")

    def get_resident_mib(self, node):
        with open(f"/proc/{self.servers[node].pid}/statm") as file:
            return int(file.read().split()[1]) // 256

    def get_config_path(self, node):
        return f"{self.directory}/site/node-{node}/server.toml"

    def get_disk_mount_point(self, node, disk):
        """disk 0 has the initial data directory."""
        return f"{self.directory}/node{node}-disk{disk}"

    def create_disk(self, node, disk):
        mount_tmpfs(self.get_disk_mount_point(node, disk), self.disk_size_mib)
        path = self.get_disk_mount_point(node, disk) + "/reelfs"
        os.mkdir(path, 0o700)
        return path

    def configure_node(self, node, disk_count):
        self.update_config(node, data_directory=self.create_disk(node, 0),
                           volatile_directory=f"{self.directory}/volatile-{node}", **self.settings)
        self.data_disks[node] = [self.create_disk(node, disk + 1) for disk in range(disk_count)]
        if disk_count:
            self.update_config(node, data_disks=self.data_disks[node])

    def update_config(self, node, **settings):
        with open(self.get_config_path(node)) as config_file:
            config = config_file.read()
        for key, value in settings.items():
            config = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} = .*\n", "", config)
        with open(self.get_config_path(node), "w") as config_file:
            config_file.write(config)

    def add_node(self, machine, disk_count=0, rack=None):
        output = self.run_checked("node", "add", "--directory", f"{self.directory}/site", "--address",
                                  f"127.0.1.{10 + machine}:7000", *(["--failure-domain", rack] if rack else []))
        node = int(re.search(r"Added node (\d+)", output).group(1))
        self.configure_node(node, disk_count)
        if disk_count:
            self.run_checked("disk", "format", "--config", self.get_config_path(node))
        self.start_node(node)
        self.node_count = node + 1
        return node

    def start_node(self, node, binary=None):
        self.node_binaries[node] = binary or self.node_binaries.get(node, self.binary)
        with open(f"{self.directory}/server-{node}.log", "a") as log_file:
            self.servers[node] = subprocess.Popen([self.node_binaries[node], "server", "--config", self.get_config_path(node)],
                                                  stdout=log_file, stderr=log_file, env=self.get_environment(node))

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.servers[node].send_signal(signal_number)
        return [self.servers.pop(node).wait() for node in nodes]

    def cut_power(self, *nodes):
        """A reboot clears volatile_directory."""
        self.stop_nodes(*nodes)
        for node in nodes:
            shutil.rmtree(f"{self.directory}/volatile-{node}", ignore_errors=True)

    def list_exited_nodes(self):
        return {node: process.returncode for node, process in self.servers.items() if process.poll() is not None}

    def get_status(self):
        return self.run_admin_command("status")

    def wait_until_healthy(self, timeout_seconds):
        return wait_until(lambda: self.get_status()[0] == 0, timeout_seconds)

    def require_healthy(self, timeout_seconds):
        if not self.wait_until_healthy(timeout_seconds):
            raise InvalidRun(f"the cluster is not healthy after {timeout_seconds} s: {self.get_status()[1]}")

    def start_mount(self, name, binary=None, options=()):
        mount_point = f"{self.directory}/{name}"
        os.makedirs(mount_point, exist_ok=True)
        with open(f"{mount_point}.log", "a") as log_file:
            process = self.mount_processes[name] = subprocess.Popen(
                [binary or self.binary, "mount", "--config", self.client_config, "--foreground", "--busy-poll", "0",
                 *options, mount_point],
                stdout=log_file, stderr=log_file)
        while f" {mount_point} " not in open("/proc/mounts").read():
            if process.poll() is not None:
                raise InvalidRun(f"mount {name} exited with {process.returncode}; see {mount_point}.log")
            time.sleep(0.05)
        return mount_point
