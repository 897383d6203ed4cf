# A recovery released the lock of a running reader

**Found by** the independent test of 77e8fd6, which released [the locks of a lost home shard's sessions](lock-after-recover-stays-held.md). No release had it.

**Symptom.** After `recover`, a reader lost its shared lock without an error, and read a mix of old and new content beside an exclusive holder, in 3 of 3 runs.

**Cause.** Only changes and keep-alives report an expiry, and the reader's keep-alives went to the lost shard.

**Fix.** The commit was undone. Asking another shard whether the session is fenced was not tried.

**Test.** The report's script passes without that commit.
