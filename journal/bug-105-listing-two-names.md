# A listing showed one frame under its temporary and its final name

**Found by** the independent test of known issues, find 23.

**Symptom.** A tenth of the listings beside a publisher had one inode twice.

**Cause.** A name that a rename has replaced must be listed, and the earlier name had already been returned.

**Fix.** A mount reads 65,536 entries ahead. If a link appears again among them, it reads the earlier name again, and drops or updates it.

**Test.** `MountListingTest.ReplacedFramesAppearUnderOneName` failed before the fix.

**Cost.** The first entry of a large directory needs up to 64 pages.

**Still open.** Two names in different batches, also after [the buffer was freed](bug-096-directory-descriptors.md), and names that are exchanged
hundreds of times during one batch. Excluding those needs a versioned listing on the servers.

Such a listing has only names that existed together; the wrong value is the repeated `d_ino`. I listed 500 of 6,000 entries, renamed the temporary
names among them over their frames, and listed the rest. ext4 repeated 221 inodes, and libfuse 3.14's `passthrough_ll` 174. A fix is possible, by reading
the whole directory ahead, but it would bring back [unbounded memory](bug-096-directory-descriptors.md). I did not make it.
