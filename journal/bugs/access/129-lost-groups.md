# Callers silently lost supplementary groups

**Found by** the independent tests of resource limits, find 10, and of access control, find 14.

**Symptom.** Members got `EACCES` when the daemon had no descriptors left, beyond 1,024 groups, and as a squashed root.

**Cause.** A failed read of `/proc` counted as an empty list, a long list was cut, and root's was never read.

**Fix.** These give `EIO` and `EINVAL`, and the groups of a squashed root are read. Each descriptor cache uses at most a sixteenth of the limit, and
is emptied at `EMFILE`.

**Test.** `MountPermissionsTest.CallerWithTooManyGroupsIsRefused` and `MountExportTest.SquashedRootHasOnlyTheRightsOfItsGroups` failed before the fix.
`GroupReaderTest.FailsIfTheStatusCannotBeRead` needs the new interface.
