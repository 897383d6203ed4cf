# Outside test suites

Earlier runs are in [promise-check.md](promise-check.md) and [nfs-conformance.md](nfs-conformance.md). The suites are built outside
this repository.

## Method

All suites ran at the same time, each on its own local cluster with one metadata lane and one data lane per node. The machine had 32
cores, Linux 7.3 and a load of 50 to 80 from other work, so the counts say nothing about speed. The data was on a tmpfs, so these
runs cannot detect a missing sync. The NFS client was Linux 6.1 in `tests/cluster/run-in-linux-guest`, with `vers=4.1,nconnect=4`.

| Suite | Revision | Cluster | Arguments |
|---|---|---|---|
| pjdfstest | 85a8aea | 3 nodes, one mount with `--flag suid --flag dev` | `prove -j 4 -r tests` |
| fsx | xfstests 51346b3 | 5 nodes, three mounts | Ten instances: four with the defaults, and one each with `-y`, `-e 1`, `-c 5`, `-U`, `-l 8000000 -o 2000000` and `-Z -R -W -r 4096 -w 4096 -t 4096` |
| fsstress | The same | That of fsx, at the same time | `-p 3 -f sync=0 -v` on each mount, in the same directories |
| pynfs | cd47018 | 3 nodes | `--minorversion 1 --maketree --rundeps all` |
| Connectathon | 3857ed3 | 3 nodes | `runtests -a -t` |
| fsx over NFS | As above | 3 nodes | Three instances: the defaults, and the last two argument lists above |

During both fsx runs, the nodes got SIGKILL in turn, one every 4 to 5 s, and were started again 1 s later. The NFS client had no floating
address, and reconnected to its restarted node. The run on a floating address in `docs/nfs.md` is from 3813117, and was not repeated.

## Results

| | Just before e1b7fd4, 2 minutes of fsx | 46477c6, 4 minutes | bc226a8 with LTO, 8 minutes | 6f7f7a8 with LTO, 8 minutes |
|---|---|---|---|---|
| pjdfstest | 8,798 of 8,798 | 8,798 of 8,798 | 8,798 of 8,798 | 8,798 of 8,798 |
| fsx: operations; node kills | 104,012; 27 | 314,930; 51 | 693,281; 101 | 691,893; 101 |
| fsstress: distinct logged operations | 25,453 | 54,572 | 106,055 | 98,803 |
| pynfs | 172 of 184 | 172 of 184 | 172 of 184 | 172 of 184 |
| Connectathon: basic, general, special and lock | All pass | All pass | All pass | All pass |
| fsx over NFS: operations; node kills | 50,595; 25 | 140,972; 52 | 344,862; 101 | 368,646; 100 |

No fsx instance had a mismatch. fsstress had no EIO, ESTALE, ELOOP, ENOTCONN or hang, and the three mounts then listed the same tree.
Its count includes calls that the mount does not support, such as XFS's ioctls; they were about a fifth of the second run. Every
`fsck` was clean.

This revision of pynfs has one more test than the earlier runs, DELEG26, which requires a delegation. The other eleven failures are
[the known ones](nfs-conformance.md).

## NFSv4.2

With the server code of "Share one confirmation among the lanes of a node", on a disk, and `vers=4.2,nconnect=4,lookupcache=none`. During Connectathon and
fsx, a node was killed about every 7 s.

| Suite | Result |
|---|---|
| pynfs 09f9539, minor version 1 | 174 passed, 20 failed, 31 warned, 5 skipped |
| The same, minor version 2 | 188 passed, 20 failed, 31 warned, 5 skipped |
| Connectathon | All pass; 21 kills |
| fsx, three instances for 4 minutes | 197,822 operations with 11,189 `DEALLOCATE` and 10,838 `ALLOCATE` calls; 35 kills; no mismatch |

The failures are COUR2 and 19 DELEG tests, eight of them new in this revision. The warnings are for delegations and ACLs. fsx copies within one file, for which
Linux sent no `COPY`, so `cp` and `cmp` of 9 MB ran beside it, 96 times. Every `fsck` was clean.

## After the fixes of mapped stores

With a12b62a and the next change to directory renames, on three nodes: pjdfstest passed 8,798 of 8,798. Six fsx instances on two mounts made 176,572 operations in four runs with 25 node kills,
without a mismatch. Three more made 4,510 on Linux 6.1.

Two longer runs filled their tmpfs of 4 GiB and ended with `ENOSPC`. In one of them, two instances first saw an old size and zeros, as a failed buffered write causes
before its error is reported. [A later run](../bugs/mount-content/old-content-after-failed-write.md) reproduced both.

fsx's option `-c` writes to `/proc/sys/vm/drop_caches`, which drops the caches of the whole machine.

## Release 0.4.0

At bc4610e, on a disk. Every `fsck` was clean. fsstress, Connectathon and fsx over NFS were not repeated.

| Suite | Result |
|---|---|
| pjdfstest | 8,798 of 8,798 |
| fsx, ten instances on three mounts for 5 minutes, with the defaults instead of `-c 5` | 519,427 operations; 66 kills; no mismatch |
| pynfs cd47018, minor versions 1 and 2 | 172 of 184, and 186 of 198. COUR2 and the eleven DELEG tests fail as before. |

## Release 0.5.0

Five nodes on a disk, with default mounts, so with the kernel cache. pjdfstest and fsx shared one cluster, so pjdfstest also ran during the kills. fsx ran as an ordinary user on three mounts of an export, with
the defaults instead of `-c 5`. Every `fsck` was clean. fsstress was not repeated.

| Commit | pjdfstest | fsx | Kills |
|---|---|---|---|
| d8f95ada | 8,798 of 8,798 | Nine instances for 4 minutes, because that build of fsx lacked `-U`: 287,111 operations | 51 |
| d8f95ada | 8,798 of 8,798 | Ten for 2.5 minutes: 152,277 operations | 15 |
| 3c0d4862 | 8,798 of 8,798 | Ten for 2 minutes: 340,632 operations | 27 |

No instance had a mismatch.

## pynfs after the fixes of expiry and clones

pynfs cd47018 with minor version 2, on three nodes: 183 of 198 pass, at 3005b7f4 and with [fenced opens](../bugs/nfs/nfs-former-holder-reopens-file.md). COUR2 and the eleven DELEG tests fail as before, and three more:

| Test | Expects | Why it stays |
|---|---|---|
| RECC2 | `NFS4ERR_NO_GRACE` for a reclaim after `RECLAIM_COMPLETE` | A client then opens every file anew, [without a fence](../bugs/nfs/nfs-reclaim-complete-ends-fence.md). |
| EID5f, EID5fb | A new boot ends the session of an earlier one that has no opens | That boot may be a running clone, whose [requests would run twice](../bugs/nfs/nfs-clones-run-requests-twice.md). |

RECC2 now passes: a client other than Linux gets `NFS4ERR_NO_GRACE` if [its machine's row](../bugs/nfs/nfs-lock-without-row-is-not-fenced.md) shows that there is no fence to lift. 184 of 198 pass.

The eleven DELEG tests need delegations, which are optional. The other three are departures from RFC 8881 that a promise requires.
COUR2 expects a conflicting lock 10 s after the lease. Linux is silent for two thirds of a lease, may then be cut off for 60 s, and waits up to 30 s to reconnect. Passing would take a lease of 240 s, and would double the time for which a dead machine blocks others.

## The last runs before release 0.5.0

The revisions and arguments are those above, on a disk, with a load of 80 to 100 from other work. The suites ran at the same time on three clusters, and fsx for 3 minutes. A node was killed every 4.5 s, except under pynfs.
The mounts had five nodes, as in the section on that release. The NFS clients were two User-Mode Linux 6.1 guests, with the recommended options and `nconnect=4`. Only the first column is an optimized build.

| Suite | a2f82ce0 | With the [size refresh for ranges](../bugs/nfs/nfs-lock-holder-zeroes-page.md#ranges) | 945428ab |
|---|---|---|---|
| pjdfstest; kills | 8,798 of 8,798; 35 | Not run | 8,798 of 8,798; 40 |
| fsx on mounts: operations; kills | 51,285; 40 | Not run | 42,829; 41 |
| pynfs, minor version 2 | 184 of 198 | Not run | 184 of 198 |
| pynfs, minor version 1 | 170 of 184 | Not run | 170 of 184 |
| Connectathon; kills | All pass; 70 | All pass; 57 | All pass; 81 |
| fsx over NFS: operations | 49,343 | 76,687 | 38,548 |

No fsx instance had a mismatch, and `fsck` was clean after each run with kills. The kills of an NFS run continued until Connectathon had ended, so fsx saw only a part of them.
pynfs failed COUR2, EID5f, EID5fb and the eleven DELEG tests in each run. fsstress was not repeated.
