# A listing showed one frame under its temporary and its final name

**Found by** the independent test of known issues, find 23.

**Symptom.** A tenth of the listings beside a publisher had one inode twice.

**Cause.** A name that a rename has replaced must be listed, and the earlier name had already been returned.

**Fix.** A mount reads 65,536 entries ahead. If a link appears again among them, it reads the earlier name again, and drops or updates it.

**Test.** `MountListingTest.ReplacedFramesAppearUnderOneName` failed before the fix.

**Cost.** The first entry of a large directory needs up to 64 pages.

**Second fix,** for two names in different batches. From feature version 3 an entry keeps the target that a rename has replaced. If a link of an earlier batch appears
again, the client reads that previous target, which the name had during the listing, and returns it. `ListingBatchTest.ReplacingLinkAppearsInOnlyOneBatch` and
`ExchangedLinksAppearOnce` fail without that. It costs an inode number, a type and a link id per replaced entry, and one request per repeated link.

**Still open.** The previous target can have been listed too, after a second replacement or exchanges among three names. Names can also be exchanged hundreds of times during
one batch. `KnownIssueSecondReplacingLinkOfANameAppearsInOnlyOneBatch` is an expected failure. Reading the whole directory ahead would bring back
[unbounded memory](096-directory-descriptors.md).

Such a listing has only names that existed together; the wrong value is the repeated `d_ino`. I listed 500 of 6,000 entries, renamed the temporary
names among them over their frames, and listed the rest. ext4 repeated 221 inodes, and libfuse 3.14's `passthrough_ll` 174.
