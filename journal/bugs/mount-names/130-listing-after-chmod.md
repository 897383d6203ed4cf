# An open directory's listing failed after a `chmod`

**Found by** the independent test of access control, find 14.

**Symptom.** `readdir` gave `EACCES` after 1,024 of 3,000 entries.

**Cause.** The servers check each page, and directories have no open token.

**Fix.** The mount checks the open. After a refusal it continues that listing as root, or as the directory's owner if root is squashed. A client may
assert those ids in any case.

**Test.** `MountListingTest.OpenDirectoryStaysReadableAfterAChmod` failed before the fix.

**Second fix.** With squashing, that failed for a directory of root, and for one that its owner may not read. The open now obtains a *listing proof*, with which
that credential can read the directory's names without a check. `MountExportTest.OpenDirectoryOfRootStaysReadableAfterAChmod` and
`OpenDirectoryStaysReadableWithoutAnyPermission` failed before. `ExportChangeTest.ListingProofGrantsOnlyTheNamesOfOneDirectoryToOneCredential` checks its scope.

**Cost.** With squashing, one request for a mount's first open of a directory, and for each open of its root. Like a descriptor, a proof does not expire.

**Limits.** A descriptor has no proof if a node of an earlier release answered its open, or if squashing began later. A `.snapshot` directory ignores proofs,
because the credentials select its entries. Those listings continue as the owner.
