"""The cache gives a squashed root, or a user with a capability, no access below a private directory."""
import contextlib
import ctypes
import errno
import functools
import mmap
import os
import pathlib
import struct
import subprocess
import sys
import unittest

from cached_mount import (CACHES_ATTRIBUTES, MODE, TIMEOUT_SECONDS, CachedMountTest, act_as, get_error_name,
                          iterate_until_leased, open_and_close, start_call, wait_until)

USER = 4001
GROUP = 4002
NOBODY = 65534
LIBC = ctypes.CDLL(None, use_errno=True)
CAPABILITY_VERSION = 0x20080522
CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 1, 2
IN_OPEN = 0x20
AT_FDCWD, AT_EACCESS, AT_STATX_FORCE_SYNC = -100, 0x200, 0x2000
STATX_BASIC_STATS = 0x7ff
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OFF_SQES, IORING_OP_STATX, IORING_ENTER_GETEVENTS = 0x10000000, 21, 1
INOTIFY_DESCRIPTOR = LIBC.inotify_init()
# Each takes a directory that has the file `frame`, the link `latest` and the directory `cache`.
PRIVATE_CALLS = {
    "open": lambda shot: open_and_close(shot / "frame"),
    "stat": lambda shot: os.stat(shot / "frame"),
    "stat of an absent name": lambda shot: os.stat(shot / "absent"),
    "open through a link": lambda shot: open_and_close(shot / "latest"),
    "lstat of a link": lambda shot: os.lstat(shot / "latest"),
    "change of a link": lambda shot: os.utime(shot / "latest", follow_symlinks=False),
    "removal of a link": lambda shot: os.unlink(shot / "latest"),
    "create": lambda shot: open_and_close(shot / "new", os.O_CREAT | os.O_WRONLY),
    "listdir": os.listdir,
    "chmod": lambda shot: os.chmod(shot, 0o700),
    "utime": os.utime,
    "getxattr": lambda shot: os.getxattr(shot, "user.note"),
    "listxattr": os.listxattr,
    "setxattr": lambda shot: os.setxattr(shot, "user.note", b"final"),
    "removexattr": lambda shot: os.removexattr(shot, "user.note"),
    "mkdir": lambda shot: os.mkdir(shot / "new"),
    "rmdir": lambda shot: os.rmdir(shot / "cache"),
    "unlink": lambda shot: os.unlink(shot / "frame"),
    "rename": lambda shot: os.rename(shot / "cache", shot / "new"),
    "readlink": lambda shot: os.readlink(shot / "latest"),
    "hard link of a link": lambda shot: os.link(shot / "latest", shot / "new", follow_symlinks=False),
    "rename of a link": lambda shot: os.rename(shot / "latest", shot / "new"),
    "listdir of a child": lambda shot: os.listdir(shot / "cache"),
    "create in a child": lambda shot: open_and_close(shot / "cache/new", os.O_CREAT | os.O_WRONLY)}
# None of these needs a request for a cached directory.
ENTERING_CALLS = {
    "stat of the directory": os.stat,
    "chdir": os.chdir,
    "O_PATH": lambda shot: open_and_close(shot, os.O_PATH),
    "access": lambda shot: check_result(LIBC.faccessat(AT_FDCWD, bytes(shot), os.W_OK, AT_EACCESS)),
    "read of the ACL": lambda shot: os.getxattr(shot, "system.posix_acl_access"),
    "inotify": lambda shot: check_result(LIBC.inotify_add_watch(INOTIFY_DESCRIPTOR, bytes(shot), IN_OPEN))}


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "a call of libc has failed")


def make_capability_effective(number):
    header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
    assert LIBC.capget(header, sets) == 0
    sets[0] = 1 << number
    assert LIBC.capset(header, sets) == 0


@contextlib.contextmanager
def act_with_capability(number):
    """Makes the thread a user without any other right."""
    with act_as(USER + 10, GROUP + 10):
        make_capability_effective(number)
        yield


@contextlib.contextmanager
def start_container(directory, host_ids):
    """Yields a function that returns the exit status of a command in `directory`.

    Its caller is the root of a user namespace, which is a user without any other right. `host_ids` are mapped too.
    """
    with subprocess.Popen(["unshare", "--user", "sh", "-c", "echo; read line; exec sh"], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0, pass_fds=[directory], user=USER + 10, group=GROUP + 10,
                          extra_groups=[]) as shell:
        def run_command(command):
            shell.stdin.write(f"cd -P /proc/self/fd/{directory} && {command} >/dev/null; echo $?\n".encode())
            return int(shell.stdout.readline())
        shell.stdout.readline()
        for name, root_id in (("uid_map", USER + 10), ("gid_map", GROUP + 10)):
            pathlib.Path(f"/proc/{shell.pid}/{name}").write_text(
                "".join(f"{index} {host_id} 1\n" for index, host_id in enumerate([root_id, *host_ids])))
        shell.stdin.write(b"\n")
        assert run_command("grep -q 'CapEff:.*ff$' /proc/self/status") == 0
        yield run_command


# The user that the servers see, and a function that returns a context in which the thread is the caller.
CALLERS = {
    "root": (NOBODY, contextlib.nullcontext),
    "CAP_DAC_READ_SEARCH": (USER + 10, functools.partial(act_with_capability, CAP_DAC_READ_SEARCH)),
    "CAP_DAC_OVERRIDE": (USER + 10, functools.partial(act_with_capability, CAP_DAC_OVERRIDE))}


def get_caller_errors(caller, call, path, directory=None):
    """Returns the errors of three calls. `directory` is the descriptor of an inherited working directory."""
    def repeat_call():
        if directory is not None:
            with act_as(USER, GROUP):
                os.fchdir(directory)
        with CALLERS[caller][1]():
            return {get_error_name(call, path) for _ in range(3)}
    # A privileged thread can keep a directory uncached until it exits.
    with contextlib.chdir("."):
        return start_call(repeat_call).result(TIMEOUT_SECONDS)


@contextlib.contextmanager
def open_ring():
    """Yields a function that returns the error name of a statx in an io_uring worker of this thread."""
    parameters = ctypes.create_string_buffer(120)
    descriptor = LIBC.syscall(SYS_IO_URING_SETUP, 1, parameters)
    if descriptor < 0:
        raise unittest.SkipTest("io_uring is disabled")
    tail_offset, completion_head_offset, completions_offset = (
        struct.unpack_from("I", parameters, offset)[0] for offset in (44, 80, 100))
    with open(descriptor, "rb", 0), mmap.mmap(descriptor, 4096) as ring, \
            mmap.mmap(descriptor, 64, offset=IORING_OFF_SQES) as submission:
        def stat_path(path):
            name, result = ctypes.create_string_buffer(bytes(path)), ctypes.create_string_buffer(256)
            submission[:] = struct.pack("B3xiQQI36x", IORING_OP_STATX, AT_FDCWD, ctypes.addressof(result),
                                        ctypes.addressof(name), STATX_BASIC_STATS)
            count = struct.unpack_from("I", ring, tail_offset)[0]
            struct.pack_into("I", ring, tail_offset, count + 1)
            check_result(LIBC.syscall(SYS_IO_URING_ENTER, descriptor, 1, 1, IORING_ENTER_GETEVENTS, None, 0))
            error_number = -struct.unpack_from("i", ring, completions_offset + count % 2 * 16 + 8)[0]
            struct.pack_into("I", ring, completion_head_offset, count + 1)
            return errno.errorcode.get(error_number)
        yield stat_path


class SquashedMountTest(CachedMountTest):
    @classmethod
    def setUpClass(cls):
        cls.config = os.environ["REELFS_SQUASHED_CONFIG"]
        super().setUpClass()

    def make_private_tree(self, name, group=GROUP):
        """Returns a cached directory with rights for all, below one that only `group` may search."""
        self.make_directories(f"{name}/shot/cache")
        (self.remote / name / "shot/frame").touch()
        (self.remote / name / "shot").chmod(0o777)
        os.chown(self.remote / name, USER, group)
        (self.remote / name).chmod(0o770)
        return self.local / name / "shot"

    def make_uniform_tree(self):
        """Like make_private_tree("show"), but all three directories have the permissions of `show`."""
        shot = self.make_private_tree("show")
        (self.remote / "show/shot/frame").chmod(0o666)
        for path in ("show/shot", "show/shot/cache"):
            os.chown(self.remote / path, USER, GROUP)
            (self.remote / path).chmod(0o770)
        return shot

    def wait_until_owner_finds_cached(self, path):
        """`path` has one private directory that does not continue its parent."""
        self.wait_until_cached(path, USER, GROUP, check_count=1)

    def open_as_owner(self, path):
        with act_as(USER, GROUP):
            return self.open_local(path)

    def check_calls_are_refused(self, caller, calls, path, directory=None):
        for name, call in calls.items():
            with self.subTest(name, caller=caller):
                with act_as(USER, GROUP):
                    for _ in range(5):
                        os.readlink(self.local / "show/shot/latest")
                self.wait_until_owner_finds_cached("show/shot/cache")
                self.assertEqual(get_caller_errors(caller, call, path, directory), {"EACCES"})


class PrivateWalkTest(SquashedMountTest):
    """The caller's path leads through the private directory."""

    def check_walks_are_refused(self, caller):
        shot = self.make_private_tree("show")
        (self.remote / "show/shot/latest").symlink_to("frame")
        for path in ("show/shot", "show/shot/latest"):
            os.lchown(self.remote / path, CALLERS[caller][0], GROUP)
        self.check_calls_are_refused(caller, PRIVATE_CALLS | ENTERING_CALLS, shot)

    def test_root_cannot_use_a_directory_below_a_private_one(self):
        self.check_walks_are_refused("root")

    def test_search_capability_gives_no_right_below_a_private_directory(self):
        self.check_walks_are_refused("CAP_DAC_READ_SEARCH")

    def test_override_capability_gives_no_right_below_a_private_directory(self):
        self.check_walks_are_refused("CAP_DAC_OVERRIDE")

    def test_no_caller_enters_a_tree_with_uniform_permissions(self):
        shot = self.make_uniform_tree()
        (self.remote / "show/shot/latest").symlink_to("frame")
        for caller in CALLERS:
            self.check_calls_are_refused(caller, ENTERING_CALLS, shot)

    def test_no_caller_enters_a_directory_whose_parent_has_become_public(self):
        shot = self.make_uniform_tree()
        self.wait_until_owner_finds_cached("show/shot/cache")
        (self.remote / "show").chmod(0o775)
        for caller in CALLERS:
            self.assertEqual(get_caller_errors(caller, os.stat, shot / "cache"), {"EACCES"})

    @unittest.skipUnless(CACHES_ATTRIBUTES, "is_cached does not count the getattrs for a link's target")
    def test_link_below_a_private_directory_is_refused_before_and_after_its_timeout(self):
        shot = self.make_private_tree("show")
        self.make_directories("public")
        (self.remote / "public").chmod(0o777)
        (self.remote / "show/shot/current").symlink_to("cache")
        os.lchown(self.remote / "show/shot/current", NOBODY, GROUP)
        for name, call in {
                "listdir": os.listdir,
                "create": lambda link: open_and_close(link / "new", os.O_CREAT | os.O_WRONLY),
                "link": lambda link: os.link(link, self.local / "public/copy", follow_symlinks=False),
                "rename": lambda link: os.rename(link, self.local / "public/moved")}.items():
            with self.subTest(name):
                self.wait_until_owner_finds_cached("show/shot/current")
                self.assertEqual(get_error_name(call, shot / "current"), "EACCES")
        # A create ends the timeouts of the symbolic links in its directory.
        (self.remote / "show/shot/plate").touch()
        self.assertEqual(get_error_name(os.rename, shot / "current", self.local / "public/moved"), "EACCES")

    def test_names_stay_uncached_until_a_thread_that_was_not_refused_exits(self):
        # Each stat sends a getattr, and the listing at least a read of the ACL. A directory with rights for its
        # group can have an attribute timeout, which only AT_STATX_FORCE_SYNC bypasses.
        statements = {
            (0o700, "stat"): "os.stat(path)",
            (0o770, "listdir"): "with contextlib.suppress(PermissionError): os.listdir(path)",
            (0o770, "stat"): f"assert ctypes.CDLL(None).statx({AT_FDCWD}, path.encode(), {AT_STATX_FORCE_SYNC}, "
                             f"{STATX_BASIC_STATS}, ctypes.create_string_buffer(256)) == 0"}
        for (mode, call), statement in statements.items():
            top = f"{call}{mode:o}"
            self.make_private_tree(top)
            (self.remote / top).chmod(mode)
            self.wait_until_owner_finds_cached(f"{top}/shot/cache")
            program = f"import contextlib, ctypes, os, sys\npath = sys.argv[1]\n{statement}\nprint(flush=True); input()"
            with subprocess.Popen([sys.executable, "-c", program, self.local / top], stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE) as process:
                process.stdout.readline()
                results = {self.is_cached(f"{top}/shot/cache", USER, GROUP, check_count=1) for _ in iterate_until_leased()}
                process.communicate(b"\n")
            if CACHES_ATTRIBUTES:
                self.assertEqual(results, {False}, top)
            self.wait_until_owner_finds_cached(f"{top}/shot/cache")

    def test_capability_holder_keeps_the_rights_of_its_group(self):
        shot = self.make_private_tree("show", group=GROUP + 10)
        self.wait_until_owner_finds_cached("show/shot/cache")
        with act_with_capability(CAP_DAC_READ_SEARCH):
            open_and_close(shot / "frame")
            os.mkdir(shot / "take")

    def test_container_gets_no_file_below_a_private_directory_with_mapped_ids(self):
        self.make_private_tree("show")
        with start_container(self.open_local("."), [USER, GROUP]) as run_command:
            for _ in range(5):
                self.wait_until_owner_finds_cached("show/shot/cache")
                self.assertNotEqual(run_command("cat show/shot/frame"), 0)

    def test_root_is_refused_after_a_cached_directory_has_become_private(self):
        self.make_private_tree("private")
        changes = {
            "moved": lambda show: show.rename(self.remote / "private/moved") and "private/moved",
            "changed": lambda show: show.chmod(0o770),
            "denied": lambda show: subprocess.check_call(["setfacl", "-m", f"u:{NOBODY}:-", show])}
        for name, change in changes.items():
            with self.subTest(name):
                self.make_private_tree(name)
                (self.remote / name).chmod(0o775)
                self.wait_until_cached(f"{name}/shot/cache", USER, GROUP)
                open_and_close(self.local / name / "shot/frame")
                shot = self.local / (change(self.remote / name) or name) / "shot"
                for _ in iterate_until_leased():
                    self.assertEqual(get_error_name(open_and_close, shot / "frame"), "EACCES")
                    with act_as(USER, GROUP):
                        os.stat(shot / "cache")

    def test_refusal_of_root_keeps_the_path_of_a_referenced_file(self):
        frame = self.make_private_tree("show") / "frame"
        with act_as(USER, GROUP):
            descriptor = self.open_local("show/shot/frame")
        self.wait_until_owner_finds_cached("show/shot/cache")
        self.assertEqual(get_error_name(os.stat, frame), "EACCES")
        self.assertEqual(os.readlink(f"/proc/self/fd/{descriptor}"), str(frame))

    def test_root_is_refused_at_a_possible_mount_point_in_a_private_directory(self):
        shot = self.make_private_tree("show")
        with act_as(USER, GROUP):
            self.open_local("show/shot")
        # A directory that has lost an ACL is not filled, so a walk looks it up.
        for arguments in (["-m", f"u:{USER + 10}:r"], ["-b"]):
            subprocess.run(["setfacl", *arguments, self.remote / "show/shot"], check=True)
            with act_as(USER, GROUP):
                os.stat(shot)
        self.wait_until_owner_finds_cached("show/.")
        for _ in iterate_until_leased():
            with act_as(USER, GROUP):
                os.stat(shot)
            self.assertEqual(get_error_name(open_and_close, shot / "frame"), "EACCES")

    def test_root_can_follow_a_link_between_two_private_directories_that_admit_it(self):
        for index, (target, path) in enumerate([("shot", "link/frame"), ("shot/frame", "link")]):
            names = [f"source{index}", f"target{index}"]
            for name in names:
                self.make_private_tree(name, group=NOBODY)
            (self.remote / names[0] / "shot/link").symlink_to(f"../../{names[1]}/{target}")
            wait_until(lambda: all(self.is_cached(f"{name}/shot/cache", USER, GROUP, check_count=1) for name in names))
            with self.subTest(path):
                open_and_close(self.local / names[0] / "shot" / path)

    def test_root_cannot_enter_a_private_directory(self):
        self.make_private_tree("show")
        for _ in range(5):
            self.wait_until_owner_finds_cached("show/shot/cache")
            self.assertEqual(get_error_name(self.open_local, "show/shot"), "EACCES")

    def test_group_0_gives_no_right(self):
        shot = self.make_private_tree("show", group=0)
        for _ in iterate_until_leased():
            with act_as(USER, GROUP):
                os.stat(shot)
            with act_as(USER + 10, 0):
                self.assertEqual(get_error_name(open_and_close, shot / "frame"), "EACCES")


class RingWorkerTest(SquashedMountTest):
    def test_worker_that_started_without_the_capability_is_refused(self):
        shot = self.make_private_tree("show")
        for _ in range(3):
            self.wait_until_owner_finds_cached("show/shot/cache")
            self.assertEqual(start_call(self.stat_with_late_capability, shot / "cache").result(TIMEOUT_SECONDS),
                             "EACCES")

    @staticmethod
    def stat_with_late_capability(path):
        with open_ring() as stat_path, act_as(USER + 10, GROUP + 10):
            assert stat_path(pathlib.Path("/")) is None
            make_capability_effective(CAP_DAC_READ_SEARCH)
            return stat_path(path)


class InheritedDirectoryTest(SquashedMountTest):
    """The caller starts at a directory that a permitted user has reached."""

    def check_uniform_tree_gives_no_right(self, caller):
        self.make_uniform_tree()
        (self.remote / "show/shot/latest").symlink_to("frame")
        shot = self.open_as_owner("show/shot")
        # Like stat, these two do not depend on the rights in the directory itself.
        calls = {name: call for name, call in PRIVATE_CALLS.items() if name not in ("chmod", "listxattr")}
        self.check_calls_are_refused(caller, calls, pathlib.Path("."), shot)
        self.assertLessEqual(get_caller_errors(caller, PRIVATE_CALLS["chmod"], ".", shot), {"EACCES", "EPERM"})

    def test_root_opens_lists_and_changes_nothing_in_a_uniform_tree(self):
        self.check_uniform_tree_gives_no_right("root")

    def test_search_capability_gives_no_right_in_a_uniform_tree(self):
        self.check_uniform_tree_gives_no_right("CAP_DAC_READ_SEARCH")

    def test_override_capability_gives_no_right_in_a_uniform_tree(self):
        self.check_uniform_tree_gives_no_right("CAP_DAC_OVERRIDE")

    def test_inherited_directory_leads_to_no_cached_subdirectory(self):
        self.make_uniform_tree()
        shot = self.open_as_owner("show/shot")
        # A timeout can end before the call.
        for _ in range(100):
            self.wait_until_owner_finds_cached("show/shot/cache")
            self.assertEqual(get_caller_errors("root", os.stat, "cache", shot), {"EACCES"})

    # See README.md.
    if MODE == "full":
        unittest.expectedFailure(test_inherited_directory_leads_to_no_cached_subdirectory)

    def test_no_caller_reaches_a_directory_with_more_rights_in_a_uniform_tree(self):
        self.make_uniform_tree()
        self.make_directories("show/shot/public")
        (self.remote / "show/shot/public/frame").touch()
        shot = self.open_as_owner("show/shot")
        for _ in iterate_until_leased():
            with act_as(USER, GROUP):
                os.stat(self.local / "show/shot/public")
        for caller in CALLERS:
            self.wait_until_owner_finds_cached("show/shot/cache")
            with act_as(USER, GROUP):
                for _ in range(5):
                    os.stat(self.local / "show/shot/public")
            self.assertEqual(get_caller_errors(caller, open_and_close, "public/frame", shot), {"EACCES"})

    def test_refusal_at_an_expired_name_has_the_right_error(self):
        self.make_uniform_tree()
        shot = self.open_as_owner("show/shot")
        for index, call in enumerate([os.rmdir, lambda path: os.rename(path, "new"), PRIVATE_CALLS["setxattr"], os.listdir]):
            self.wait_until_owner_finds_cached("show/shot/cache")
            # This ends the timeout of that name, and not the attribute timeout of its parent.
            (self.remote / "show/shot/cache").chmod(0o770 if index % 2 else 0o2770)
            self.assertEqual(get_caller_errors("root", call, "cache", shot), {"EACCES"})

    def test_call_that_the_cache_can_answer_gives_no_other_error_at_an_expired_name(self):
        self.make_uniform_tree()
        shot = self.open_as_owner("show/shot")
        for index, (call, cached_error) in enumerate([(os.stat, None), (os.mkdir, "EEXIST"), (PRIVATE_CALLS["chmod"], "EPERM")]):
            self.wait_until_owner_finds_cached("show/shot/cache")
            (self.remote / "show/shot/cache").chmod(0o770 if index % 2 else 0o2770)
            self.assertLessEqual(get_caller_errors("root", call, "cache", shot), {"EACCES", cached_error})

    def test_refusal_at_an_expired_name_of_the_first_private_directory_has_the_right_error(self):
        self.make_private_tree("show")
        show = self.open_as_owner("show")
        self.wait_until_owner_finds_cached("show/shot/cache")
        os.chown(self.remote / "show/shot", NOBODY, GROUP)
        for call in (os.rmdir, lambda path: os.rename(path, "new"), PRIVATE_CALLS["chmod"], os.stat, os.mkdir):
            self.assertEqual(get_caller_errors("root", call, "shot", show), {"EACCES"})

    def test_each_caller_keeps_its_rights_in_a_public_directory_below_a_private_one(self):
        self.make_private_tree("show")
        shot = self.open_as_owner("show/shot")
        for caller in CALLERS:
            for call, path, expected in [(open_and_close, "frame", None), (os.listdir, "cache", None),
                                         (lambda path: os.mkdir(path) or os.rmdir(path), "take", None),
                                         (os.listdir, "../shot", "EACCES"), (os.listdir, self.local / "show/shot", "EACCES")]:
                with self.subTest(caller, path=path):
                    self.wait_until_owner_finds_cached("show/shot/cache")
                    self.assertEqual(get_caller_errors(caller, call, path, shot), {expected})

    def test_root_keeps_the_working_directory_that_it_inherits_from_a_user(self):
        shot = self.make_private_tree("show")
        self.make_directories("show/other", "show/shot/private/inner")
        os.chown(self.remote / "show/shot/private", USER, GROUP)
        (self.remote / "show/shot/private").chmod(0o700)
        # Like sudo, a child of the user's process becomes root.
        invoker = ("import os, subprocess, sys; os.setgroups([]); os.setresuid({0}, {0}, 0); os.chdir(sys.argv[1]); "
                   "sys.exit(subprocess.call(sys.argv[2], shell=True, preexec_fn=lambda: os.setresuid(0, 0, 0)))").format(USER)
        for directory, command, is_permitted in [
                (shot, "cat frame && ls cache && mkdir take && touch take/frame", True),
                (shot, "ls private/inner", False), (shot, "ls ../other", False), (shot.parent, "ls shot", False),
                (self.local, "ls show/shot", False)]:
            with self.subTest(command):
                wait_until(lambda: all(self.is_cached(f"show/{path}", USER, GROUP, check_count)
                                       for path, check_count in [("other", 1), ("shot/private/inner", 2)]))
                result = subprocess.run([sys.executable, "-c", invoker, directory, command], capture_output=True, text=True)
                self.assertEqual((result.returncode == 0, "Permission denied" in result.stderr), (is_permitted, not is_permitted))

    def test_root_keeps_a_directory_that_has_just_moved_into_a_private_one(self):
        self.make_private_tree("private")
        self.make_directories("shot")
        shot = self.open_local("shot")
        self.wait_until_cached("shot")
        (self.remote / "shot").rename(self.remote / "private/moved")
        with act_as(USER, GROUP):
            os.stat(self.local / "private/moved")
        self.assertEqual(get_error_name(open_and_close, "absent", os.O_RDONLY, shot), "ENOENT")

    def test_container_keeps_a_directory_below_a_private_one_with_an_unmapped_id(self):
        self.make_private_tree("show")
        with act_as(USER, GROUP):
            shot = self.open_local("show/shot")
        for index, host_ids in enumerate([[], [USER], [GROUP]]):
            with self.subTest(host_ids), start_container(shot, host_ids) as run_command:
                self.wait_until_owner_finds_cached("show/shot/cache")
                self.assertEqual(run_command(f"cat frame && mkdir take{index} && ls"), 0)
                self.assertNotEqual(run_command(f"cat {self.local}/show/shot/frame"), 0)

    def test_ordinary_user_keeps_a_descriptor_below_a_private_directory(self):
        self.make_private_tree("show")
        with act_as(USER, GROUP):
            shot = self.open_local("show/shot")
        self.wait_until_owner_finds_cached("show/shot/cache")
        with act_as(USER + 10, GROUP + 10):
            for index in range(3):
                os.fstat(shot)
                open_and_close("frame", os.O_RDONLY, shot)
                os.stat("frame", dir_fd=shot)
                os.mkdir(f"take{index}", dir_fd=shot)
                os.utime(".", dir_fd=shot)

    def test_root_keeps_an_open_file_below_a_private_directory(self):
        self.make_private_tree("show")
        with act_as(USER, GROUP):
            log = self.open_local("show/shot/log", os.O_CREAT | os.O_RDWR)
        self.wait_until_owner_finds_cached("show/shot/cache")
        os.write(log, b"done")
        os.fsync(log)
        self.assertEqual((os.fstat(log).st_size, os.pread(log, 4, 0)), (4, b"done"))
