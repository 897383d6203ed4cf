# A working directory did not follow a move into a private parent

**Found by** the independent test of the clients. It is a remainder of bug 108.

**Symptom.** Another client moved a job's directory into a parent that the job's user could not search. After 70 s, a write to `../result` still
overwrote the former parent's file. ext4 gives `EACCES`.

**Cause.** The mount looked the new path up only with the credentials of the directory's users.

**Fix.** `MoveWatcher` finally tries root's credentials, as if root had entered the directory too. That reveals only the path, as `getcwd` does on a local file system.

**Still open** if the export squashes root, or if the kernel refuses the walk of a daemon without root. An inode records its parent but not its name.
Assuming the old name was rejected without a trial: `getcwd` could then name another directory. A fix needs a request that returns a directory's name without a permission check.

**Test.** `MovedDirectoryTest.WorkingDirectoryFollowsIntoAParentThatItsUserCannotSearch` failed without the fix, and
`KnownIssueWorkingDirectoryFollowsIntoAPrivateParentWithRootSquashing` shows the remainder. Two tests of bug 108 now squash root, because root's
rights would let them pass without that bug's fix.

**Cost.** One more attempt in each check that has failed for all users.

**Fixed in 0.5.0.** The mount now checks the parent [in each path walk](../../design/parent-in-path-walk.md), and reads paths without its callers' credentials. The expected failure became
`WorkingDirectoryFollowsThroughPrivateParentsWithRootSquashing`. A daemon without root gives `ESTALE` for `..`.
