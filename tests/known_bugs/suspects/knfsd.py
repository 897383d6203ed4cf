"""Linux's NFS server in a guest, as a control. It needs the Debian package nfs-kernel-server."""
from harness import SUBNET, InvalidRunError


def start_knfsd(cluster):
    """Returns the guest that exports its /mnt."""
    guest = cluster.start_guest()
    exit_code, output = guest.run_shell(f"""set -e
        mount -t tmpfs tmpfs /var/lib/nfs && touch /var/lib/nfs/etab && mkdir /var/lib/nfs/v4recovery
        modprobe nfsd --ignore-install && mount -t nfsd nfsd /proc/fs/nfsd
        echo 0 >/proc/sys/fs/leases-enable  # Recalls of delegations would limit the rate of renames.
        exportfs -i -o rw,fsid=0,insecure,no_root_squash,no_subtree_check {SUBNET}:/mnt
        rpc.mountd -N 2 -N 3 >/dev/null 2>&1
        rpc.nfsd -N 3 --grace-time 10 8""")
    if exit_code:
        raise InvalidRunError(f"the start of knfsd exited with {exit_code}: {output}")
    return guest
