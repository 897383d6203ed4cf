# An open directory's listing failed after a `chmod`

**Found by** the independent test of access control, find 14.

**Symptom.** `readdir` gave `EACCES` after 1,024 of 3,000 entries.

**Cause.** The servers check each page, and directories have no open token.

**Fix.** The mount checks the open. After a refusal it continues that listing as root, or as the directory's owner if root is squashed. A client may
assert those ids in any case.

**Test.** `MountListingTest.OpenDirectoryStaysReadableAfterAChmod` failed before the fix.

**Still open.** With squashing, a directory that belongs to root or that its owner may not read. That needs a token in the protocol.
`MountExportTest.OpenDirectoryOfRootStaysReadableAfterAChmod` is an expected failure.

I considered two fixes and made neither. A token would add a server request to each client's first open of every directory, and would let that client
list new names after the `chmod`. Reading the entries during the open would list a whole directory for every `openat` or `fsync` descriptor.
