"""A mount with the kernel cache, whose daemon a test can stop, cut off and delay.

The working directory has the mount `b`. The environment has REELFS_CONFIG, REELFS_CACHE_MODE and
DELAYED_MESSAGE_LIBRARY.
"""
import concurrent.futures
import contextlib
import errno
import os
import pathlib
import signal
import subprocess
import tempfile
import threading
import time
import unittest

MODE = os.environ["REELFS_CACHE_MODE"]
CACHES_ATTRIBUTES = MODE != "names"
# Updates of Linux 6.2 and later never cache the ACL of the root, unless `full` binds that.
ROOT_ACL_READ_COUNT = int(MODE == "checked" and [int(part) for part in os.uname().release.split(".")[:2]] >= [6, 2])
TIMEOUT_SECONDS = 60
DAEMON_GROUP = 4242
# How long a call may run before a test assumes that it waits for the daemon.
BLOCKING_SECONDS = 0.2


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition in line {condition.__code__.co_firstlineno} stayed false")
        time.sleep(0.001)


def iterate_until_leased():
    """Iterates for longer than the servers refuse the lease of a directory that has changed once."""
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        yield
        time.sleep(0.002)


def get_error_name(function, *arguments):
    """Returns None if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def open_and_close(path, flags=os.O_RDONLY, directory=None):
    os.close(os.open(path, flags, dir_fd=directory))


def start_call(function, *arguments):
    executor = concurrent.futures.ThreadPoolExecutor(1)
    future = executor.submit(function, *arguments)
    executor.shutdown(wait=False)
    return future


def wait_briefly(future):
    concurrent.futures.wait([future], BLOCKING_SECONDS)


@contextlib.contextmanager
def act_as(user, group):
    groups = os.getgroups()
    os.setgroups([])
    os.setresgid(group, group, 0)
    os.setresuid(user, user, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(0, 0, 0)
        os.setgroups(groups)


class CachedMountTest(unittest.TestCase):
    """Each test has one new directory, which is `local` on the cached mount and `remote` on `b`."""

    config = os.environ["REELFS_CONFIG"]

    @classmethod
    def setUpClass(cls):
        os.umask(0o022)
        os.chmod(".", 0o755)
        cls.control = pathlib.Path(tempfile.mkdtemp(dir=os.getcwd()))
        cls.control.chmod(0o755)
        cls.mount_point = cls.control / "cached"
        cls.mount_point.mkdir()
        # After each recall, the servers refuse the lease of a directory for a longer time.
        for name in unittest.defaultTestLoader.getTestCaseNames(cls):
            os.mkdir(f"b/{name}")
        cls.daemon = subprocess.Popen(
            ["reelfs", "mount", "--foreground", "--busy-poll", "0", "--kernel-cache-mode", MODE,
             "--config", cls.config, cls.mount_point], group=DAEMON_GROUP,
            env=os.environ | {"REELFS_DELAY_DIRECTORY": str(cls.control),
                              "LD_PRELOAD": os.environ["DELAYED_MESSAGE_LIBRARY"]})
        cls.addClassCleanup(cls.stop_daemon)
        wait_until(lambda: os.path.ismount(cls.mount_point))
        # An ordinary user could not open it later.
        cls.counters = os.open(f"/proc/{cls.daemon.pid}/io", os.O_RDONLY)

    @classmethod
    def stop_daemon(cls):
        cls.daemon.terminate()
        cls.daemon.wait(TIMEOUT_SECONDS)

    def setUp(self):
        self.remote = pathlib.Path("b", self.id().split(".")[-1]).absolute()
        self.local = self.mount_point / self.remote.name
        self.addCleanup((self.control / "delayed").unlink, missing_ok=True)

    def make_directories(self, *paths):
        for path in paths:
            (self.remote / path).mkdir(parents=True)

    def open_local(self, path, flags=os.O_PATH):
        descriptor = os.open(self.local / path, flags)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def read_write_count(self):
        return int(os.pread(self.counters, 4096, 0).split(b"syscw:")[1].split()[0])

    def count_replies(self, function):
        """The daemon makes one write per reply. The kernel counts it after it has woken the caller, so the last can be missing."""
        first_count = self.read_write_count()
        function()
        return self.read_write_count() - first_count

    def is_cached_after_all_replies(self, path):
        """Like is_cached, but a reply that is counted late cannot hide a lookup."""
        first_count = self.read_write_count()
        if not self.is_cached(path):
            return False
        wait_until(lambda: all(state != "R" for _, state in self.list_thread_states()))
        late_count = self.read_write_count() - first_count
        component_count = len((self.local / path).relative_to(self.control).parts)
        return late_count <= (0 if CACHES_ATTRIBUTES else component_count)

    def is_cached(self, path, user=0, group=0, check_count=0):
        """True if a stat of the local `path` sends no lookup.

        With cached attributes, its only requests are at most `check_count` getattrs and getxattrs of private directories.
        """
        def stat_path():
            with act_as(user, group) if user else contextlib.nullcontext():
                os.stat(self.local / path)
        component_count = len((self.local / path).relative_to(self.control).parts)
        acl_count = 0 if user == 0 else component_count - 1
        check_count += ROOT_ACL_READ_COUNT if user else 0
        return self.count_replies(stat_path) <= (check_count if CACHES_ATTRIBUTES else component_count + acl_count)

    def wait_until_cached(self, *arguments, **options):
        wait_until(lambda: self.is_cached(*arguments, **options))

    def delay_reply(self, kind, path, function):
        """Calls `function` until a reply of `kind` about `path` is being delayed."""
        (self.control / f"delay-{kind}-{os.lstat(self.remote / path).st_ino}").touch()
        wait_until(lambda: (self.control / "delayed").exists() or function() and False)

    def delay_fill(self, path):
        self.delay_reply("fill", path, lambda: os.lstat(self.local / path))

    def release_reply(self):
        (self.control / "delayed").unlink()

    def list_thread_states(self):
        """A thread that waits for a reply stops only when it has applied that."""
        states = []
        for thread in pathlib.Path(f"/proc/{self.daemon.pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, fields = (thread / "stat").read_text().split(" (")[1].split(") ")
                states.append((name, fields[0]))
        return states

    def suspend_daemon(self):
        # Not in setUp: a SIGCONT during the daemon's exit can hang LeakSanitizer.
        self.addCleanup(self.daemon.send_signal, signal.SIGCONT)
        self.daemon.send_signal(signal.SIGSTOP)
        wait_until(lambda: all(state in "TD" or name in ("cache-fill", "own-call")
                               for name, state in self.list_thread_states()))

    def apply_fill_while_suspended(self):
        self.suspend_daemon()
        self.release_reply()
        wait_until(lambda: ("cache-fill", "T") in self.list_thread_states())

    def call_while_suspended(self, function, *arguments):
        """Returns the result of a call that starts before the daemon resumes."""
        future = start_call(function, *arguments)
        wait_briefly(future)
        self.daemon.send_signal(signal.SIGCONT)
        return future.result(TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def cut_off_daemon(self):
        """The test must have its own network namespace."""
        subprocess.run(["nft", "add table ip faults; "
                        "add chain ip faults output { type filter hook output priority 0; }; "
                        f"add rule ip faults output meta skgid {DAEMON_GROUP} drop"], check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table ip faults"], check=True)

    @contextlib.contextmanager
    def repeat_in_background(self, function, thread_count=1):
        stop = threading.Event()

        def repeat_function():
            while not stop.wait(0.001):
                function()
        futures = [start_call(repeat_function) for _ in range(thread_count)]
        try:
            yield
        finally:
            stop.set()
            for future in futures:
                future.result(TIMEOUT_SECONDS)
