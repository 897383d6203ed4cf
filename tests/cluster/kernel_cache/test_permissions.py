"""The cache follows each change of a mode, an owner or an ACL, and admits no squashed root."""
import contextlib
import ctypes
import os
import pathlib
import subprocess
import sys
import time
import unittest

from cached_mount import (MODE, TIMEOUT_SECONDS, CachedMountTest, act_as, get_error_name, iterate_until_leased,
                          open_and_close, start_call, wait_briefly, wait_until)

USER = 4001
GROUP = 4002
NOBODY = 65534
GETATTR_REPLY_SIZE = 120
ACL_NAME = "system.posix_acl_access"
LIBC = ctypes.CDLL(None)
CAPABILITY_VERSION = 0x20080522
CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 1, 2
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
    "rename": lambda shot: os.rename(shot / "cache", shot / "new")}


def run_with_search_capability(*command):
    """Returns True if `command` succeeds for a user without any other right."""
    return subprocess.run(["setpriv", f"--reuid={USER + 10}", f"--regid={GROUP + 10}", "--clear-groups", "--inh-caps=+dac_read_search",
                           "--ambient-caps=+dac_read_search", *command], stdout=subprocess.DEVNULL).returncode == 0


@contextlib.contextmanager
def act_with_capability(number):
    """Makes the thread a user without any other right."""
    with act_as(USER + 10, GROUP + 10):
        header, sets = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0), (ctypes.c_uint32 * 6)()
        assert LIBC.capget(header, sets) == 0
        sets[0] = 1 << number
        assert LIBC.capset(header, sets) == 0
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


def expect_failure_with_attribute_timeouts(test):
    """See docs/known-issues.md."""
    return unittest.expectedFailure(test) if MODE == "full" else test


class PermissionTest(CachedMountTest):
    def setUp(self):
        super().setUp()
        self.make_directories("show/shot")

    def change_acl(self, *arguments):
        subprocess.run(["setfacl", *arguments, self.remote / "show"], check=True)

    def get_search_error(self):
        with act_as(USER, GROUP):
            return get_error_name(open_and_close, self.local / "show/shot", os.O_PATH)

    def wait_until_only_the_name_is_cached(self, path):
        """A create recalls the attributes, but not the name."""
        self.wait_until_cached(path)
        (self.remote / path / "frame").touch()

    def test_acl_entry_is_revoked(self):
        (self.remote / "show").chmod(0o750)
        for _ in range(2):
            self.change_acl("-m", f"u:{USER}:rx")
            self.wait_until_cached("show/shot", USER, GROUP)
            self.change_acl("-m", f"u:{USER}:-")
            self.assertEqual(self.get_search_error(), "EACCES")

    def test_acl_is_revoked_while_the_daemon_is_suspended(self):
        self.wait_until_cached("show/shot", USER, GROUP)
        self.suspend_daemon()
        self.change_acl("-m", f"u:{USER}:-")
        self.assertEqual(self.call_while_suspended(self.get_search_error), "EACCES")

    def test_mode_is_revoked_during_a_fill(self):
        self.delay_fill("show")
        change = start_call((self.remote / "show").chmod, 0o700)
        wait_briefly(change)
        self.apply_fill_while_suspended()
        change.result(TIMEOUT_SECONDS)
        self.assertEqual(self.call_while_suspended(self.get_search_error), "EACCES")

    def test_getxattr_of_a_cached_name_returns_the_current_acl(self):
        self.change_acl("-m", f"u:{USER}:rx")
        self.wait_until_only_the_name_is_cached("show")
        os.getxattr(self.local / "show", ACL_NAME)
        self.change_acl("-m", f"u:{USER}:rwx")
        self.assertEqual(os.getxattr(self.local / "show", ACL_NAME), os.getxattr(self.remote / "show", ACL_NAME))

    def test_removed_acl_does_not_reappear(self):
        self.change_acl("-m", f"u:{USER}:rx")
        self.wait_until_cached("show/shot", USER, GROUP)
        self.change_acl("-b")
        for _ in iterate_until_leased():
            self.assertIsNone(self.get_search_error())
            self.assertEqual(get_error_name(os.getxattr, self.local / "show", ACL_NAME), "ENODATA")

    def test_first_removal_of_an_acl_does_not_give_its_mask_to_the_group(self):
        (self.remote / "plate").touch(0o600)
        plate = self.open_local("plate")
        subprocess.run(["setfacl", "-m", f"u:{USER + 10}:r", self.remote / "plate"], check=True)
        os.fstat(plate)
        (self.control / f"delay-{GETATTR_REPLY_SIZE}").touch()
        check = subprocess.Popen(["bash", "-c", "test -r /proc/self/fd/0"], stdin=plate, user=USER, group=0)
        wait_until((self.control / "delayed").exists)
        subprocess.run(["setfacl", "-b", self.remote / "plate"], check=True)
        self.release_reply()
        self.assertEqual(check.wait(TIMEOUT_SECONDS), 1)

    def test_refused_lookup_keeps_the_paths_and_mounts_of_others(self):
        self.make_directories("show/shot/scratch")
        os.chown(self.remote / "show", USER, GROUP)
        (self.remote / "show").chmod(0o700)
        shot = self.local / "show/shot"
        subprocess.run(["mount", "-t", "tmpfs", "scratch", shot / "scratch"], check=True)
        self.addCleanup(subprocess.run, ["umount", shot / "scratch"])
        descriptor = self.open_local("show/shot")
        self.wait_until_cached("show/shot")
        # The servers refuse the lookup once the name is no longer cached.
        wait_until(lambda: time.sleep(1) or not run_with_search_capability("stat", shot))
        self.assertEqual(os.readlink(f"/proc/self/fd/{descriptor}"), str(shot))
        self.assertIn(f" {shot}/scratch ", pathlib.Path("/proc/self/mounts").read_text())

    def test_root_that_is_not_squashed_passes_a_private_directory(self):
        os.chown(self.remote / "show", USER, GROUP)
        (self.remote / "show").chmod(0o700)
        self.wait_until_cached("show/shot", USER, GROUP)
        open_and_close(self.local / "show/shot/frame", os.O_CREAT | os.O_WRONLY)
        self.assertEqual(os.listdir(self.local / "show/shot"), ["frame"])

    def test_new_owner_of_a_cached_name_can_change_its_mode(self):
        self.wait_until_only_the_name_is_cached("show/shot")
        os.chown(self.remote / "show/shot", USER, GROUP)
        with act_as(USER, GROUP):
            os.chmod(self.local / "show/shot", 0o700)

    @unittest.skipUnless(MODE == "full", "only attribute timeouts keep ACLs in the kernel")
    def test_walk_through_directories_with_acls_needs_no_request(self):
        subprocess.run(["setfacl", "-R", "-m", f"u:{USER}:rx,o::-", self.remote], check=True)
        self.wait_until_cached("show/shot", USER, GROUP)


class SquashedRootTest(CachedMountTest):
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

    def check_calls_are_refused(self, user, make_caller):
        """Tries each call by an absolute path, and after entering the directory."""
        shot = self.make_private_tree("show")
        os.chown(self.remote / "show/shot", user, GROUP)
        (self.remote / "show/shot/latest").symlink_to("frame")
        self.addCleanup(os.chdir, os.getcwd())
        for name, call in PRIVATE_CALLS.items():
            for is_relative in (False, True):
                with self.subTest(name, is_relative=is_relative):
                    with act_as(USER, GROUP):
                        os.chdir(shot)
                        for _ in range(5):
                            os.readlink("latest")
                    self.wait_until_cached("show/shot/cache", USER, GROUP)
                    with make_caller():
                        errors = [get_error_name(call, pathlib.Path(".") if is_relative else shot) for _ in range(3)]
                    # If its timeout has just ended, the servers refuse the lookup of `shot`, which is in use.
                    ends_at_shot = not is_relative and name.endswith(("chmod", "utime", "xattr"))
                    self.assertLessEqual(set(errors), {"EACCES", "ENOMEM"} if ends_at_shot else {"EACCES"})

    def test_root_cannot_use_a_directory_below_a_private_one(self):
        self.check_calls_are_refused(NOBODY, contextlib.nullcontext)

    def test_search_capability_gives_no_right_below_a_private_directory(self):
        self.check_calls_are_refused(USER + 10, lambda: act_with_capability(CAP_DAC_READ_SEARCH))

    def test_override_capability_gives_no_right_below_a_private_directory(self):
        self.check_calls_are_refused(USER + 10, lambda: act_with_capability(CAP_DAC_OVERRIDE))

    def test_capability_holder_keeps_the_rights_of_its_group(self):
        shot = self.make_private_tree("show", group=GROUP + 10)
        self.wait_until_cached("show/shot/cache", USER, GROUP)
        with act_with_capability(CAP_DAC_READ_SEARCH):
            open_and_close(shot / "frame")
            os.mkdir(shot / "take")

    @unittest.skipUnless(MODE == "full", "is_cached does not count the getattrs for a link's target")
    def test_cached_link_below_a_private_directory_gives_root_only_its_target(self):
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
                self.wait_until_cached("show/shot/current", USER, GROUP)
                self.assertEqual(get_error_name(call, shot / "current"), "EACCES")

    def test_refusal_at_an_expired_name_has_the_right_error(self):
        self.make_private_tree("show")
        with act_as(USER, GROUP):
            shot = self.open_local("show/shot")
        self.wait_until_cached("show/shot/cache", USER, GROUP)
        os.chown(self.remote / "show/shot/cache", NOBODY, GROUP)
        self.assertEqual([get_error_name(call) for call in (
            lambda: os.rmdir("cache", dir_fd=shot),
            lambda: os.rename("cache", "new", src_dir_fd=shot, dst_dir_fd=shot),
            lambda: os.chmod("cache", 0o700, dir_fd=shot),
            lambda: os.stat("cache", dir_fd=shot),
            lambda: os.mkdir("cache", dir_fd=shot))], ["EACCES"] * 4 + ["EEXIST"])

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
                wait_until(lambda: all(self.is_cached(f"show/{path}", USER, GROUP) for path in ("other", "shot/private/inner")))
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
                self.wait_until_cached("show/shot/cache", USER, GROUP)
                self.assertEqual(run_command(f"cat frame && mkdir take{index} && ls"), 0)
                self.assertNotEqual(run_command(f"cat {self.local}/show/shot/frame"), 0)

    def test_container_gets_no_file_below_a_private_directory_with_mapped_ids(self):
        self.make_private_tree("show")
        with start_container(self.open_local("."), [USER, GROUP]) as run_command:
            for _ in range(5):
                self.wait_until_cached("show/shot/cache", USER, GROUP)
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

    def test_ordinary_user_keeps_a_descriptor_below_a_private_directory(self):
        self.make_private_tree("show")
        with act_as(USER, GROUP):
            shot = self.open_local("show/shot")
        self.wait_until_cached("show/shot/cache", USER, GROUP)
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
        self.wait_until_cached("show/shot/cache", USER, GROUP)
        os.write(log, b"done")
        os.fsync(log)
        self.assertEqual((os.fstat(log).st_size, os.pread(log, 4, 0)), (4, b"done"))

    def test_refusal_of_root_keeps_the_path_of_a_referenced_file(self):
        frame = self.make_private_tree("show") / "frame"
        with act_as(USER, GROUP):
            descriptor = self.open_local("show/shot/frame")
        self.wait_until_cached("show/shot/cache", USER, GROUP)
        self.assertIsNotNone(get_error_name(os.stat, frame))
        self.assertEqual(os.readlink(f"/proc/self/fd/{descriptor}"), str(frame))

    def test_root_is_refused_at_a_possible_mount_point_in_a_private_directory(self):
        shot = self.make_private_tree("show")
        with act_as(USER, GROUP):
            self.open_local("show/shot")
        # A directory that has lost an ACL is not filled, so root looks it up in its cached parent.
        for arguments in (["-m", f"u:{USER + 10}:r"], ["-b"]):
            subprocess.run(["setfacl", *arguments, self.remote / "show/shot"], check=True)
            with act_as(USER, GROUP):
                os.stat(shot)
        self.wait_until_cached("show/.", USER, GROUP)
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
            wait_until(lambda: all(self.is_cached(f"{name}/shot/cache", USER, GROUP) for name in names))
            with self.subTest(path):
                open_and_close(self.local / names[0] / "shot" / path)

    @expect_failure_with_attribute_timeouts
    def test_root_cannot_enter_a_private_directory(self):
        self.make_private_tree("show")
        for _ in range(5):
            self.wait_until_cached("show/shot/cache", USER, GROUP)
            self.assertEqual(get_error_name(self.open_local, "show/shot"), "EACCES")

    def test_group_0_gives_no_right(self):
        shot = self.make_private_tree("show", group=0)
        for _ in iterate_until_leased():
            with act_as(USER, GROUP):
                os.stat(shot)
            with act_as(USER + 10, 0):
                self.assertEqual(get_error_name(open_and_close, shot / "frame"), "EACCES")
