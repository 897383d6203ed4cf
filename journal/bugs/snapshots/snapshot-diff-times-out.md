# `snapshot diff` timed out on a directory that was filled later

**Found by** the third independent test of the core, with about 3 million later files.

**Cause.** A page needs one entry, so the listing of a directory that was empty scans all later entries. The command allowed 3 s.

**Fix.** It allows 10 minutes. Silence and refusals still end a call within seconds.

**Test.** `SnapshotTest.DiffWaitsForTheListingOfADirectoryThatWasFilledLater` failed without the fix.
