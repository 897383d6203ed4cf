"""Fills that precede the next use. An emulated guest is too slow to make a burst of uses."""
import contextlib
import os
import time

from cached_mount import CachedMountTest, get_error_name, open_and_close, wait_until


class RefillTest(CachedMountTest):
    def test_launch_refills_its_working_set_and_a_move_ends_that(self):
        packages = [f"package{index}" for index in range(32)]
        self.make_directories(*packages, "wip/shot")

        def search_packages():
            for path in packages:
                for _ in range(2):
                    os.stat(self.local / path)

        def launch_after_idleness():
            self.wait_until_cached("wip/shot")
            search_packages()
            # Ends every timeout.
            time.sleep(1.1)
            search_packages()
            time.sleep(0.1)
            return self.is_cached("wip/shot")
        wait_until(launch_after_idleness)
        os.rename(self.remote / "wip/shot", self.remote / "shot")
        self.assertFalse(os.path.exists(self.local / "wip/shot"))

    def test_cached_working_directory_follows_a_move_after_many_other_fills(self):
        # More than the two generations of MoveWatcher.
        packages = [f"packages/{index // 50}/{index}" for index in range(2200)]
        self.make_directories("wip/shot", "final", *packages)
        self.wait_until_cached("wip/shot")
        with contextlib.chdir(self.local / "wip/shot"):
            for start_index in range(0, len(packages), 100):
                pending = packages[start_index:start_index + 100]

                def are_all_cached():
                    pending[:] = [path for path in pending if not self.is_cached(path)]
                    return not pending
                wait_until(are_all_cached)
            os.rename(self.remote / "wip/shot", self.remote / "final/shot")
            wait_until(lambda: os.getcwd() == str(self.local / "final/shot"))

    def test_descriptor_of_a_cached_link_has_attributes_after_its_removal(self):
        (self.remote / "latest").symlink_to(".")
        link = self.local / "latest"
        # Only its first fill must precede the open. A later lookup would record the attributes too.
        wait_until(lambda: self.is_cached("."))
        wait_until(lambda: self.count_replies(lambda: os.readlink(link)) == 0)
        descriptor = self.open_local("latest", os.O_PATH | os.O_NOFOLLOW)
        (self.remote / "latest").unlink()
        # That fails once the servers have reclaimed the inode.
        wait_until(lambda: time.sleep(0.2) or get_error_name(os.listxattr, f"/proc/self/fd/{descriptor}"))
        self.assertEqual(os.fstat(descriptor).st_nlink, 0)

    def test_listing_keeps_the_attributes_cached(self):
        self.make_directories("python")

        def stat_after_listing():
            self.wait_until_cached("python")
            os.listdir(self.local / "python")
            time.sleep(0.05)
            return self.is_cached("python")
        # A periodic refill can follow one of the listings.
        wait_until(lambda: all(stat_after_listing() for _ in range(4)))

    def test_publish_keeps_its_path_cached_and_a_move_ends_that(self):
        self.make_directories("assets", "wip/shot")
        for path in ("assets/texture", "wip/shot/frame.tmp"):
            (self.remote / path).touch()
        os.rename(self.local / "wip/shot/frame.tmp", self.local / "wip/shot/frame")

        def is_output_path_cached():
            # More frequent attempts would select the path for refills by themselves.
            end_time = time.monotonic() + 3
            while time.monotonic() < end_time:
                os.stat(self.local / "assets/texture")
                time.sleep(0.02)
            # The parent's attributes are not leased.
            return self.count_replies(lambda: open_and_close(self.local / "wip/shot", os.O_PATH)) <= 1
        wait_until(is_output_path_cached)
        os.rename(self.remote / "wip/shot", self.remote / "shot")
        self.assertFalse(os.path.exists(self.local / "wip/shot"))
