# Leases: one per directory, apart from the reads

## Problem

A launch is 200 lookups and a `stat` through a mount is one lookup per component plus a getattr. Each was a round trip
and a ReadIndex round. They must be cached without a mount ever showing a moved directory twice.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| No recall: a change waits for expiry | `ls` followed by `touch` would wait a second. |
| A lease per inode and per name | A listing of 20,000 files logs 20,000 marks, `rm -r` recalls once per file, and a launch after an expiry needs all 200 reads again. |
| Volume leases from each shard to each gateway | Renewals cost lanes times shards messages per period even when idle, and one unavailable shard voids every client's whole cache. |
| **A lease per directory that also covers the files created in it** | Chosen. One constantly written file keeps its directory uncached. |

A file's inode is on the shard of the partition in which it was created, so the directory's shards can vouch for it, also
after it has been renamed elsewhere.

## Acquisition is not part of a read

The client acquires the lease with a request of its own, and may cache any reply to a read that it sends afterwards. No
read handler knows about leases. A grant carries an epoch that lasts until the next change, so renewing an expired
lease revalidates everything cached under it with one round trip.

The first version acquired a lease at the second miss in a directory, and renewed an expired one before any lookup there.
A search path visits each directory with one miss and one hit, so a cold launch sent more requests than with no cache.
A lease is now acquired when a *name* is read again, and renewed only for a name that is cached. A listing with
attributes acquires it first, because lookups of its entries nearly always follow.

## What a change pays

The step that would change a leased directory fails, starts the recall, and is retried. That is one check in three places
(local commit, prepare, inode mutation), and it is atomic with the change, so no lock is held across a recall. A directory
is leased only after 300 to 600 ms without a change, and each recall doubles a penalty from 0.5 to 8 s, so a directory
that changes about once a second stops being leased. A lease that lasted a second resets the penalty.

The penalty first grew to 32 s, was reset only after 5 s, and clients retried at most every 4 s. An ancestor in which
directories were created now and then stayed unleased. `stat` as the fourth `posix_bench` workload of 3 s, alternately, on
a machine that was busy at idle priority: 61,176, 71,098 and 60,684/s before; 83,029, 71,659 and 96,671/s after.

A dead holder, a dead gateway or a new leader delays the first change of a leased directory by up to 1.1 s, and nothing
else. A shorter lease would shorten that stall and multiply the renewals.

The workload `recall` [measured this](../docs/benchmarks.md#recalling-a-lease) with 8,000 sessions at 75fbd58, on a quiet
32-core machine. A pair of moves, into the leased parent and out again, had a p50 of 17 to 21 ms. With one holder it was 9 ms,
in one run on a busy machine. The slowest pair took 697 to 714 ms when half of the holders were stopped for 1.2 s at a time,
and 1,631, 1,138 and 699 ms when a node was killed. Two of those exceed 1.1 s; a pair is two changes and also waits for any
election, and these shares were not separated. No lookup of a running session took more than 40 ms. A run has only 5 or 6 pairs.

## Path leases

With one lease per directory, a `mkdir` in an ancestor recalled every client that walks through it, and the penalty then
made each of their walks pay a round trip for up to 8 s. The same held for every parent of the directory that `tar` or
`cp` was filling. A second lease covers only the permissions and the existing subdirectories, so creates do not touch it.

| Option | Why not |
|---|---|
| A scope field in the lease messages | Release 0.1.0 refuses unknown fields, which would break a rolling upgrade. The scope selects the method id. |
| A spare bit in the directory's id | An old leader would grant a lease on a directory that does not exist, and never recall it. |
| A table of its own for the logged mark | An old leader would not see it. The mark has a longer key in the same table, which an old leader reads as a content lease. |

A recall names no scope. The client has one holder id per scope, so a content recall does not disturb its paths.

In a trace of `tar x` with 135 files, 253 of 412 lookups are answered by the daemon. The other 159 are the names that are
about to be created, and the first walks into new directories.

## Listings and whole directories

A listing that is repeated is cached under the content lease, because an interpreter lists each directory of its search
path at every start. After eight misses under a lease, the client reads up to 256 entries with attributes. If those are
all, it also answers every later miss. The limit bounds the waste in a large directory to one page per lease.

## Supplementary groups

Every lookup by a user other than root read `/proc/<id>/status`, also when the cache answered it. A cached lookup now skips
that unless the answer depends on the groups: the caller is not the owner, its primary group differs, and the search bits
of group and others differ. The benchmarks run as root, so they never showed this cost.

## The kernel caches nothing

A kernel entry timeout starts when the calling thread processes the reply, which can be arbitrarily late, and
invalidating an entry takes the parent's lock, which the mutation that caused the recall may hold. So kernel timeouts are
zero by default, and the cache is in the daemon.

`FUSE_NOTIFY_INC_EPOCH` takes no lock, but makes the kernel discard each dentry instead of revalidating it. That would
detach mounts below the directory, and drop the inodes with their cached pages, at every recall. It was not built.
