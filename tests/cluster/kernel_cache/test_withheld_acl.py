"""In the default mode, a read of the ACL is the only request of a cached private directory, and checks its caller."""
import os
import pathlib
import subprocess

import test_privileged_callers
from cached_mount import act_as, get_error_name, iterate_until_leased, open_and_close, wait_until
from test_privileged_callers import CALLERS, ENTERING_CALLS, GROUP, USER, get_caller_errors

ACL_NAME = "system.posix_acl_access"
MEMBER = USER + 1


class WithheldAclTest(test_privileged_callers.SquashedMountTest):
    def wait_until_member_finds_cached(self):
        """Each of the two private directories that the path searches may send one request."""
        self.wait_until_cached("show/shot/cache", MEMBER, GROUP, check_count=2)

    def test_mode_decides_for_an_ordinary_user(self):
        shot = self.make_uniform_tree()
        (self.remote / "show/shot").chmod(0o750)
        self.wait_until_member_finds_cached()
        with act_as(MEMBER, GROUP):
            self.assertEqual([os.access(shot, mask) for mask in (os.R_OK, os.X_OK, os.W_OK)], [True, True, False])
        self.wait_until_member_finds_cached()
        with act_as(MEMBER, GROUP + 1):
            self.assertEqual(get_error_name(os.stat, shot), "EACCES")

    def test_no_call_reaches_a_subdirectory_of_an_inherited_directory(self):
        self.make_uniform_tree()
        shot = self.open_as_owner("show/shot")
        for caller in CALLERS:
            for name, call in (ENTERING_CALLS | {"listxattr": os.listxattr}).items():
                for path in ("cache", ".."):
                    with self.subTest(name, caller=caller, path=path):
                        self.wait_until_member_finds_cached()
                        self.assertEqual(get_caller_errors(caller, call, pathlib.Path(path), shot), {"EACCES"})

    def test_read_of_the_acl_is_answered_and_not_cached(self):
        path = self.make_uniform_tree()
        with act_as(USER, GROUP):
            shot = self.open_local("show/shot", os.O_RDONLY)
        for caller in CALLERS:
            for target in (path, shot):
                self.wait_until_member_finds_cached()
                with act_as(MEMBER, GROUP):
                    self.assertEqual(get_error_name(os.getxattr, target, ACL_NAME), "ENODATA")
                self.assertEqual(get_caller_errors(caller, os.stat, "cache", shot), {"EACCES"})

    def test_fchdir_is_not_failed_for_a_retry(self):
        self.make_uniform_tree()
        shot = self.open_as_owner("show/shot")
        for caller in CALLERS:
            self.wait_until_member_finds_cached()
            self.assertLessEqual(get_caller_errors(caller, os.fchdir, shot), {None, "EACCES"})

    def test_new_acl_applies_at_once(self):
        shot = self.make_uniform_tree()
        self.wait_until_member_finds_cached()
        subprocess.run(["setfacl", "-m", f"u:{MEMBER}:-", self.remote / "show/shot"], check=True)
        for _ in iterate_until_leased():
            with act_as(USER, GROUP):
                os.stat(shot / "cache")
            with act_as(MEMBER, GROUP):
                self.assertEqual(get_error_name(open_and_close, shot / "cache", os.O_PATH), "EACCES")

    def test_squashed_root_does_not_pass_its_own_directory(self):
        self.make_uniform_tree()
        os.chown(self.remote / "show/shot", 0, GROUP)
        shot = self.open_as_owner("show/shot")
        for _ in iterate_until_leased():
            wait_until(lambda: self.is_cached("show/shot/cache", MEMBER, GROUP, check_count=3))
            self.assertEqual(get_caller_errors("root", os.stat, "cache", shot), {"EACCES"})
