# The offset after an append under an exclusive lock was wrong

**Found by** the independent test of studio workflows, find 6.

**Symptom.** 19 of 20 offsets pointed to another record.

**Cause.** The kernel's size was refreshed only for readable descriptors.

**Fix.** Every open and lock refreshes it.

**Test.** `MountSizeOrderTest.OffsetAfterAnAppendUnderALockIsTheEndOfTheFile` failed before the fix. The report's script passes.

**Cost.** A lock of a write-only descriptor reads the attributes.

**Still open.** Without a lock the offset omits other clients' appends: the reply to a write has no offset.
