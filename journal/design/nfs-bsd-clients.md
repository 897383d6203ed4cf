# The clients of macOS and FreeBSD

Neither client could be run, so the server was compared with their source. `tests/unit/nfs/bsd_clients_test.cpp` sends the compounds in question.

| Source | Version | Read |
|---|---|---|
| apple-oss-distributions/NFS, `kext` | NFS-343.100.5 | Sessions, mount, lookup, access, listing, open, attributes, owners, locks, remove, rename, reconnect, recovery, callbacks. NFS-339 has 4.1, and NFS-327.140.2 does not. |
| rmacklem/freebsd-rdma, `nfs_clrpcops.c` | 4835f485 | Sessions, mount path, append, create, remove, rename, link, listing, COPY, SEEK, extended attributes. |
| sobomax/freebsd14_vendor, `nfs_clrpcops.c` | 42edb4ec | Close, downgrade, session recovery. |
| freebsd/freebsd-src | 002ebe67, 0083eef3 | Listings with attributes, locks, `mount_nfs.8`. |

FreeBSD's `sys/fs/nfs` (slots, owner mapping) and both clients' READ paths were not read.

## A blocked lock after a failover revoked a Mac's locked files

The new node has no back channel, and set `SEQ4_STATUS_CB_PATH_DOWN_SESSION`. macOS has no `BIND_CONN_TO_SESSION`. It starts state recovery
on that flag, gets `NFS4ERR_NO_GRACE` for each reclaim, and revokes every file with a lock. It has no `CB_NOTIFY_LOCK` either.

| Option | Result |
|---|---|
| Recognize its callback program, 0x4e465343 | Implemented first, and wrong: since 4.1 it uses 0x40000000, as Linux does. |
| Set the flag only for 4.2 | Linux with 4.1 would poll after each failover. |
| Accept reclaims of state that the server holds | The Mac would stop for a recovery at each poll of the lock. |
| No back channel for Apple's implementation domain in EXCHANGE_ID | Chosen, although the RFC intends that field for diagnostics only. |

## Abandoned sessions

If SEQUENCE fails during a reconnect, macOS creates a session without destroying the previous one. The fifth got `NFS4ERR_NOSPC`. It now ends
the oldest, as DESTROY_SESSION would. Opens and locks belong to the client and remain.

## Owner names

macOS sends names by default, and has no fallback after `NFS4ERR_BADOWNER`, so `chown` and `chgrp` failed. The node now resolves them. Resolving
every name would silently give `staff` (20) Debian's id 50, so system accounts other than `root` and `wheel` are refused.

## COPY

Without `noatime`, FreeBSD sets the source's access time in the compound of each COPY. That failed for a source that the user can only read.
Such a SETATTR now does nothing, because reads never change the access time. Without a later COPY it is checked and applied as before.

## Found compatible

- Sessions: macOS requires 8 operations per compound, and both ask for 20 and for 64 slots. Both accept `NFS4ERR_COMPLETE_ALREADY`.
- Both create exclusively with `GUARDED4` in a persistent session.
- Both skip the caching of a listed entry that has no handle. Both keep one cookie verifier per directory. macOS reserves the cookies 1 and 2.
- FreeBSD appends with VERIFY of the size and WRITE. The result of VERIFY is recorded, so a resend does not append twice.

## Left

- Both put GETATTR around mutations, and a resend runs it again. If the inode was removed between the two executions, the client can report
  `ESTALE` for a rename that took effect. Recording each such GETATTR would cost a commit.
- COPY from beyond the end of the source gives `NFS4ERR_INVAL`, as RFC 7862 requires.
