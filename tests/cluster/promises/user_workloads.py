"""Workloads of ordinary users on several mounts of one export. Each raises at the first wrong answer.

A workload has a private `name` in every path of `mounts`, and runs while `rounds` yields.
"""
import collections
import errno
import fcntl
import hashlib
import mmap
import os
import stat
import struct
import threading
import time

USER_IDS = (2001, 2002)
GROUP_ID = 3000
ACL_NAMES = ("system.posix_acl_access", "system.posix_acl_default")
# A mount caches no inode that has just changed.
LEASE_REFUSAL_SECONDS = 2.5


def switch_user(user_id):
    os.setgroups([])
    os.setgid(GROUP_ID)
    os.setuid(user_id)


def encode_acl(generator):
    entries = ((1, 7, -1), (2, generator.choice((0, 4, 5, 7)), USER_IDS[1]), (4, 7, -1), (16, generator.choice((5, 7)), -1), (32, 5, -1))
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def write_file(path, content, mode="wb"):
    with open(path, mode) as file:
        file.write(content)


def read_file(path, drops_pages=False):
    with open(path, "rb", buffering=0) as file:
        if drops_pages:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read(4096) + file.readall()


def get_outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def change_file(generator, path, content):
    """Returns the outcome that every later read_file must have."""
    offset = generator.randrange(len(content))
    patch = generator.randbytes(min(len(content) - offset, 5000))
    patched = content[:offset] + patch + content[offset + len(patch):]
    method = generator.choice(("overwrite", "overwrite", "store", "append", "truncate", "rewrite", "replace", "chmod", "unlink"))
    if method in ("overwrite", "store"):
        status = os.stat(path)
        with open(path, "r+b", buffering=0) as file:
            if method == "overwrite":
                os.pwrite(file.fileno(), patch, offset)
            else:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[offset:offset + len(patch)] = patch
                    mapping.flush()
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    elif method == "append":
        write_file(path, patch, "ab")
        return content + patch
    elif method == "truncate":
        os.truncate(path, offset)
        return content[:offset]
    elif method == "rewrite":
        write_file(path, patched)
    elif method == "replace":
        write_file(f"{path}.tmp", patched)
        os.rename(f"{path}.tmp", path)
    elif method == "chmod":
        os.chmod(path, 0)
        return "EACCES"
    else:
        os.unlink(path)
        return "ENOENT"
    return patched


def create_packages(generator, root):
    contents = {f"{package}/{module}.py": generator.randbytes(generator.choice((900, 20000, 70000, 70000, 200000)))
                for package in range(3) for module in range(8)}
    for path, content in contents.items():
        os.makedirs(os.path.dirname(f"{root}/{path}"), exist_ok=True)
        write_file(f"{root}/{path}", content)
    return contents


def change_prefetched_files(generator, writer, reader, contents):
    for package in range(3):
        os.listdir(f"{reader}/{package}")
        for missing in range(8):
            assert not os.path.exists(f"{reader}/{package}/missing{missing}.so")
        for path in (f"{package}/{module}.py" for module in range(3)):
            assert read_file(f"{reader}/{path}") == contents[path], f"{reader}/{path} differs before any change"
    # These reads overlap the changes, so they only fill the caches.
    racing_paths = list(contents) * generator.choice((0, 4))
    racer = threading.Thread(target=lambda: [get_outcome(read_file, f"{reader}/{path}") for path in racing_paths])
    racer.start()
    for path in generator.sample(list(contents), 16):
        contents[path] = change_file(generator, f"{writer}/{path}", contents[path])
        if generator.random() < 0.5:
            assert get_outcome(read_file, f"{reader}/{path}") == contents[path], f"{reader}/{path} differs after its change"
    racer.join()


def check_prefetched_reads(mounts, name, generator, rounds):
    """Reads a few new files, so that the mount prefetches their siblings, which another mount then changes."""
    switch_user(USER_IDS[0])
    for index in rounds:
        roots = [[f"{mount}/{name}/{index}-{tree}" for mount in generator.sample(mounts, 2)] for tree in range(3)]
        trees = [(writer, reader, create_packages(generator, writer)) for writer, reader in roots]
        time.sleep(LEASE_REFUSAL_SECONDS)
        for tree in trees:
            change_prefetched_files(generator, *tree)
        time.sleep(LEASE_REFUSAL_SECONDS)
        for writer, reader, contents in trees:
            drops_pages = generator.random() < 0.7
            # Only a later open is a cache hit, which may use prefetched content.
            for path in list(contents) * 4:
                assert get_outcome(read_file, f"{reader}/{path}", drops_pages) == contents[path], f"{reader}/{path} differs at the end"
            for path in contents:
                get_outcome(os.unlink, f"{writer}/{path}")


def check_whole_reads(mounts, name, generator, rounds):
    """After a descriptor has fetched a whole file, a later open and a lock holder must see a remote write."""
    switch_user(USER_IDS[0])
    for index in rounds:
        writer, reader = (f"{mount}/{name}/{index % 4}" for mount in generator.sample(mounts, 2))
        content = generator.randbytes(generator.randrange(40000, 270000))
        write_file(writer, content)
        with open(reader, "rb", buffering=0) as held:
            assert held.read(100) == content[:100], f"the start of {reader} differs"
            content = generator.randbytes(generator.choice((len(content), generator.randrange(1, 270000))))
            with open(writer, "r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX)
                file.write(content)
                file.truncate()
            if generator.random() < 0.5:
                assert read_file(reader) == content, f"a second open of {reader} is stale"
            else:
                fcntl.lockf(held, fcntl.LOCK_SH)
                assert os.pread(held.fileno(), 1 << 20, 0) == content, f"the lock holder of {reader} reads stale data"


def check_counter(mounts, name, generator, rounds):
    """Increments a shared counter under a lock, through one descriptor, and appends each value to a shared log."""
    switch_user(USER_IDS[1])
    directory = f"{mounts[0] if generator.random() < 0.8 else generator.choice(mounts)}/counter"
    with open(f"{directory}/value", "r+b", buffering=0) as file, open(f"{directory}/log", "ab", buffering=0) as log:
        for _ in rounds:
            fcntl.lockf(file, fcntl.LOCK_EX)
            value = int(os.pread(file.fileno(), 20, 0) or 0)
            os.pwrite(file.fileno(), b"%d" % (value + 1), 0)
            fcntl.lockf(file, fcntl.LOCK_UN)
            log.write(b"%d\n" % value)


def describe_entry(path):
    status = os.lstat(path)
    description = [oct(status.st_mode), status.st_uid, status.st_gid]
    if stat.S_ISLNK(status.st_mode):
        return description + [os.readlink(path)]
    if not stat.S_ISDIR(status.st_mode):
        description += [status.st_size, status.st_nlink, status.st_rdev]
    return description + [(name, get_outcome(os.getxattr, path, name)) for name in sorted(os.listxattr(path))]


def describe_file(path, includes_times):
    status = os.lstat(path)
    digest = stat.S_ISREG(status.st_mode) and hashlib.sha256(read_file(path)).hexdigest()
    return describe_entry(path), digest, includes_times and status.st_mtime_ns


def list_tree(root):
    def raise_error(error):
        raise error
    return sorted(os.path.relpath(f"{parent}/{name}", root)
                  for parent, directories, files in os.walk(root, onerror=raise_error) for name in directories + files)


def compare_trees(expected_root, actual_root, includes_times):
    paths, actual_paths = list_tree(expected_root), list_tree(actual_root)
    assert actual_paths == paths, f"only one of {expected_root} and {actual_root} has {set(paths) ^ set(actual_paths)}"
    inodes = collections.defaultdict(set)
    for path in [".", *paths]:
        expected, actual = (describe_file(f"{root}/{path}", includes_times) for root in (expected_root, actual_root))
        assert actual == expected, f"{actual_root}/{path} is {actual} instead of {expected}"
        inodes[os.lstat(f"{expected_root}/{path}").st_ino].add(os.lstat(f"{actual_root}/{path}").st_ino)
    assert all(len(copies) == 1 for copies in inodes.values()), f"{actual_root} has separate copies of hard links"


def check_against_reference(mounts, name, generator, rounds):
    """Makes each call of two users on a random mount and on a local file system, and compares the outcomes."""
    reference = f"{os.path.dirname(mounts[0])}/reference/{name}"
    os.setgroups([])
    os.setgid(GROUP_ID)
    known_paths = []

    def choose_path():
        path = generator.choice(known_paths or ["a"])
        if generator.random() < 0.45 and path.count("/") < 7:
            return generator.choice((f"{path}/", "", f"{os.path.dirname(path) or '.'}/")) + generator.choice("abcdef")
        return path

    with open(f"{reference}.record", "w", buffering=1) as record:
        for index in rounds:
            os.seteuid(0)
            if index % 10 == 0:
                known_paths = list_tree(reference)
            os.seteuid(generator.choice((USER_IDS[0], *USER_IDS)))
            content, acl = generator.randbytes(generator.choice((0, 10, 3000, 90000))), encode_acl(generator)
            mode, acl_name, target = generator.choice((0o777, 0o777, 0o770, 0o755, 0o700, 0o1777)), generator.choice(ACL_NAMES), generator.choice("abc")
            calls = {
                "mkdir": lambda path, _: os.mkdir(path),
                "rmdir": lambda path, _: os.rmdir(path),
                "write": lambda path, _: write_file(path, content),
                "create": lambda path, _: write_file(path, content, "xb"),
                "append": lambda path, _: write_file(path, content, "ab"),
                "truncate": lambda path, _: os.truncate(path, os.stat(path).st_size // 2),
                "rename": os.rename,
                "link": lambda path, other: os.link(path, other, follow_symlinks=False),
                "symlink": lambda path, _: os.symlink(target, path),
                "unlink": lambda path, _: os.unlink(path),
                "chmod": lambda path, _: os.chmod(path, mode),
                "set_acl": lambda path, _: os.setxattr(path, acl_name, acl),
                "describe": lambda path, _: describe_entry(path),
                "list": lambda path, _: sorted(os.listdir(path)),
                "read": lambda path, _: hashlib.sha256(read_file(path)).hexdigest(),
                "access": lambda path, _: os.access(path, os.W_OK | os.X_OK, effective_ids=True),
            }
            call = generator.choice([*calls, "mkdir", "mkdir", "rename", "rename", "describe", "read"])
            paths, mount = (choose_path(), choose_path()), generator.choice(mounts)
            expected, actual = (get_outcome(calls[call], *(f"{root}/{path}" for path in paths)) for root in (reference, f"{mount}/{name}"))
            line = f"user {os.geteuid()} on {mount}: {call} {paths} gave {actual}"
            print(line, file=record)
            assert actual == expected, f"{line} instead of {expected}"
