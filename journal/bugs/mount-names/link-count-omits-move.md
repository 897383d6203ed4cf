# `stat` returned a link count that its directory never had

**Found by** the simulation, once it could delay the resolution of committed intents.

**Cause.** A reader waits only for the intents from before its arrival. During that wait a subdirectory was moved out, and then another was moved in. The reader saw only the second change.

**Fix.** The reader of an unsplit directory waits again if it finds a newer intent. Its third attempt locks the partition.

**Test.** `ContentionTest.LinkCountIncludesAMoveThatPrecedesACountedMkdir` failed without the fix.

**Cost.** Beside continual cross-shard changes of an unsplit directory, a `stat` waits longer, and suspends them until those in progress have ended.
