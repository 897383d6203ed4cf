# Mounting through autofs hung

**Found by** the independent test of studio workflows, find 2.

**Symptom.** The helper never returned.

**Cause.** The daemon called `setsid` first, and autofs admits only the automounter's process group to a pending mount point.

**Fix.** It calls `setsid` when it reports that it is ready.

**Test.** `GuestMountTest.MountsOnAnAutofsTrigger` failed before the fix.
