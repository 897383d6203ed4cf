# A working directory stopped following moves

**Found by** the independent tests of studio workflows, find 7, of access control, find 4, and of mounts, find 14.

**Symptom.** A write to `../..` replaced a file of the old parent.

**Cause.** The checks ended at `EACCES` or after 30 attempts, and used only the first visitor's credentials. A client that is limited to an export had
no proof for the new parent.

**Fix.** The checks continue at growing intervals of up to 60 s, with the credentials of the last eight users. `GetParentRequest` returns a parent
inside the export with its proof.

**Test.** `MovedDirectoryTest.WorkingDirectoryFollowsAfterItsParentWasPrivate`, `WorkingDirectoryFollowsWithTheRightsOfALaterUser` and
`MountExportTest.WorkingDirectoryFollowsIntoAParentThatWasNotLookedUp` failed before the fix.

**Cost.** A new method, and one or two requests per interval for each watched name without a lease.
