# Any user of a node could read private small files from the metadata store

**Found by** the independent test of access control, find 12.

**Symptom.** User 65534 found the content of a file of mode 0600 in a table file.

**Cause.** RocksDB creates its directory and files with the process's umask. The node's other files have mode 0600.

**Fix.** Opening a store sets its directory to 0700, which also corrects existing nodes.

**Test.** `CredentialsTest.OtherUsersOfANodeCannotReadItsStores` failed before the fix. The report's script passes.
