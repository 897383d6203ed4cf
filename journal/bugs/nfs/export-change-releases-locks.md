# A change of the export around a file released its NFS locks

**Found by** the independent retest of exports, find 1.

**Symptom.** After `export add`, `export remove` or a move between exports, a second process read a locked file. Another client then got the lock, and the holder got `EIO`.

**Cause.** The [fix for nested exports](../access/058-nested-exports.md) put the present export into a file's handle, so Linux made a second inode. The server had one open for both handles, which the first CLOSE ended.

**Fix.** From feature version 3, each handle has its own opens. A file that the client had open also kept its handle, unless that would give it other rules.
That second part, whose history follows, has been [replaced](export-change-splits-nfs-file.md).

**Tests.** `NfsExportChange.CloseOfASecondHandleKeepsTheLocksOfTheFirst` and `FileKeepsItsHandleWhileItsRulesAreEqual` failed before the fix.

**Two flaws of the first fix,** found by the second independent test of the operator's tools:

- Every file inherited that root, not only open ones. A restriction of the former export then discarded the writes to new files, and one of the present export missed them
  (now `NfsExportChange.LaterFileOfAnEarlierDirectoryHandleFollowsThePresentExport`).
- An open from before feature version 3 serves every handle, so an upgrade still released locks. Such an open now keeps its handle whatever the rules are, and until that version every file has the handle of 0.3.0
  (`NfsUpgradeTest.OpenFileKeepsItsHandleInsideAnExportWithOtherRules`).

Both tests failed before, and the three scripts pass.

That second fix kept only a handle with the root of the directory's handle. Its independent retest moved a directory to another export and back, and two appenders lost 50 of 100 records.
Any handle of an open is now kept. `OpenFileKeepsItsHandleAfterASecondChangeOfItsExport` failed before, and the script passes.
An earlier directory handle also keeps it between two writable exports with other rules, as in 0.3.0 (`OpenFileKeepsItsHandleWhileBothExportsAreWritable`, which failed before).

Keeping any handle was wrong too, as the next retest found: an open through one export got the handle of an open through another. A file's handle and its opens now also have the export root of the directory's handle,
and only a handle from that root is kept. `OpenDoesNotGetTheHandleOfAnOpenThroughAnotherExport` and `OpenFileKeepsItsHandleAfterItReturnsToAnExportWithOtherRules` failed before.

The first of the two flaws now has [another fix](../access/058-nested-exports.md).
