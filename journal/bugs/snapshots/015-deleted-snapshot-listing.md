# A deleted snapshot ended a listing without an error

**Found by** the independent test of snapshots, find 3.

**Symptom.** `rsync --delete` from that snapshot erased live frames.

**Cause.** The mount turned `ESTALE` into `ENOENT`, which the C library takes for the end of a directory.

**Fix.** A listing gives `ENOENT` only if the servers report a link count of 0. Lookups and getattrs in a snapshot keep `ESTALE`.

**Test.** `MountListingTest.DirectoryOfADeletedSnapshotIsStaleAndNotEmpty` failed before the fix.

**Cost.** Listing a directory that another client has removed gives `ESTALE` once it has been reclaimed. [A later fix](../mount-names/removed-directory-listing.md) removed that.
