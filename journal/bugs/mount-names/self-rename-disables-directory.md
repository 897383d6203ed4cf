# A rename onto itself made a directory appear empty

**Found by** an independent tester (a model), in find 8 of the mount's test.

**Symptom.** Another mount had just renamed the directory. A caller outside the daemon's PID namespace renamed the new name onto itself. The directory then listed as empty, and every lookup in it gave `ENOENT`.

**Cause.** The first lookup got an alias, and the second the directory's node. So the kernel sent the rename, and after its success disabled that node as the replaced one.
The mount refused equal names only if it knew the caller's lookups.

**Fix.** For such a caller it returns `ESTALE` if the directory's node is at that name. The repeated call finds the node twice.
The first attempt used the retry of visible callers, which gives aliases, so the repeated call failed too.

**Test.** `MovedDirectoryTest.RenameOntoItselfOutsideTheDaemonsPidNamespaceKeepsTheDirectory` failed without the fix. The tester's script passes.
