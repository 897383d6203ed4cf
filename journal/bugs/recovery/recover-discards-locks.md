# `recover` discarded locks without telling their holders

**Found by** the third independent test of the operator's tools.

**Symptom.** Two mounts held one lock, and the first overwrote the second's synced data. A discarded unlock left its lock held. A mount with an open file kept serving its discarded content.

**Cause.** Sessions outlived the rollback of the state that they relied on. The survivor cannot know which sessions took locks in the discarded entries.

**Fix.** From feature version 3, a recovered shard logs that it must fence every home shard. Each home shard ends all of its sessions once per recovery. Until that fence is logged, the
recovered shard refuses that home shard's changes of files and locks with a transient error. The command then waits 5 s, so that idle mounts have a new session when it returns.

Ending only the sessions with open files on that shard was rejected: a recovered home shard has no reports, and later ones include files that were opened after the recovery.

**Test.** `LostNodeTest.DiscardedLockFencesItsHolderAndDiscardedUnlockIsRepeated` failed without the fix. Both of the report's scripts pass.

**Cost.** The recovery of one shard expires every session of the cluster. Waiting changes, and descriptors with locks or unwritten data, get `EIO`.
A session whose home shard has no survivor [could not write](lost-home-shard-blocks-mount.md) to recovered shards.
