"""Workloads that run `reelfs import`, `du` and `bench`. Each raises at the first wrong answer."""
import collections
import contextlib
import json
import os
import shutil
import stat
import subprocess
import time

from user_workloads import ACL_NAMES, GROUP_ID, USER_IDS, compare_trees, encode_acl, list_tree, read_file, write_file

NAME_SUFFIXES = ("", ".exr", " a b", "\n", "\udcff", "é", "x" * 200)


def change_source(generator, source, change_count):
    directories, files = [source], []
    for path in (f"{source}/{path}" for path in list_tree(source)):
        (directories if stat.S_ISDIR(os.lstat(path).st_mode) else files).append(path)
    for _ in range(change_count):
        path = f"{generator.choice(directories)}/{generator.randrange(1000)}{generator.choice(NAME_SUFFIXES)}"
        old_file = generator.choice(files or [path])
        old_entry = generator.choice((old_file, generator.choice(directories)))
        change = generator.choice("file file file file sparse directory link link symlink fifo owner mode acl attribute rewrite "
                                  "rename separate remove retype".split())
        # A random change may not apply to its entry.
        with contextlib.suppress(OSError):
            if change == "directory" and len(path) < 1500:
                os.mkdir(path)
                directories.append(path)
                write_file(f"{path}/.keep", b"")
            elif change in ("file", "sparse"):
                with open(path, "xb") as file:
                    file.seek((change == "sparse") * generator.randrange(1 << 21))
                    file.write(generator.randbytes(generator.choice((0, 100, 100, 5000, 5000, 5000, 70000, 300000))))
                    file.truncate(file.tell() + (change == "sparse") * 9000)
                files.append(path)
            elif change == "link":
                os.link(old_file, path, follow_symlinks=False)
                files.append(path)
            elif change == "symlink":
                os.symlink("missing/" * generator.randrange(1, 500), path)
                files.append(path)
            elif change == "fifo":
                os.mkfifo(path)
                files.append(path)
            elif change == "owner":
                os.lchown(old_entry, generator.choice(USER_IDS), GROUP_ID + generator.randrange(2))
            elif change == "mode":
                os.chmod(old_entry, generator.randrange(0o10000))
            elif change == "acl":
                os.setxattr(old_entry, generator.choice(ACL_NAMES), encode_acl(generator))
            elif change == "attribute":
                name = f"user.{generator.randrange(2)}"
                os.removexattr(old_entry, name) if name in os.listxattr(old_entry) else os.setxattr(old_entry, name, generator.randbytes(20))
            elif change == "rewrite" and os.path.isfile(old_file):
                write_file(old_file, generator.randbytes(min(os.path.getsize(old_file), 70000)))
            elif change == "separate" and os.path.isfile(old_file):
                os.rename(shutil.copy2(old_file, f"{source}/copy"), old_file)
            elif change == "rename" and not os.path.lexists(path) and not old_entry.endswith(".keep"):
                os.rename(old_entry, path)
            elif change == "remove" and not old_file.endswith(".keep"):
                os.unlink(old_file)
            elif change == "retype" and not old_file.endswith(".keep"):
                os.unlink(old_file)
                os.mkdir(old_file)
                write_file(f"{old_file}/.keep", b"")


def interrupt_imports(generator, commands):
    for importer in [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]:
        time.sleep(generator.uniform(0.05, 0.6))
        importer.kill()
        importer.wait()


def check_import(site, name, generator, rounds):
    """Kills imports of a changing tree, and compares the copy after each repetition."""
    for index in rounds:
        source, copy = (f"{site.options.directory}/{parent}/{name}/{index // 4}" for parent in ("reference", "remote/show/export"))
        command = site.make_command("import", f"--source={source}", f"--path=/show/export/{name}/{index // 4}", "--json")
        is_first = index % 4 == 0
        os.makedirs(source, exist_ok=True)
        write_file(f"{source}/.keep", b"")
        change_source(generator, source, 900 if is_first else 150)
        changes = [] if is_first else ["--delete", "--replace-newer"]
        if generator.random() < 0.5:
            parts = [["--part-count=2", f"--part-index={part}"] for part in range(2)]
            interrupt_imports(generator, [command + arguments for arguments in (parts if is_first else [changes])])
            for path in list_tree(copy) if is_first and os.path.exists(copy) else []:
                if os.path.isfile(f"{source}/{path}"):
                    assert read_file(f"{copy}/{path}") == read_file(f"{source}/{path}"), f"{copy}/{path} is incomplete"
            # The last requests of a killed import can apply after this one's listing, which then reports existing names.
            subprocess.run(command + changes, stdout=subprocess.DEVNULL)
        subprocess.run(command + changes, stdout=subprocess.DEVNULL, check=True)
        compare_trees(source, copy, includes_times=True)
        counts = json.loads(subprocess.check_output(command + ["--verify"]))
        assert counts["copied_count"] == counts["linked_count"] == 0, f"a repetition of {copy} without changes gave {counts}"


def query_usage(site, path):
    """Returns None if `du` fails, as it may during a count or an outage."""
    result = subprocess.run(site.make_command("du", f"--path=/show/export/{path}", "--json"), capture_output=True)
    usage = json.loads(result.stdout) if result.returncode == 0 else None
    return usage and (usage["bytes"], usage["file_count"], usage["directory_count"])


def compute_usage_bounds(root):
    """Returns the usage without and with the files that also have a link outside `root`."""
    statuses = [os.lstat(f"{root}/{path}") for path in list_tree(root)]
    files = {status.st_ino: status for status in statuses if not stat.S_ISDIR(status.st_mode)}.values()
    link_counts = collections.Counter(status.st_ino for status in statuses)
    inner_files = [status for status in files if link_counts[status.st_ino] == status.st_nlink]
    directory_count = sum(stat.S_ISDIR(status.st_mode) for status in statuses)
    return [(sum(status.st_size for status in subset if stat.S_ISREG(status.st_mode)), len(subset), directory_count) for subset in (inner_files, files)]


def check_static_usage(site, name, generator, rounds):
    """Every answer of `du` for a tree that never changes must be exact, also the first after a count."""
    for _ in rounds:
        while (usage := query_usage(site, "static")) is None:
            time.sleep(0.05)
        assert usage == site.static_usage, f"du of the static tree is {usage} instead of {site.static_usage}"
        time.sleep(0.2)


def check_flood(site, name, generator, rounds):
    """A client that the nodes limit for fairness must still get every answer."""
    for _ in rounds:
        subprocess.run(site.make_command("bench", "hot-create", "--sessions=256", "--loops=1", "--duration=5"), stdout=subprocess.DEVNULL, check=True)
