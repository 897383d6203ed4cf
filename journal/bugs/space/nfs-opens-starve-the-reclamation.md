# Read-only NFS opens stopped the reclamation beside a nearly full disk

**Found by** an independent tester (a model) of the operator's tools, on three nodes of which one had 20 or 28 MiB left.

**Symptom.** One NFS machine opened about 1,100 files per second for a minute. Files of its home shard that were removed afterwards freed nothing in 240 s.
With a snapshot, the `rmdir` of a newer directory waited for up to 192 s beside that reader. That part was a regression of [the previous fix](removals-starve-the-reclamation.md).

**Causes.**

- Every step was charged against the write rate, also those that never wait for it. The opens logged about 270 KB/s against a rate of a few KiB/s, and the reclamation waited for that whole debt.
- A removal that waited for the rate assumed that a snapshot has every inode of another shard.

**Fix.** Steps that change leases, sessions or NFS state are not charged. The space that they keep lowers the rate through the next measurement. Before a removal is refused for the rate, it asks the inode's shard whether a snapshot may have the inode.

| Option | Result |
|---|---|
| Exempt the steps that write only those tables | Built first, without any effect: an NFS open also writes its request record. |
| Bound the debt at a few seconds of the rate | Not built. It would forgive most of a large step, and the reclamation would still wait that long for each file beside a reader. |
| Charge those steps with up to half of the rate | Not built. It needs a second account, and only halves the speed of the reclamation. |

**Tests.** `NfsWriteRate.OpensDoNotDelayTheReclamation` fails without the fix. `MinimumWriteRateTest.NewDirectoryOfAnotherShardIsRemovedBesideASnapshot` waited 14.3 s. The tester's script passes in both modes.

**Cost.** A nearly full disk receives those steps in addition to its rate. While a shard is in debt, the removal of another shard's inode beside a snapshot takes one more round trip.

## The seeds with small disks

The 318 multiples of 11 up to 3,500 ran before and after the fix, with other changes in between. The fix neither ends these failures nor shows a clear effect on them.

| Failure | Before | After |
|---|---|---|
| The writes exhausted a disk | 1749, 2057, 2629 | 2222 |
| [The writes did not finish](writes-to-small-disks-do-not-finish.md) | 1848, 2189, 3234, 3300 | 1848, 2189, 2904, 2915, 3289 |
| A call that adds nothing got `ENOSPC` below the margin | 957 | 957, 2057, 3234 |

In the last row, seeds 957 and 3234 have snapshots, and 2057 renames to a longer name. The manual allows that error for such a rename and for a file that a snapshot may have, but the checker does not, and it was left strict.
In each of the three exhaustions before the fix, a shard transfer had failed within the last 13 s. They were not traced further.
