# Independent test of ACLs

[The design](../design/acls.md), tested on three nodes with two current mounts and one of 0.4.0.

## Findings

| Finding | Evidence | Result |
|---|---|---|
| A mount of 0.4.0 showed `u:4001:-,u:4002:rw,g::-,o::r` as 0604. Its `chmod u+x` then emptied the mask, which disables the ACL, and user 4001 read the file. | Real processes | Such an inode shows the restrictive mode. `RelativeChmodOfThePreviousReleaseKeepsADenial`. |
| A permission check that overlaps an ACL's removal was recognized by a kernel stack that was read before the caller slept, and never if stacks are unreadable. It could then take the mask for the group's rights. | Reading | The daemon waits for the sleep, and treats an unreadable stack as a check. No test forces either case. |
| `cp -a` through a mount of 0.4.0 makes a copy that the denied user reads. | Real processes | A known issue. Only the restrictive mode would prevent it, and that would lock every other user out of a file with one denial. |
| The ninth spelling of a name gets `ENOSPC`. | Real processes | By design; now a known issue. |

## What held

- Four processes with 48 groups repeated `open`, `stat`, listings, FIFO opens, `access` and `fchdir`, while a denial of their user or last group was set and removed.
  No call that overlapped no change had a wrong result: 28,784 on a second mount, 14,573 on the same mount, 55,122 during two node kills, and 7,869 on the mount of 0.4.0, without `access` and `fchdir`.
- `RandomNfsCallsMatchExt4` passes with Linux 6.1. It does not ask for the right to execute a FIFO.
- 8,000 random calls on two mounts matched ext4 during the same kills. `scripts/check-upgrade` passes with three nodes, and both planted bugs are detected.
- Snapshots, on both releases' mounts; an ACL on the root; moved and removed working directories of a non-owner; a moved working directory that 0.4.0 cannot lease.
- 511 entries are stored. 512 and 5,004 give `E2BIG` and change nothing.
- A mount of 0.4.0 created and listed 10,000 names with capital letters in one directory.

## Not run

Sanitizers, the fuzzers' builds, times against the limit of 5%, squashed root, resent NFS SETATTRs with names, and the NFS clients of macOS and FreeBSD.
`MaskNeverBecomesTheRightsOfTheGroupDuringRemoteChanges`, `GrowingAclsEndWithAnErrorAndCanBeRemoved` and the backup test have not been seen to fail without their code.
