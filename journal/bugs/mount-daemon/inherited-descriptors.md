# The daemon kept the descriptors of its caller

**Found by** the independent test of a studio's work, find 7.

**Symptom.** After `flock setup.lock reelfs mount ...` had exited, the lock stayed held, and the file system of that lock stayed busy.

**Cause.** The daemon replaced only descriptors 0 to 2.

**Fix.** It closes all others directly after the fork, except the status pipe. `reelfs cluster start` already did that for its nodes.

**Test.** `DaemonKeepsNoDescriptorOfItsCaller` failed before the fix. `daemon_keeps_inherited_descriptors.py` passes.
