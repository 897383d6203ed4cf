# pynfs, Connectathon and fsx

Three local nodes. pynfs 4.1 with `--minorversion 1 --maketree --rundeps all` passes 172 of 183.

| Failing tests | Cause |
|---|---|
| DELEG1, 2, 3, 5, 6, 7, 8, 23 | They require a delegation. Delegations are optional, and OPEN refuses them with a reason. |
| DELEG24, 25 | They require the attribute `open_arguments` and a write delegation. |
| COUR2 | It expects that a second client gets a lock 40 s (the lease and 10 s) after the holder fell silent. A holder has 60 s to reconnect, so its locks are kept for 120 s. |

COUR2 could pass with a longer advertised lease. Linux renews at two thirds of the lease L, so state must be kept for
2L/3 + 60 s, and that is below L + 10 s only if L exceeds 150 s. A dead client would then block others for longer than it
does now. COUR3, COUR5 and COUR6 pass because a share reservation, unlike a lock, binds only while its lease is current.

Connectathon's basic, general, special and lock tests pass with Linux 6.1; the lock test warns that the client lets a
partly locked file be mapped.
fsx ran with `nconnect=4`: 10,000 operations with the defaults, 1,500 on a file of 8 MB with operations of up to 2 MB,
and 5,000 with direct I/O. Another run of 45 s (27,299 operations, one connection) passed while the three nodes were killed
and restarted in turn, 11 times in all; the client reconnected to its restarted node.

At 3813117, pynfs and Connectathon gave the same results. Three fsx processes made 191,534 operations on a floating
address with `nconnect=4`, through 20 kills, pauses and partitions. `mount -t nfs HOST:/ /mnt` with Debian's `mount.nfs`
chose 4.1 and transfers of 1 MiB.

## Review against the specification and the client

The text was the working group's revision of RFC 8881 (draft-ietf-nfsv4-rfc5661bis, from its repository), because the
published RFC was available only in excerpts. Its sections on slots and retries, state ids, `change_info4`, OPEN, CLOSE,
LOCK, READDIR, RENAME, SETATTR and WRITE were compared with the code, and so were the matching parts of `fs/nfs` in Linux
6.1. The sections on EXCHANGE_ID and CREATE_SESSION were not read; pynfs covers them.

- **Fixed:** a LOCK that raced with CLOSE left a lock that no state id could release. "The server MUST return failure if
  any locks would exist after the CLOSE."
- **Fixed:** Linux keeps its access cache and names only if `change_info4` is atomic and starts at its own value, which
  failed with `nconnect` ([NFS opens](../design/nfs-opens.md#change_info4)).
- **Left:** the differences that [docs/nfs.md](../../docs/nfs.md#conformance) lists. Completing the attributes of READDIR
  entries was written and dropped: they are also absent when the caller may not search the directory.
- **Not set:** `OPEN4_RESULT_PRESERVE_UNLINKED`. It would spare Linux its `.nfsXXXX` names, but with it Linux also accepts
  a cached name whose inode has no link.
