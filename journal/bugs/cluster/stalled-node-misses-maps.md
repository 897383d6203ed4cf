# A node with a stalled disk installed no map after an upgrade

**Found by** the independent test of maintenance procedures, find 6.

**Symptom.** The node kept serving, and denied a snapshot and `O_TMPFILE` for as long as the stall lasted.

**Cause.** Before a new feature version, it waited without a limit for the write of its manifest.

**Fix.** The wait ends when the disk counts as stalled, as it does when the write fails.

**Test.** `StalledManifestTest.NodeInstallsTheMapsOfANewFeatureVersion` failed before the fix.

**Cost.** If that node stops before the write finishes, its manifest does not keep the older release from starting.
