#!/usr/bin/env python3
"""access denies writing below a shot that has moved from a read-only export into a writable one. --control does not ask before the move."""
import os
import time

from harness import SUBNET, Cluster, run_scenario


def check_access(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory, exports_root=False)
    guest, root = cluster.start_guest(), cluster.mount_natively(1)
    os.makedirs(f"{root}/show/archive/shot/frames")
    cluster.add_export("/show", SUBNET, "--read-write", "--no-root-squash")
    cluster.add_export("/show/archive", SUBNET, "--no-root-squash")
    guest.mount_nfs(cluster.addresses[0], path="/show")
    artist = guest.start_process()
    if not is_control:
        assert not artist.call_function(os.access, "/mnt/archive/shot/frames", os.W_OK)
    os.rename(f"{root}/show/archive/shot", f"{root}/show/shot")
    time.sleep(2)
    is_writable = artist.call_function(os.access, "/mnt/shot/frames", os.W_OK)
    return not is_writable, f"is_writable={is_writable}"


run_scenario(check_access)
