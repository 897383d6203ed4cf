#!/usr/bin/env python3
"""An import from an NFSv4 mount changes the mode of a file whose ACL mask is wider than its entries, and reports no problem.

Usage: import_from_nfs_changes_mode.py REELFS_BINARY WORK_DIRECTORY [--control]. The control imports from a FUSE mount.
LINUX_GUEST_TOOL is the path of run-in-linux-guest.
"""
import os
import stat
import struct

import harness

UNDEFINED_ID = 2**32 - 1
# user::rw-, user:1002:r--, group::r--, mask::rw-, other::r--
ACL_ENTRIES = [(1, 6, UNDEFINED_ID), (2, 4, 1002), (4, 4, UNDEFINED_ID), (16, 6, UNDEFINED_ID), (32, 4, UNDEFINED_ID)]


def run_scenario(binary, work_directory, is_control):
    cluster = harness.Cluster(binary, work_directory)
    mount = cluster.mount_natively()
    os.mkdir(f"{mount}/source")
    harness.write_file(f"{mount}/source/frame", b"data")
    os.setxattr(f"{mount}/source/frame", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ACL_ENTRIES))
    if is_control:
        cluster.run_admin_command("import", "--source", f"{mount}/source", "--path", "/copy")
    else:
        guest = cluster.start_guest()
        guest.mount_nfs(cluster.addresses[0])
        exit_code, output = guest.run_shell(f"{binary} import --config {cluster.client_config} --source /mnt/source --path /copy")
        if exit_code:
            raise harness.InvalidRunError(f"import exited with {exit_code}: {output}")
    source_mode, copy_mode = (stat.S_IMODE(os.stat(f"{mount}/{name}/frame").st_mode) for name in ("source", "copy"))
    return source_mode != copy_mode, f"the source has mode {source_mode:o}, and the copy {copy_mode:o}"


if __name__ == "__main__":
    harness.run_scenario(run_scenario)
