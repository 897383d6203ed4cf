# Restricting an export restricted nothing

**Found by** the independent test of access control, find 5.

**Symptom.** After `export add` with the networks in another order, or with one of them, root still removed files.

**Cause.** Only an equal list of networks was replaced, and the older of two equally specific exports won.

**Fix.** An addition takes its networks from the other exports of the path. Mounts and NFS share `select_exports`, which gives stored duplicates
the restrictions of both. Before feature version 3 the command refuses an addition that an older controller would store as a duplicate; that has no test.

**Tests.** `ExportChangeTest.RuleOfANetworkIsReplacedWhateverTheOtherNetworksAre` failed before the fix. `ExportView.StoredDuplicatesGiveTheRestrictionsOfBoth` was written after it.
