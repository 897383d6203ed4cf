#!/usr/bin/python3
"""Runs random calls of several users in a reference directory and in mounts of one cluster.

Fails at the first difference in an errno, a mode, an owner or an ACL. Requires root.
"""
import argparse
import collections
import errno
import os
import random
import stat
import struct
import sys

ACCESS_ACL, DEFAULT_ACL = ACL_NAMES = ("system.posix_acl_access", "system.posix_acl_default")
OWNER, USER, OWNING_GROUP, GROUP, MASK, OTHERS = (1 << bit for bit in range(6))
# The first group is the primary one.
GROUPS_BY_USER = {0: [0], 4001: [5001], 4002: [5002, 5001], 4003: [5003, 5002], 4004: [5004]}
USERS = list(GROUPS_BY_USER)
GROUPS = [5001, 5002, 5003, 5004]


def generate_acl():
    entries = [(OWNER, 0), (OWNING_GROUP, 0), (OTHERS, 0)]
    if random.random() < 0.8:
        entries.append((MASK, 0))
        entries += [(USER, user) for user in random.sample(USERS, random.randrange(3))]
        entries += [(GROUP, group) for group in random.sample(GROUPS, random.randrange(4))]
    if random.random() < 0.03:
        del entries[random.randrange(len(entries))]
    return struct.pack("<I", 2) + b"".join(
        struct.pack("<HHI", tag, random.choice([7, 7, 7, 5, *range(8)]), number)
        for tag, number in sorted(entries))


def generate_mode():
    mode = random.choice([0o777, 0o777, 0o666, 0o750, random.randrange(0o1000)])
    return mode | random.choice([0, 0, 0o2000, random.randrange(8) << 9])


def open_file(path, flags, mode=0):
    os.close(os.open(path, flags | os.O_NONBLOCK, mode))


def generate_call(paths, uses_nfs):
    """Returns the name of an operation, the paths that it uses, and a function of those."""
    old = random.choice(list(paths))
    directory = random.choice([path for path in paths if paths[path] == "d" and path.count("/") < 3])
    new = f"{directory}/{random.choice('abAB')}"
    mode, acl, acl_name = generate_mode(), generate_acl(), random.choice(ACL_NAMES)
    user, group = random.choice([-1, -1, *USERS]), random.choice([-1, *GROUPS])
    rights, flags = random.randrange(1, 8), random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])
    if uses_nfs:
        # Linux's client sends nothing for chown(-1, -1), and lets nobody execute a FIFO.
        group = GROUPS[0] if user == group else group
        rights &= ~os.X_OK if paths[old] == "p" else rights
    calls = [
        (2, "mkdir", [new], lambda path: os.mkdir(path, mode)),
        (2, "create", [new], lambda path: open_file(path, os.O_CREAT | os.O_EXCL | flags, mode)),
        (1, "mkfifo", [new], lambda path: os.mkfifo(path, mode))]
    if old != ".":
        calls += [
            (4, "set_acl", [old], lambda path: os.setxattr(path, acl_name, acl)),
            (1, "remove_acl", [old], lambda path: os.removexattr(path, acl_name)),
            (1, "get_acl", [old], lambda path: os.getxattr(path, acl_name)),
            (2, "chmod", [old], lambda path: os.chmod(path, mode)),
            (1, "chown", [old], lambda path: os.chown(path, user, group)),
            (4, "access", [old], lambda path: os.access(path, rights)),
            (4, "open", [old], lambda path: open_file(path, flags)),
            (2, "remove", [old], os.rmdir if paths[old] == "d" else os.unlink)]
    if paths[old] == "d":
        calls.append((1, "list", [old], lambda path: sorted(os.listdir(path))))
    else:
        calls.append((1, "rename", [old, new], os.rename))
    return random.choices(calls, [call[0] for call in calls])[0][1:]


def run_as_user(user, function, arguments):
    groups = GROUPS_BY_USER[user]
    os.setgroups(groups[1:])
    os.setresgid(groups[0], groups[0], 0)
    os.setresuid(user, user, 0)
    try:
        return "success", function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno], None
    finally:
        os.setresuid(0, 0, 0)


def describe_inode(path):
    try:
        attributes = os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    acls = {name: os.getxattr(path, name).hex() for name in os.listxattr(path) if name in ACL_NAMES}
    return stat.filemode(attributes.st_mode), attributes.st_uid, attributes.st_gid, acls


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--call-count", type=int, default=10000)
    parser.add_argument("--nfs-mount", help="gets all calls but those on ACLs")
    parser.add_argument("reference")
    parser.add_argument("mounts", nargs="+")
    options = parser.parse_args()
    random.seed(options.seed)
    for root in (options.reference, options.mounts[0]):
        os.chmod(root, 0o777)
    paths = {".": "d"}  # The value is the file type, as ls prints it.
    outcome_counts = collections.Counter()
    for index in range(options.call_count):
        name, used_paths, function = generate_call(paths, bool(options.nfs_mount))
        description = describe_inode(f"{options.reference}/{used_paths[0]}")
        user = random.choice(USERS + ([description[1]] * 2 if description else []))
        umask = random.choice([0, 0o002, 0o022, 0o077, random.randrange(0o1000)])
        os.umask(umask)
        mount = random.choice(options.mounts)
        if options.nfs_mount and not name.endswith("_acl"):
            mount = options.nfs_mount
        observing_mount = random.choice(options.mounts)
        expected, actual = (
            [run_as_user(user, function, [f"{root}/{path}" for path in used_paths]),
             *(describe_inode(f"{observer}/{path}") for path in used_paths)]
            for root, observer in ((options.reference,) * 2, (mount, observing_mount)))
        if actual != expected:
            sys.exit(f"seed={options.seed} call={index}: {name} {used_paths} in {mount} as {user=} "
                     f"umask={umask:o}\nbefore={description}\n{expected=}\n{actual=}")
        outcome_counts[expected[0][0]] += 1
        for path, description in zip(used_paths, expected[1:]):
            if description:
                paths[path] = description[0][0]
            else:
                paths.pop(path, None)
    print("outcomes:", dict(sorted(outcome_counts.items())))


if __name__ == "__main__":
    main()
