# Another mount's rename replaced a frame with a file whose write had failed

**Found by** reading, during [an earlier fix](012-rename-publishes-failed-write.md). An independent tester (a model) of mounts reproduced it.

**Symptom.** A writer's session expired, the writer exited with 0, and another mount's rename replaced the frame with 0 of 1,000 bytes.

**Cause.** `LostWrites` existed only in the writer's mount.

**Fix.** The mount stores a [loss mark](../../design/loss-marks.md) in the inode before `close` returns, and the shard refuses to let that file replace another.

**Test.** The two tests `MountLossMarkTest.AnotherMountReplacesNoFrame*` failed before the fix. `LossMarkTest` covers the rules of the shards. The report's script passes.

**Cost.** Two fields of the inode row, a field of `SetAttributesRequest` and a check, all of feature version 5. A failing `close` waits for one commit.

[A daemon that dies](dead-daemon-stores-no-mark.md) was fixed later.
