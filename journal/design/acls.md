# POSIX ACLs

## Problem

`cp -a` and `rsync` stored an ACL's mask as the group's mode bits. After a migration, a user whom an ACL denied could read a plate.

## Design

`Permissions` and `Attributes` hold the ACLs by value, so splits, snapshots, leases, transactions and `fsck --repair` needed no change. A shared table would need reference counts across shards.
The access ACL omits the three entries that the mode has, so `chmod` cannot make the two disagree. `fsck` keeps a hash per directory.

**511 entries, not 32.** After a refused ACL, the copying tools report an error and still set the mode, so a low limit would bring the bug back. No ext4 file exceeds this one.
The largest listing page is about 8 MiB, half of the frame limit.

**An empty mask disables the ACL,** as in Linux, whose own check decides `access` on a mount. Each conversion that can empty a mask must allow for that: `.snapshot`, and an NFS ACL with only denials.

**A full cluster** treats a growing ACL like a longer name, so a user can still be excluded until the margin is exhausted.

## Mounts of 0.4.0

The gateway recognizes them by the transport version, and strips the ACLs.

| Option | Defect |
|---|---|
| The true mode, and no lease | A copy turns the mask into group rights, the kernel opens special files by the mode, and one default ACL on a show ends all caching below it. |
| A mode that is safe for every entry | One read-only reviewer takes the right to write from the owning group. |
| **Chosen:** the owning group's rights; no lease only if an entry grants less; the safe mode for special files | `access` and `chdir` ignore such an entry. |

The same check now hides `ClusterFeatures::fingerprint`, which 0.4.0 cannot decode.

## Requests of the kernel

With `FUSE_POSIX_ACL`, each permission check of a non-owner forgets the cached ACL and reads it again. Only an attribute timeout avoids that. Without the flag, the kernel would refuse what an ACL grants.
The daemon answers from the preceding attributes, without starting an operation. An ordinary user at depth 9, with or without ACLs:

| | FUSE before | FUSE after | Server before | Server after |
|---|---|---|---|---|
| Warm `stat` | 19 | 28 | 0 | 0 |
| Publish | 63 | 93 | 4.03 | 4.02 |

The machine was too loaded for times.

Once a node's ACLs have changed, a delayed reply could make the last attributes older than the caller's, so the daemon reads them from its cache or a server.
A check that has read the mode before a removal of the ACL would take the mask for the group's rights. It therefore gets an ACL of three entries, as does every caller whose kernel stack is unreadable.

The kernel keeps an ACL until the next lookup, `stat` or permission check, so `fgetxattr` can be out of date. An invalidation before each reply would prevent that, but was not built:
it also makes the kernel ignore concurrent getattr replies, on which file sizes depend. Attribute timeouts will need an invalidation at every recall of permissions.

## NFS

A set ACL is accepted only if it is equivalent. In both models one principal decides a right, so it suffices to compare all pairs of principals. A test compares 20,000 random lists with the evaluation of RFC 8881.
A request for two rights can still be refused when two group entries grant one each, which only narrows.

## Tests

- The first comparison with ext4 failed at call 91: `make_attributes` omitted the ACLs.
- Two of three seeds then matched for 10,000 calls. The third differed at call 9,355, without an ACL: a non-owner's `chown(-1, -1)` of a setuid file succeeds without an effect, where ext4 gives `EPERM`.
  The kernel sends the same request before a write.
- Over NFS, `access` refused the right to execute a FIFO of mode 0750 to its owner. The comparison does not ask for that right there.
- Linux 6.1 matched for 1,000 calls through mounts. Eleven simulation seeds with ACLs passed, and seed 7 found both planted bugs.
- A mount of 0.4.0 obeyed ACLs on a new node, and on one that was upgraded from 0.4.0.

[The independent test](../reviews/acls.md) has later results, and what has not run.
