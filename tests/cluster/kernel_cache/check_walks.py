#!/usr/bin/env python3
"""Changes small trees, and checks that every walk on another mount sees each acknowledged change.

Readers use a tree until the kernel has cached it. They start at the root, a descriptor or the
working directory. A call that overlaps a change may see it from any step of its walk on.
"""
import argparse
import collections
import concurrent.futures
import contextlib
import copy
import ctypes
import errno
import mmap
import multiprocessing
import os
import pickle
import random
import stat
import sys
import time
import traceback

import tree_model as model

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
SLOT_SIZE, SLOT_COUNT = 8192, 8
CALLS = ["stat"] * 5 + ["lstat", "readlink", "getxattr", "access", "open_for_writing", "list"]
# Their results identify a node.
SQUASHED_CALLS = ["stat", "lstat", "list", "open_for_writing"]


class SharedTree:
    """The last versions of one tree, in shared memory."""

    def __init__(self, index):
        self.path = f"walks/group-{index % 4}/tree-{index}"
        self.started, self.acknowledged = (multiprocessing.RawValue("q", 0) for _ in range(2))
        self.descriptors = {}
        self.slots = mmap.mmap(-1, SLOT_SIZE * SLOT_COUNT)

    def store_version(self, version, tree, description):
        data = pickle.dumps((tree, description))
        offset = version % SLOT_COUNT * SLOT_SIZE
        self.slots[offset:offset + len(data)] = data

    def load_version(self, version):
        offset = version % SLOT_COUNT * SLOT_SIZE
        return pickle.loads(self.slots[offset:offset + SLOT_SIZE])


def call_libc(function, *arguments):
    if function(*(os.fsencode(value) if isinstance(value, str) else value for value in arguments)):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def set_file_user(user):
    """Affects only the calling thread."""
    LIBC.setfsgid(model.GROUPS.get(user, 0))
    LIBC.setfsuid(user)


def make_change(kind, entries, argument, user):
    """`entries` are pairs of a directory's descriptor and a path."""
    directory, path = entries[0]
    set_file_user(user)
    try:
        if kind in ("rename", "exchange"):
            flags = RENAME_EXCHANGE if kind == "exchange" else RENAME_NOREPLACE * (argument is None)
            return call_libc(LIBC.renameat2, *entries[0], *entries[1], flags)
        {"mkdir": lambda: os.mkdir(path, 0o755, dir_fd=directory), "rmdir": lambda: os.rmdir(path, dir_fd=directory),
         "symlink": lambda: os.symlink(argument, path, dir_fd=directory), "unlink": lambda: os.unlink(path, dir_fd=directory),
         "create": lambda: os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o666, dir_fd=directory)),
         "chmod": lambda: os.chmod(path, argument, dir_fd=directory), "chown": lambda: os.chown(path, *argument),
         "truncate": lambda: os.truncate(path, argument),
         "utime": lambda: os.utime(path, (argument, argument), dir_fd=directory),
         "setfacl": lambda: (os.setxattr(path, model.ACL_NAME, argument) if argument
                             else os.removexattr(path, model.ACL_NAME))}[kind]()
    finally:
        set_file_user(0)


def open_as_owner(path):
    set_file_user(model.OWNER)
    try:
        return os.open(path, os.O_PATH)
    finally:
        set_file_user(0)


def make_call(call, path, directory):
    try:
        if call in ("stat", "lstat"):
            status = os.stat(path, dir_fd=directory, follow_symlinks=call == "stat")
            return [status.st_ino, stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid,
                    status.st_size, int(status.st_mtime), status.st_nlink]
        if call == "readlink":
            return [os.readlink(path, dir_fd=directory)]
        if call == "getxattr":
            return [os.getxattr(path, model.ACL_NAME, follow_symlinks=False)]
        descriptor = os.open(path, {"open_for_writing": os.O_WRONLY, "list": os.O_DIRECTORY,
                                    "access": os.O_PATH}[call], dir_fd=directory)
        try:
            if call == "access":
                return [os.access(f"/proc/self/fd/{descriptor}", os.R_OK)]
            status = os.fstat(descriptor)
            return [status.st_ino, sorted(os.listdir(descriptor)) if call == "list" else status.st_size]
        finally:
            os.close(descriptor)
    except OSError as error:
        return error.errno


def make_split_call(call, path, directory):
    """Like make_call, but the last component is resolved from an O_PATH descriptor of its directory."""
    parent_path, name = os.path.split(path)
    try:
        parent = os.open(parent_path, os.O_PATH | os.O_DIRECTORY, dir_fd=directory)
    except OSError as error:
        return error.errno
    try:
        return make_call(call, name, parent)
    finally:
        os.close(parent)


class Checker:
    def __init__(self, options):
        self.options = options
        self.trees = [SharedTree(index) for index in range(options.trees)]
        self.active_indexes = multiprocessing.RawArray("i", range(options.writers))
        self.is_stopping = multiprocessing.RawValue("b", 0)
        self.counts = collections.Counter()

    def report_failure(self, kind, message):
        self.counts[f"FAILED {kind}"] += 1
        if self.counts[f"FAILED {kind}"] <= 3:
            print(f"{time.strftime('%T')} {kind}: {message}\n", end="", flush=True)

    def obtain_descriptor(self, shared, tree, node_id):
        """The descriptor stays open while other mounts move the directory."""
        if node_id not in shared.descriptors:
            shared.descriptors[node_id] = open_as_owner(f"{self.options.cached}/{shared.path}/{model.get_path(tree, node_id)}")
        return shared.descriptors[node_id]

    def change_tree(self, shared, executor, preferred_kind=None):
        version = shared.acknowledged.value
        old_tree = shared.load_version(version)[0]
        tree = copy.deepcopy(old_tree)
        for attempt in range(1000):
            if change := model.apply_random_change(tree, random, version + 1, preferred_kind):
                break
            preferred_kind = preferred_kind if attempt < 20 else None
        kind, entries, argument = change
        paths = [f"{shared.path}/{model.get_path(old_tree, parent)}/{name}" for parent, name in entries]
        is_owned = all(node.owner == model.OWNER for node in old_tree.values())
        origins = [(self.options.remote, model.OWNER if is_owned and kind != "chown" else 0)]
        if origins[0][1] and random.random() < self.options.local_share:
            is_race = kind in ("mkdir", "rmdir") or kind == "rename" and argument is None
            origins = [(self.options.cached, model.OWNER)] + origins * (is_race and random.random() < 0.5)
        elif not is_owned and kind in ("mkdir", "symlink", "create"):
            tree[version + 1].owner = tree[version + 1].group = 0
        origin_entries = [[(AT_FDCWD, f"{root}/{path}") for path in paths] for root, _ in origins]
        if origins[0][0] == self.options.cached and kind not in ("truncate", "setfacl") and random.random() < 0.6:
            origin_entries[0] = [(self.obtain_descriptor(shared, old_tree, parent), name) for parent, name in entries]
        description = f"{kind} {paths} {argument!r} as {origin_entries}"
        shared.store_version(version + 1, tree, description)
        shared.started.value = version + 1
        futures = [executor.submit(make_change, kind, root_entries, argument, user)
                   for root_entries, (_, user) in zip(origin_entries, origins)]
        errors = [error for future in futures if (error := future.exception())]
        if len(errors) != len(origins) - 1 or any(error.errno not in (errno.ENOENT, errno.EEXIST) for error in errors):
            self.report_failure("change", f"{description} gave {errors}")
            if len(errors) == len(origins):
                tree, description = old_tree, f"failed {description}"
        # Readers may be loading the previous slot.
        if version + 1 in tree:
            tree[version + 1].inode = os.lstat(f"{self.options.remote}/{paths[0]}").st_ino
        shared.store_version(version + 2, tree, description)
        shared.started.value = shared.acknowledged.value = version + 2
        self.counts[["remote changes", "local changes", "races"][(origins[0][0] == self.options.cached) + len(origins) - 1]] += 1

    def create_trees(self, executor, shared_trees):
        for shared in shared_trees:
            path = f"{self.options.remote}/{shared.path}"
            os.makedirs(path, 0o755)
            os.chown(path, model.OWNER, model.GROUPS[model.OWNER])
            shared.store_version(0, {model.ROOT_ID: model.Node("directory", 0, 0o755, os.stat(path).st_ino)}, "")
            for kind in ["mkdir"] * 5 + ["symlink", "create"] * 2:
                self.change_tree(shared, executor, kind)

    def run_writer(self, writer_index, barrier):
        indexes = range(writer_index, len(self.trees), self.options.writers)
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            self.create_trees(executor, [self.trees[index] for index in indexes])
            barrier.wait()
            while not self.is_stopping.value:
                # The servers refuse the lease of a directory that changes often.
                index = self.active_indexes[writer_index] = random.choice(indexes)
                time.sleep(random.choice([0.003, 0.02, 0.1, 0.2, 0.4]) * random.random() * self.options.slowdown)
                for _ in range(random.choice([1, 1, 1, 2, 3])):
                    self.change_tree(self.trees[index], executor)
                time.sleep(0.03 * self.options.slowdown)

    def check_call(self, shared, anchors, user):
        """`anchors` maps node ids to descriptors."""
        version = shared.acknowledged.value
        try:
            tree, description = shared.load_version(version)
            path_tree = shared.load_version(max(0, version - random.choice([0, 2, 2])))[0]
        except (pickle.UnpicklingError, EOFError):
            return
        if shared.started.value > version + 2:
            return
        start = random.choice([None, None] + [node_id for node_id in anchors if node_id in tree and node_id in path_tree])
        target = random.choice(list(path_tree))
        path = model.get_relative_path(path_tree, start or model.ROOT_ID, target)
        if random.random() < 0.3:
            path += "/" + random.choice([*model.NAMES, "..", "."])
        call = random.choice(SQUASHED_CALLS if user == model.NOBODY else CALLS)
        # Without a lookup, getxattr can return an old ACL; see README.md.
        if call == "getxattr" and path.endswith("."):
            return
        call_path, directory = path, anchors.get(start)
        if start is None:
            call_path = f"{self.options.cached}/{shared.path}/{path}"
        elif call == "getxattr" or random.random() < 0.3:
            if not model.has_right(tree[start], user, model.SEARCH):
                return
            try:
                os.fchdir(directory)
            except OSError as error:
                if shared.started.value == version:
                    self.report_failure("fchdir", f"user {user} got {error} after {description}")
                return
            directory = None
        start_time = time.monotonic()
        actual = (make_split_call if user == model.NOBODY and random.random() < 0.5 else make_call)(call, call_path, directory)
        self.counts["calls over 10 s"] += time.monotonic() > start_time + 10
        last_version = shared.started.value
        trees = [tree] if last_version == version else [tree, shared.load_version(version + 1)[0]]
        if last_version > version + 2 or shared.started.value > version + 6:
            return
        self.counts["overlapping calls" if last_version > version else "calls"] += 1
        expected_results = []
        for first_new_step in [10000, *range(200)] if last_version > version else [0]:
            steps = iter(range(10000))

            def get_node(node_id):
                index = -(next(steps) >= first_new_step)
                return trees[index].get(node_id) or trees[~index][node_id]
            expected_results.append(model.get_expected_result(get_node, call, start or model.ROOT_ID, path, user))
            if model.matches_result(expected_results[-1], actual):
                if user != model.NOBODY and start is None and call == "stat" and isinstance(actual, list):
                    self.open_anchor(anchors, tree, call_path)
                return
        # A directory that is removed during a stat has old times; see README.md.
        if last_version > version and call in ("stat", "lstat") and isinstance(actual, list) and actual[6] == 0 and any(
                isinstance(result, list) and result[0] == actual[0] for result in expected_results):
            self.counts["stats of a removed directory"] += 1
            return
        # The servers have refused a lookup after the check of its directory; see docs/linux-limits.md.
        if user == model.NOBODY and actual == errno.ENOMEM and last_version > version and errno.EACCES in expected_results:
            self.counts["refused lookups of a directory in use"] += 1
            return
        if last_version > version:
            description = shared.load_version(version + 1)[1]
            # These calls consist of several, and a directory can be removed between them.
            if call in ("list", "access") and actual in (errno.ENOENT, errno.EACCES):
                return
        self.report_failure(
            f"{'overlapping' if last_version > version else 'later'} call {errno.errorcode[actual] if isinstance(actual, int) else call}",
            f"{call} of {path} from {'/' if start is None else model.get_path(tree, start)} in {shared.path} by {user} gave "
            f"{model.format_result(actual)}, expected {set(map(model.format_result, expected_results))}; {description}; "
            + str({model.get_path(tree, node_id): node.target or oct(node.mode) for node_id, node in tree.items()}))

    def open_anchor(self, anchors, tree, path):
        if len(anchors) >= 3:
            if random.random() > 0.01:
                return
            os.close(anchors.pop(random.choice(list(anchors))))
        with contextlib.suppress(OSError):
            descriptor = os.open(path, random.choice([os.O_PATH, os.O_RDONLY]) | os.O_DIRECTORY)
            node_ids = {node.inode: node_id for node_id, node in tree.items() if node_id not in anchors}
            try:
                anchors[node_ids[os.fstat(descriptor).st_ino]] = descriptor
            except (KeyError, OSError):
                os.close(descriptor)

    def run_reader(self, user, barrier):
        if user != model.NOBODY:
            os.setgid(model.GROUPS[user])
            os.setuid(user)
            LIBC.prctl(4, 1)  # PR_SET_DUMPABLE, for /proc/self/fd.
        elif self.options.search_capability:
            os.setresgid(user, user, 0)
            os.setresuid(user, user, 0)
            # _LINUX_CAPABILITY_VERSION_3, and CAP_DAC_READ_SEARCH as the effective and permitted sets.
            assert LIBC.capset((ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)(4, 4)) == 0
        anchors = collections.defaultdict(dict)
        barrier.wait()
        while not self.is_stopping.value:
            index = random.choice(self.active_indexes)
            self.check_call(self.trees[index], anchors[index], user)

    def run_worker(self, results, function, *arguments):
        random.seed()
        try:
            function(*arguments)
        except Exception:
            self.report_failure("exception", traceback.format_exc())
        results.put(self.counts)

    def run_workers(self):
        users = [model.OWNER, model.OTHER_USER, model.OTHER_USER] + [model.NOBODY] * self.options.squashed_readers
        results, barrier = multiprocessing.Queue(), multiprocessing.Barrier(self.options.writers + len(users) + 1)
        jobs = [(self.run_writer, index) for index in range(self.options.writers)] + [(self.run_reader, user) for user in users]
        for job in jobs:
            multiprocessing.Process(target=self.run_worker, args=(results, *job, barrier), daemon=True).start()
        barrier.wait(300)
        print("started", flush=True)
        time.sleep(self.options.seconds)
        self.is_stopping.value = 1
        return sum((results.get(timeout=90) for _ in jobs), collections.Counter())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("remote", help="an absolute path on a mount that does not squash root")
    parser.add_argument("cached", help="the same directory on the mount under test")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--trees", type=int, default=90)
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--local-share", type=float, default=0.3, help="of changes, on the mount under test")
    parser.add_argument("--squashed-readers", type=int, default=0)
    parser.add_argument("--search-capability", action="store_true", help="makes those user 65534 with CAP_DAC_READ_SEARCH")
    parser.add_argument("--slowdown", type=float, default=1, help="multiplies the delays of writers")
    options = parser.parse_args()
    os.umask(0)
    os.setgroups([])
    counts = Checker(options).run_workers()
    print(dict(sorted(counts.items())))
    return any(key.startswith("FAILED") for key in counts)


if __name__ == "__main__":
    sys.exit(main())
