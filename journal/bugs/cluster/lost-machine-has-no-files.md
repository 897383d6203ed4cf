# A lost machine could not be replaced without a spare node

**Found by** an independent tester (a model), who followed the runbook.

**Symptom.** The runbook starts the replacement as the same node. Its config file and key were only on the lost machine, as the installation demands, and no command wrote them again.

**Fix.** `node add` with the address and failure domain of a dead node writes that node's files, and changes no map. A node that is merely silent is refused as before, because it may only be restarting.

**Rejected.** Keeping the public files in the site directory does not help an existing installation.

**Test.** `CredentialsTest.LostMachineGetsNewFilesWithoutASpareNode`.

## Smaller faults in the same report

| Fault | Fix | Test |
|---|---|---|
| `issued-names` with CRLF, or without its last line break, hid names. | Both are accepted. | `IssuedNamesMayHaveCrlfAndLackTheLastLineBreak` |
| The CR of a host list made two racks of one. | Control characters are refused. | `OptionValuesAreNotMisread` |
| `import --path /.snapshot/x` created that directory, and hid the snapshots. | It is refused. | The same |
| `export` printed control characters. | They are escaped. | `ExportPathIsPrintedWithoutControlCharacters` |
| `top` repeated the root of a snapshot 256 times. | It shows the live path. | `InodeOfASnapshotHasItsLivePath` |
| `--retention` refused `min`, and `--every` refused `m`. The warning about a repeated host depended on case. | Both accept both; case is ignored. | None |
| `status` advises deleting snapshots for one full disk, after two other remedies, although the cluster has space. | Not changed | |
