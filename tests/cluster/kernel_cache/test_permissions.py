"""The cache follows each change of a mode, an owner or an ACL."""
import os
import pathlib
import subprocess
import unittest

from cached_mount import (MODE, TIMEOUT_SECONDS, CachedMountTest, act_as, get_error_name, iterate_until_leased,
                          open_and_close, start_call, wait_briefly, wait_until)

USER = 4001
GROUP = 4002
GETATTR_REPLY_SIZE = 120
ACL_NAME = "system.posix_acl_access"


def run_with_search_capability(*command):
    """Returns True if `command` succeeds for a user without any other right."""
    return subprocess.run(["setpriv", f"--reuid={USER + 10}", f"--regid={GROUP + 10}", "--clear-groups", "--inh-caps=+dac_read_search",
                           "--ambient-caps=+dac_read_search", *command], stdout=subprocess.DEVNULL).returncode == 0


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
            self.wait_until_cached("show/shot", USER, GROUP, check_count=2)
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
        self.wait_until_cached("show/shot", USER, GROUP, check_count=1)
        self.assertFalse(run_with_search_capability("stat", shot))
        self.assertEqual(os.readlink(f"/proc/self/fd/{descriptor}"), str(shot))
        self.assertIn(f" {shot}/scratch ", pathlib.Path("/proc/self/mounts").read_text())

    def test_root_that_is_not_squashed_passes_a_private_directory(self):
        os.chown(self.remote / "show", USER, GROUP)
        (self.remote / "show").chmod(0o700)
        self.wait_until_cached("show/shot", USER, GROUP, check_count=1)
        open_and_close(self.local / "show/shot/frame", os.O_CREAT | os.O_WRONLY)
        self.assertEqual(os.listdir(self.local / "show/shot"), ["frame"])

    def test_new_owner_of_a_cached_name_can_change_its_mode(self):
        self.wait_until_only_the_name_is_cached("show/shot")
        os.chown(self.remote / "show/shot", USER, GROUP)
        with act_as(USER, GROUP):
            os.chmod(self.local / "show/shot", 0o700)

    @unittest.skipUnless(MODE == "full", "only attribute timeouts keep ACLs in the kernel")
    def test_walk_through_equal_acls_needs_only_the_check_of_the_first(self):
        subprocess.run(["setfacl", "-R", "-m", f"u:{USER}:rx,o::-", self.remote], check=True)
        self.wait_until_cached("show/shot", USER, GROUP, check_count=2)
