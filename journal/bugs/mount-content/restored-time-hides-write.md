# A write with a restored modification time was invisible to other mounts

**Found by** an independent tester (a model) of the caches, find 1.

**Symptom.** A program overwrote a file and restored its time with `futimens`. A mount that had the file open kept the old bytes, also under a lock, so two locked increments left 1.

**Cause.** The write and its times were one step of the change counter. `ChangeHistory` takes one step that keeps the size and the modification time for a change of other attributes.

**Fix.** The shard counts two steps if the time is the previous one. Running mounts have the same rule, so it is not changed there.

**Test.** `MountOpenFilesTest.WriteWithARestoredTimeIsVisibleOnAMountThatHasTheFileOpen` failed before the fix.

**Cost.** The writer's mount drops its own pages of that file at the next open or lock.
