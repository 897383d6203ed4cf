# A refused `flock` upgrade released another thread's grant

**Found by** a lead of the second independent test of clients.

**Symptom.** In a unit test, two threads upgraded one shared lock, and the unlock of the first followed the grant of the second.

**Cause.** A refused upgrade released whatever its owner had.

**Fix.** It keeps a lock of the requested type.

**Test.** `OpenFileTest.RefusedFlockUpgradeKeepsTheGrantOfAnotherThread` failed before the fix.
