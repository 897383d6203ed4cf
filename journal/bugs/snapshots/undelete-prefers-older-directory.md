# `undelete` gave a path to an older directory instead of its last file

**Found by** an independent tester (a model). The directory `latest` had been replaced by a symbolic link before its shot was removed. After `undelete`, `latest/frame` was the obsolete version.

**Cause.** Directories are restored during the selection, and files only after it, so the older directory took the name first.

**Fix.** A directory gets the suffix if a file with its name is already selected. The selection begins with the latest removal.

**Test.** `LastFileOfAPathPrecedesAnEarlierDirectory` failed before the fix. The tester's script passes.

**The fix's own bug.** A second tester found that it also reserved a name that a live directory had, so the removed directory's files did not return into that one.
A name is now reserved only if its lookup fails. `LiveDirectoryGetsTheFilesAlthoughARemovedFileHadItsName` tests that.
