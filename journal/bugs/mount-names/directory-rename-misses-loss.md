# A directory's rename omitted the lost write of an evicted or hidden file

**Found by** reading, during [an earlier fix](119-directory-rename-publishes-empty-files.md). An independent tester (a model) of mounts reproduced the first case.

**Symptom.** The rename succeeded with an empty frame below it, once the kernel had evicted that file's inode. It also did if another client had moved the file into a subdirectory that the caller could not list.

**Cause.** The rename skipped each loss without a kernel node, and took a failed search for one that had found nothing.

**Fix.** The release of a handle records the path of a file with a loss, and the rename verifies that path as it does a node's. After a failed search it returns the loss.
Searching the tree for every evicted file would have made each later rename of a directory list its whole tree.

**Test.** The two tests `MountLossMarkTest.DirectoryRename*` failed before the fix. The report's script passes.

**Cost.** A rename of a directory that the caller cannot list completely also returns the loss of a file that another client has moved elsewhere.
