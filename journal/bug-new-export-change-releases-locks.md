# A change of the export around a file released its NFS locks

**Found by** the independent retest of exports, find 1.

**Symptom.** After `export add`, `export remove` or a move between exports, a second process read a locked file. Another client then got the lock, and the holder got `EIO`.

**Cause.** The [fix for nested exports](bug-058-nested-exports.md) put the present export into a file's handle, so Linux made a second inode. The server had one open for both handles, which the first CLOSE ended.

**Fix.** From feature version 3, each handle has its own opens. A file also inherits the export root of its directory's handle, unless that would give it other rules.

**Tests.** `NfsExportChange.CloseOfASecondHandleKeepsTheLocksOfTheFirst` and `FileKeepsItsHandleWhileItsRulesAreEqual` failed before the fix.

**Cost.** A second search of ancestors for a directory whose handle names a removed export. A file handle that was issued while the rules were equal follows later changes of the earlier export, not of the present one.

**Remains** (from reading). An open from before feature version 3 has no export root, so it is still shared. Linux caches two handles of one file separately.
