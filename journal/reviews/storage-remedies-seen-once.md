# Three remedies that did not apply

Found by the independent retest of storage, which saw each once. The second test of the operator's tools reproduced the third, as its find 2.

**`fsck` printed inode numbers,** although the runbook says to delete the files that it reports. It now scans the entries for the damaged inodes and appends one path of each.
`FsckTest.NamesThePathOfAnUnreadableFileThatHasLeftItsFirstDirectory` failed before. That costs one more scan if there is such damage.

**`--accept-data-loss` failed as "malformed"** during an upgrade, because the controller's leader ran 0.3.0, which lacks the option. The command now says so, and that the running
nodes must be upgraded first. This was traced by reading, and has no test.

**Stripes that only a snapshot held kept `status` degraded** after the cluster got a second rack, with the advice to wait. No placement of 4+2 survives either of two racks, and snapshots are never rewritten.
`status` now names that cause and the snapshots. Until an upgrade is complete the problem does not degrade the health, since the runbook waits for that after each node; afterwards it does.
`FullRackTest.StripesThatNewRacksCannotSpreadNameTheSnapshotsAndDoNotBlockAnUpgrade` failed before, and the tester's script passes.
