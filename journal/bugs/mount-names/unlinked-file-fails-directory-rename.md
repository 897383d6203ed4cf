# A lost write of an unlinked file failed the renames of its former ancestors

**Found by** the independent retest of file data on mounts, find 4.

**Symptom.** The renames returned `EIO` while the file was open, although they published nothing of it.

**Cause.** A directory rename reports the losses of the files whose last name was below it, and did not check that they still have a link.

**Fix.** It skips a file whose link count is 0 or that has been reclaimed.

**Test.** `MountLostWriteTest.LostStoreFailsADirectoryRenameOnlyWhileItsFileHasALink` failed at 4f340a8. The report's script passes.

**Remains.** A file whose name there was removed, and that has another link elsewhere, still fails the rename.
