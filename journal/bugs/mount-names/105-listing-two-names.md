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

## Why the rest needs memory for the whole directory

Take a listing that has returned `a` and `b`, and stops. Both files are then renamed over a name `x` that it has not reached. `x` existed throughout, so it must be listed, or `rsync --delete` deletes its copy.
It has had three targets, and two are listed. The only right answer is the first, a deleted file. With more renames, no fixed number of previous targets has it.

`x` can be any unlisted name, and the listing can stay open for any time. So the client or the servers must keep the first target of every unlisted name for each open listing.
No fix has bounded memory. The other choices are to omit `x`, to fail the listing, or to invent an inode number, and each breaks more programs than a repeated `d_ino`, which ext4 returns too.

**Attempt: read the whole directory ahead.** One constant in an unoptimized build, on 700,000 entries, one run each:

| Read-ahead | Repeated inodes in that history | First entry | Peak memory with one listing | With eight at once |
|---|---|---|---|---|
| 65,536 entries | 1 | 0.4 s | 55 MiB | 165 MiB |
| Everything | 0 | 2.1 s | 421 MiB | 1,936 MiB |

It removes the repetition, and lets any user exhaust the machine's memory with open descriptors. It was not kept. A snapshot for each listing would move that space to the servers, and need a new format and a write for each `opendir`.

**Smaller batches (K77)** are the same bug, and need the same two replacements or three exchanged names. `ReplacingLinkAppearsOnceAfterABatchIsFreed` shows that one replacement does not suffice, as the known issues had implied.
