# `export list` and `snapshot list` answered from an old map

**Found by** the independent test of the operator's tools.

**Symptom.** Through a node in a minority, both omitted acknowledged changes and exited with 0.

**Cause.** The commands printed the map of any node that answered.

**Fix.** Every `export` and `snapshot` command first has the controller confirm the map's version.

**Test.** `SnapshotBackupTest.MinorityDoesNotListAnOldMap` failed without the fix.

**Cost.** Without a majority of the controller, the listings and `snapshot diff` fail after 10 s.
