"""Checks calls whose path walks the kernel has answered from its cache.

Usage: cached_walks.py DAEMON_PID [CASE...], in a directory with the mounts `a` and `b` of one
cluster. DAEMON_PID serves `a`. Each case gets an empty directory under both mounts.
"""
import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DAEMON_PID = int(sys.argv[1])
TIMEOUT_SECONDS = 60


def run_in_thread(function):
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function).result()


def read_reply_count():
    """The daemon makes one write per reply."""
    fields = Path(f"/proc/{DAEMON_PID}/io").read_text().split()
    return int(fields[fields.index("syscw:") + 1])


def wait_until_cached(*paths):
    """Uses another thread, so the daemon sees no request of the calling one."""
    def look_up_paths():
        symlinks = [path for path in paths if path.is_symlink()]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            first_count = read_reply_count()
            for path in paths * 3:
                os.close(os.open(path, os.O_PATH | os.O_NOFOLLOW))
                if path not in symlinks:
                    os.stat(path)
            if read_reply_count() == first_count:
                return
        raise TimeoutError(f"the kernel does not cache {paths}")
    run_in_thread(look_up_paths)


def get_error_number(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except OSError as error:
        return error.errno
    return 0


def stop_daemon():
    os.kill(DAEMON_PID, signal.SIGSTOP)
    # The main thread passes the signal to the others, and wakes them.
    while "State:\tT" not in Path(f"/proc/{DAEMON_PID}/status").read_text():
        time.sleep(0.001)


def interleave_calls(local_call, remote_call):
    """Runs `remote_call` before the first request of `local_call`, and returns its errno."""
    with ThreadPoolExecutor(1) as executor:
        try:
            stop_daemon()
            result = executor.submit(get_error_number, local_call)
            remote_call()
        finally:
            os.kill(DAEMON_PID, signal.SIGCONT)
        return result.result()


def check_polled_name_appears(local, remote):
    wait_until_cached(local)
    assert get_error_number(os.stat, local / "frame") == errno.ENOENT
    (remote / "frame").touch()
    wait_until_cached(local)
    os.stat(local / "frame")


def check_symlink_is_not_taken_for_source(local, remote):
    for name in ["busy", "links", "final"]:
        (remote / name).mkdir()
    (remote / "links/latest").symlink_to("../final")
    wait_until_cached(local / "links", local / "final")
    (remote / "busy/frame").touch()
    os.rename(local / "busy/frame", local / "links/latest/frame")


def check_earlier_destination_is_not_taken_for_source(local, remote):
    (remote / "shot").mkdir()
    for name in ["file", "frame"]:
        (remote / name).touch()
    wait_until_cached(local, local / "shot")
    assert get_error_number(os.rename, local / "shot", local / "file") == errno.ENOTDIR
    os.rename(local / "frame", local / "final")


def check_equal_renames_of_directory_have_one_winner(local, remote):
    (remote / "queued").mkdir()
    race_for_cached_name(local, remote)


def check_equal_renames_of_symlink_have_one_winner(local, remote):
    (remote / "queued").symlink_to("target")
    race_for_cached_name(local, remote)


def race_for_cached_name(local, remote):
    wait_until_cached(local, local / "queued")
    error_number = interleave_calls(lambda: os.rename(local / "queued", local / "claimed"),
                                    lambda: os.rename(remote / "queued", remote / "claimed"))
    assert error_number == errno.ENOENT


def check_rmdir_keeps_moved_directory_usable(local, remote):
    def replace_directory():
        os.rename(remote / "shot", remote / "archived")
        (remote / "shot").mkdir()
    (remote / "shot").mkdir()
    descriptor = os.open(local / "shot", os.O_RDONLY)
    wait_until_cached(local, local / "shot")
    assert interleave_calls(lambda: os.rmdir(local / "shot"), replace_directory) == 0
    os.mkdir("frames", dir_fd=descriptor)
    os.close(descriptor)
    assert os.listdir(remote) == ["archived"] and os.listdir(remote / "archived") == ["frames"]


def check_rename_commits_files_of_cached_source(local, remote):
    (remote / "output").touch()
    wait_until_cached(local)
    os.stat(local / "output")
    os.rename(remote / "output", remote / "former_file")
    (remote / "output").mkdir()
    descriptor = run_in_thread(lambda: os.open(local / "output/frame", os.O_WRONLY | os.O_CREAT))
    wait_until_cached(local, local / "output")
    run_in_thread(lambda: os.write(descriptor, b"pixels"))
    os.rename(local / "output", local / "final")
    assert (remote / "final/frame").read_text() == "pixels"
    os.close(descriptor)


def check_rename_into_former_descendant_succeeds(local, remote):
    (remote / "show/sequence/shot").mkdir(parents=True)
    descriptor = os.open(local / "show/sequence/shot", os.O_RDONLY)
    wait_until_cached(local / "show/sequence/shot")
    os.rename(remote / "show/sequence", remote / "sequence")
    os.rename(local / "show", "show", dst_dir_fd=descriptor)
    os.close(descriptor)


def check_hard_link_keeps_its_node(local, remote):
    (remote / "first").touch()
    os.link(remote / "first", remote / "second")
    descriptor = os.open(local / "first", os.O_PATH)
    wait_until_cached(local)
    os.close(os.open(local / "first", os.O_PATH))
    os.rename(local / "second", local / "third")
    assert os.path.samestat(os.stat(descriptor), os.stat(local / "third"))
    os.close(descriptor)


def check_exclusive_create_on_read_only_mount_finds_file(local, remote):
    (remote / "busy").mkdir()
    view = Path("read-only-view").absolute()
    view.mkdir()
    subprocess.run(["mount", "--bind", "-o", "ro", local / "busy", view], check=True)
    try:
        for name in map(str, range(10)):
            (remote / "busy" / name).touch()
            os.stat(view)
            flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
            assert get_error_number(os.open, view / name, flags) == errno.EEXIST
    finally:
        subprocess.run(["umount", view], check=True)


def check_create_follows_new_symlink_once(local, remote):
    """Remote changes of `latest` overtake the lookups and the creates of the cached walks."""
    (remote / "output").mkdir()
    deadline = time.monotonic() + 2

    def replace_symlink():
        while time.monotonic() < deadline:
            get_error_number(os.unlink, remote / "output/latest")
            get_error_number(os.symlink, "target", remote / "output/latest")
    wait_until_cached(local / "output")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(replace_symlink)
        while time.monotonic() < deadline:
            os.close(os.open(local / "output/latest", os.O_WRONLY | os.O_CREAT))
    for name in ["latest", "target"]:
        (remote / "output" / name).unlink(missing_ok=True)
    (local / "output/latest").write_text("frame")
    assert os.listdir(remote / "output") == ["latest"]


def check_former_parent_is_refused(local, remote):
    """A mount covers the new path of the shot, so the kernel keeps it under its former parent."""
    for path in ["old/shot", "new"]:
        (remote / path).mkdir(parents=True)
    (remote / "result").write_text("approved")
    (remote / "new/sequence").mkdir()
    descriptor = os.open(local / "old/shot", os.O_RDONLY)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", local / "new"], check=True)
    try:
        os.rename(remote / "old/shot", remote / "new/sequence/shot")
        wait_until_cached(local, local / "old")
        flags = os.O_WRONLY | os.O_TRUNC
        assert get_error_number(os.open, "../../result", flags, dir_fd=descriptor) != 0
        assert (remote / "result").read_text() == "approved"
    finally:
        os.close(descriptor)
        subprocess.run(["umount", local / "new"], check=True)


def main():
    cases = sys.argv[2:] or [name for name in globals() if name.startswith("check_")]
    # Each recall of the root would delay its next lease.
    for case in cases:
        Path("b", case).mkdir()
    for case in cases:
        print(case, flush=True)
        globals()[case](Path("a", case).absolute(), Path("b", case).absolute())


main()
