# A removed file kept its space

**Found by** the independent retest of [the hold of `O_PATH` files](../mount-names/131-removed-mount-descriptors.md), find 1. No release has it.

**Symptom.** After an `O_PATH` open, a remote size change, a read and a removal, the file was not reclaimed within 150 s.

**Cause.** The size refresh creates a second dentry, which prevented the FORGET that ends the hold.

**Fix.** That lookup counts as a second name, and ends a hold. A file that has had several links is not held either, because an inotify watch can keep its
node; no test covers that.

**Test.** `MountSemanticsTest.RemovedFileIsReclaimedAfterASizeRefresh` timed out before the fix. The report's script passes.

**Cost.** `O_PATH` descriptors of those files give `ESTALE` after a removal again.
