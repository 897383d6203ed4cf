# A mount with over 1,048,576 open files expired

**Found by** an independent tester (a model), in find 4 of the test of limits.

**Symptom.** Opens beyond that number succeeded, and 70 s later the mount had lost its locks. It then opened all files again at once, and grew from 3.7 to 11.5 GiB.

**Cause.** The servers refuse a keep-alive with more held inodes, and the client had no limit. The recovery started one task per handle.

**Fix.** An open or create that would hold a further inode fails with `ENFILE`. Running creates count. The recovery opens 1,024 handles at a time.

**Test.** `SessionTest.RefusesToOpenAnInodeBeyondItsLimit`, with a limit of one. It needs the new option, so it was not run without the fix. The tester's script takes 6 GiB and was not repeated, so the recovery's memory is not measured.

**Cost.** If 1,024 handles are on unavailable shards after an expiry, the others are opened only when they are used or those shards return.
