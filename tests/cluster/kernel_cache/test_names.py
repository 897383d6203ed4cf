"""No call finds a name that a finished change has removed, whatever delays the daemon or its fills."""
import ctypes
import os
import subprocess
import time

from cached_mount import (CACHES_ATTRIBUTES, TIMEOUT_SECONDS, CachedMountTest, get_error_name, iterate_until_leased, open_and_close,
                          start_call, wait_briefly, wait_until)

libc = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
RENAME_EXCHANGE = 2
ENTRY_REPLY_SIZE = 144


class NameTest(CachedMountTest):
    def setUp(self):
        super().setUp()
        self.make_shot(".")
        self.parent = self.open_local("wip")

    def make_shot(self, root):
        self.make_directories(f"{root}/wip/shot/cache", f"{root}/final")
        (self.remote / root / "wip/shot/frame").touch()
        (self.remote / root / "wip/shot/latest").symlink_to("cache")

    def list_successful_calls(self):
        """Each call starts in its own thread, so none waits for an invalidation on behalf of another."""
        shot = self.local / "wip/shot"
        calls = {
            "relative stat": lambda: os.stat("shot", dir_fd=self.parent),
            "relative O_PATH": lambda: open_and_close("shot/cache", os.O_PATH, self.parent),
            "stat": lambda: os.stat(shot / "cache"),
            "O_PATH": lambda: open_and_close(shot, os.O_PATH),
            "readlink": lambda: os.readlink(shot / "latest"),
            "open": lambda: open_and_close(shot / "frame"),
            "listdir": lambda: os.listdir(shot),
            "create": lambda: open_and_close(shot / "new", os.O_CREAT | os.O_WRONLY)}
        futures = {name: start_call(get_error_name, call) for name, call in calls.items()}
        errors = {name: future.result(TIMEOUT_SECONDS) for name, future in futures.items()}
        return {name: error for name, error in errors.items() if error != "ENOENT"}

    def move_shot(self, destination="final/shot"):
        os.rename(self.remote / "wip/shot", self.remote / destination)

    def test_move_of_a_path_that_only_refills_have_cached(self):
        def search_slowly():
            # Two uses within 250 ms would cause a fill too.
            time.sleep(0.3)
            reply_count = self.count_replies(lambda: os.stat(self.local / "wip/shot/frame"))
            return reply_count <= (2 if CACHES_ATTRIBUTES else 6)
        wait_until(search_slowly)
        self.move_shot()
        self.assertEqual(self.list_successful_calls(), {})

    def test_rename_of_a_directory_that_became_a_mount_point_while_it_was_cached(self):
        self.make_directories("wip/local scratch")
        self.wait_until_cached("wip/local scratch")
        scratch = self.local / "wip/local scratch"
        self.assertEqual(libc.mount(b"tmpfs", bytes(scratch), b"tmpfs", 0, None), 0)
        for path in (scratch, self.local / "wip/renamed"):
            self.addCleanup(libc.umount, bytes(path))
        os.rename(self.remote / "wip/local scratch", self.remote / "wip/renamed")
        self.assertEqual(get_error_name(os.listdir, scratch), "ENOENT")

    def test_remote_move(self):
        self.wait_until_cached("wip/shot/latest/../cache" if CACHES_ATTRIBUTES else "wip/shot/cache")
        self.move_shot()
        self.assertEqual(self.list_successful_calls(), {})

    def test_move_while_the_daemon_is_suspended(self):
        self.wait_until_cached("wip/shot/cache")
        self.suspend_daemon()
        self.move_shot()
        self.assertEqual(self.call_while_suspended(self.list_successful_calls), {})

    def test_move_while_the_daemon_is_cut_off(self):
        self.wait_until_cached("wip/shot/cache")
        with self.repeat_in_background(lambda: os.path.exists(self.local / "wip/shot/cache")):
            with self.cut_off_daemon():
                self.move_shot()
                calls = start_call(self.list_successful_calls)
                wait_briefly(calls)
        self.assertEqual(calls.result(), {})

    def test_move_during_a_fill(self):
        self.delay_fill("wip/shot")
        move = start_call(self.move_shot, "wip/renamed")
        wait_briefly(move)
        self.apply_fill_while_suspended()
        move.result(TIMEOUT_SECONDS)
        self.assertEqual(self.call_while_suspended(self.list_successful_calls), {})

    def test_fill_is_applied_after_its_lease_and_a_move(self):
        self.delay_fill("wip/shot")
        # These requests keep the lease renewed, and make the parent due for a fill.
        with self.repeat_in_background(lambda: os.fstat(self.parent)):
            self.move_shot("wip/renamed")
            self.apply_fill_while_suspended()
            self.assertEqual(self.call_while_suspended(self.list_successful_calls), {})

    def test_late_fill_is_followed_by_a_suspension_and_a_move(self):
        self.delay_fill("wip/shot")
        self.suspend_daemon()
        self.move_shot("wip/renamed")
        self.apply_fill_while_suspended()
        self.assertEqual(self.call_while_suspended(self.list_successful_calls), {})

    def test_local_rename_is_followed_by_a_remote_one(self):
        self.make_directories("wip/take")
        self.wait_until_cached("wip/take")
        os.rename(self.remote / "wip/shot", self.remote / "final/first")
        os.rename(self.local / "wip/take", self.local / "wip/shot")
        self.move_shot()
        self.assertEqual(self.list_successful_calls(), {})

    def test_local_exchange_is_followed_by_a_remote_move(self):
        self.make_directories("wip/take")
        for path in ("wip/take", "wip/shot/cache"):
            self.wait_until_cached(path)
        self.assertEqual(libc.renameat2(AT_FDCWD, bytes(self.local / "wip/take"), AT_FDCWD,
                                        bytes(self.local / "wip/shot"), RENAME_EXCHANGE), 0)
        self.move_shot()
        self.assertEqual(self.list_successful_calls(), {})

    def test_move_while_a_caller_holds_the_lock_of_the_parent(self):
        shot = self.open_local("wip/shot")
        self.wait_until_cached("wip/shot/cache")
        (self.control / f"delay-{ENTRY_REPLY_SIZE}").touch()
        creation = start_call(os.mkdir, self.local / "wip/take")
        wait_until((self.control / "delayed").exists)
        self.move_shot()
        with self.repeat_in_background(lambda: get_error_name(os.stat, self.local / "final/shot")):
            with self.repeat_in_background(lambda: os.fstat(shot)):
                for _ in iterate_until_leased():
                    self.assertFalse(creation.done())
                parent = start_call(lambda: os.stat("..", dir_fd=shot))
                wait_briefly(parent)
                self.release_reply()
        creation.result(TIMEOUT_SECONDS)
        self.assertEqual(parent.result().st_ino, os.stat(self.remote / "final").st_ino)

    def test_parent_of_a_cached_directory_follows_a_move(self):
        shot = self.open_local("wip/shot")
        self.wait_until_cached("wip/shot")
        self.move_shot()
        self.assertEqual(os.stat("..", dir_fd=shot).st_ino, os.stat(self.remote / "final").st_ino)

    def test_new_name_is_not_cached_before_a_lookup_of_the_old_one_is_applied(self):
        (self.control / f"delay-entry-{os.stat(self.remote / 'wip/shot').st_ino}").touch()
        lookup = start_call(open_and_close, "shot", os.O_PATH, self.parent)
        wait_until((self.control / "delayed").exists)
        self.move_shot("wip/renamed")
        for _ in iterate_until_leased():
            self.assertFalse(self.is_cached_after_all_replies("wip/renamed"))
        self.release_reply()
        lookup.result(TIMEOUT_SECONDS)
        self.assertEqual(self.list_successful_calls(), {})
        self.wait_until_cached("wip/renamed")

    def test_replaced_symbolic_link(self):
        self.make_directories("wip/shot/second")
        self.delay_fill("wip/shot/latest")
        self.release_reply()
        (self.remote / "wip/shot/next").symlink_to("second")
        os.rename(self.remote / "wip/shot/next", self.remote / "wip/shot/latest")
        self.assertEqual(os.readlink(self.local / "wip/shot/latest"), "second")

    def test_repeated_moves_beside_walks(self):
        roots = [(self.local / str(index), self.remote / str(index)) for index in range(8)]
        for _, remote in roots:
            self.make_shot(remote.name)
        with self.repeat_in_background(lambda: get_error_name(os.stat, self.local / "wip/shot/cache"), 3):
            for index, (self.local, self.remote) in enumerate(roots):
                self.parent = self.open_local("wip")
                self.wait_until_cached("wip/shot/cache")
                destination = ("wip/renamed", "final/shot")[index % 2]
                mover = (self.remote, self.local)[index // 2 % 2]
                os.rename(mover / "wip/shot", mover / destination)
                self.assertEqual(self.list_successful_calls(), {})


class UnmountTest(CachedMountTest):
    def test_unmount_ends_a_daemon_that_has_filled_the_cache(self):
        self.wait_until_cached(".")
        subprocess.run(["umount", self.mount_point], check=True)
        self.assertEqual(self.daemon.wait(TIMEOUT_SECONDS), 0)


class EndedMountTest(CachedMountTest):
    """The kernel keeps its cache while a descriptor is open."""

    def setUp(self):
        super().setUp()
        self.make_directories("shot")
        self.parent = self.open_local(".")
        self.wait_until_cached("shot")

    def expect_no_stale_name(self):
        os.rename(self.remote / "shot", self.remote / "final")
        self.assertIsNotNone(get_error_name(open_and_close, "shot", os.O_PATH, self.parent))


class DetachedMountTest(EndedMountTest):
    def test_move_waits_for_a_timeout_that_the_daemon_cannot_end(self):
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)
        self.expect_no_stale_name()


class TerminationTest(EndedMountTest):
    def test_move_after_the_termination_of_a_detached_mount(self):
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)
        self.daemon.terminate()
        self.expect_no_stale_name()


class AbortTest(EndedMountTest):
    def test_move_after_a_forced_unmount(self):
        subprocess.run(["umount", "--force", "--lazy", self.mount_point], check=True)
        self.expect_no_stale_name()
