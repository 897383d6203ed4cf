"""A model of a small tree: path resolution, permissions, and random changes."""
import dataclasses
import errno
import os
import posixpath
import struct

OWNER, OTHER_USER, NOBODY = 1000, 1001, 65534
GROUPS = {0: 0, OWNER: 2000, OTHER_USER: 2001, NOBODY: NOBODY}
NAMES = ["a", "b", "c", "link"]
ROOT_ID = 0
ACL_NAME = "system.posix_acl_access"
READ, WRITE, SEARCH = 4, 2, 1


@dataclasses.dataclass
class Node:
    kind: str
    parent: int
    mode: int
    inode: int = 0  # 0 until the creation has returned.
    owner: int = OWNER
    group: int = GROUPS[OWNER]
    acl_rights: int | None = None  # Of OTHER_USER. The owning group's entry has every right.
    size: int = 0
    modification_time: int | None = None
    target: str = ""
    children: dict = dataclasses.field(default_factory=dict)


class WalkError(Exception):
    pass


def has_right(node, user, right):
    if user == node.owner:
        return bool(node.mode >> 6 & right)
    if node.acl_rights is not None and node.mode & 0o070 and user == OTHER_USER:
        return bool(node.acl_rights & node.mode >> 3 & right)
    return bool((node.mode >> 3 if GROUPS[user] == node.group else node.mode) & right)


def encode_acl(node):
    entries = [(1, node.mode >> 6, -1), (2, node.acl_rights, OTHER_USER), (4, 7, -1),
               (16, node.mode >> 3 & 7, -1), (32, node.mode & 7, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def resolve_path(get_node, start, path, user, follows_link):
    """Returns a node id. Each call of get_node is one step of the walk."""
    current, names, link_count = start, path.split("/"), 0
    while names:
        name = names.pop(0)
        if get_node(current).kind != "directory":
            raise WalkError(errno.ENOTDIR)
        if not has_right(get_node(current), user, SEARCH):
            raise WalkError(errno.EACCES)
        if name == "..":
            if current == ROOT_ID:
                raise WalkError(None)
            current = get_node(current).parent
        elif name != ".":
            child = get_node(current).children.get(name)
            if child is None:
                raise WalkError(errno.ENOENT)
            if get_node(child).kind == "link" and (names or follows_link):
                link_count += 1
                if link_count > 40:
                    raise WalkError(errno.ELOOP)
                names[:0] = get_node(child).target.split("/")
            else:
                current = child
    return current


def get_path(tree, node_id):
    if node_id == ROOT_ID:
        return "."
    parent = tree[node_id].parent
    name = next(name for name, child in tree[parent].children.items() if child == node_id)
    return f"{get_path(tree, parent)}/{name}"


def get_relative_path(tree, start, node_id):
    return posixpath.relpath("/" + get_path(tree, node_id), "/" + get_path(tree, start))


def list_nodes(tree, *kinds):
    return [node_id for node_id, node in tree.items() if node.kind in kinds]


def is_below(tree, node_id, ancestor):
    return node_id == ancestor or node_id != ROOT_ID and is_below(tree, tree[node_id].parent, ancestor)


def set_child(tree, parent, name, child):
    tree[parent].modification_time = None
    if child is None:
        del tree[parent].children[name]
    else:
        tree[parent].children[name] = child
        tree[child].parent = parent


def apply_random_change(tree, random, new_id, preferred_kind=None):
    """Returns (kind, (directory id, name) pairs, argument), or None if `tree` is unchanged."""
    kind = preferred_kind or random.choice([
        "rename", "rename", "rename", "exchange", "exchange", "remove", "mkdir", "mkdir", "symlink",
        "create", "chmod", "chown", "setfacl", "utime", "truncate"])
    directories = list_nodes(tree, "directory")
    destination = (random.choice(directories), random.choice(NAMES))
    replaced = tree[destination[0]].children.get(destination[1])
    if kind in ("mkdir", "symlink", "create"):
        if replaced is not None or len(tree) > 12:
            return None
        tree[new_id] = Node(*{"mkdir": ("directory", 0, 0o755), "symlink": ("link", 0, 0o777),
                              "create": ("file", 0, 0o666)}[kind])
        if kind == "symlink":
            tree[new_id].target = get_relative_path(tree, destination[0], random.choice(directories))
        set_child(tree, *destination, new_id)
        return kind, [destination], tree[new_id].target
    node_id = random.choice(list(tree))
    if node_id == ROOT_ID:
        return None
    node = tree[node_id]
    source = (node.parent, posixpath.basename(get_path(tree, node_id)))
    if kind in ("rename", "exchange"):
        if is_below(tree, destination[0], node_id) or replaced == node_id:
            return None
        if kind == "exchange":
            if replaced is None or is_below(tree, node_id, replaced):
                return None
        elif replaced is not None:
            if tree[replaced].children or (node.kind == "directory") != (tree[replaced].kind == "directory"):
                return None
            del tree[replaced]
        set_child(tree, *source, replaced if kind == "exchange" else None)
        set_child(tree, *destination, node_id)
        return kind, [source, destination], replaced
    if kind == "remove" and not node.children:
        set_child(tree, *source, None)
        return "rmdir" if tree.pop(node_id).kind == "directory" else "unlink", [source], None
    if kind == "truncate" and node.kind == "file":
        node.size = random.randrange(5000)
        return kind, [source], node.size
    if node.kind != "directory":
        return None
    if kind == "chmod":
        node.mode = random.choice([0o755, 0o755, 0o755, 0o750, 0o700, 0o711, 0o775])
        return kind, [source], node.mode
    if kind == "chown":
        node.owner = random.choice([OWNER] * 7 + [OTHER_USER])
        node.group = GROUPS[random.choice([OWNER, OTHER_USER])]
        return kind, [source], (node.owner, node.group)
    if kind == "setfacl":
        node.acl_rights = random.choice([0, 1, 5, 7] + [None] * (node.acl_rights is not None))
        return kind, [source], node.acl_rights is not None and encode_acl(node)
    if kind == "utime":
        node.modification_time = random.randrange(1 << 30)
        return kind, [source], node.modification_time
    return None


def get_expected_result(get_node, call, start, path, user):
    """Returns an errno, the values that check_walks.make_call returns, or None for any result."""
    try:
        node = get_node(resolve_path(get_node, start, path, user, call not in ("lstat", "readlink", "getxattr")))
    except WalkError as error:
        return error.args[0]
    if call in ("stat", "lstat"):
        return [node.inode or None, node.mode, node.owner, node.group,
                node.size if node.kind == "file" else None, node.modification_time]
    if call == "readlink":
        return [node.target] if node.kind == "link" else errno.EINVAL
    if call == "getxattr":
        if node.kind == "link":
            return None
        return errno.ENODATA if node.acl_rights is None else [encode_acl(node)]
    if call == "access":
        return [has_right(node, user, READ)]
    if call == "open_for_writing":
        return errno.EISDIR if node.kind == "directory" else [node.inode or None, node.size]
    if node.kind != "directory":
        return errno.ENOTDIR
    if not has_right(node, user, READ):
        return errno.EACCES
    return [node.inode or None, sorted(node.children)]


def matches_result(expected, actual):
    if isinstance(expected, list) and isinstance(actual, list):
        return all(value in (None, actual_value) for value, actual_value in zip(expected, actual))
    return expected in (None, actual)


def format_result(result):
    return os.strerror(result) if isinstance(result, int) else repr(result)
