# `hidepid` gave `EIO` to non-dumpable callers

**Found by** the independent retest of the mount's names, find 4.

**Symptom.** A daemon without root refused listings, reads and creates of its owner's sftp-server.

**Cause.** Since the fix of bug 129, every failure to read a caller's groups was an error.

**Fix.** A caller whose status file is missing or forbidden gets the groups of the name service. Other failures, such as `EMFILE`, still give `EIO`.

**Test.** `MountSemanticsTest.CallerThatProcHidesHasTheGroupsOfTheNameService` failed before the fix. The script passes.

**Cost.** Groups that exist only in such a process do not apply.
