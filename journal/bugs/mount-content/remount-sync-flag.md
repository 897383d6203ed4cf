# The remount of a writable export dropped `sync`

**Found by** the independent retest of the mount's names, a lead.

**Symptom.** A read-only mount with `sync` lacked that flag after its export had become writable.

**Cause.** A remount replaces `MS_SYNCHRONOUS`. It cannot change `dirsync`, which is not in `MS_RMT_MASK`.

**Fix.** The mount passes the flag on.

**Test.** `MountExportTest.MountKeepsItsSyncFlagWhenItBecomesWritable` failed before the fix.
