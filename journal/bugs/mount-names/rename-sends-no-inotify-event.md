# A local rename over a watched file sent no inotify event

**Found by** the independent test of a studio's work, find 6.

**Symptom.** An editor saved by rename, and a watcher on the same machine got no event, if the kernel had dropped the file's dentry.

**Cause.** To save a round trip, the mount answers the lookup of a rename's destination with `ENOENT`. The kernel then knew no replaced inode, although the watch kept one.

**Fix.** The node table indexes files by their last name, and such a name gets a real lookup. The publish of a new frame sends no further request.

| Option | Result |
|---|---|
| Always look the destination up | Exact, but one more round trip for every publish |
| Rename without replacing, and repeat the call after `EEXIST` | Not built: it uses up the kernel's only repetition, so a second race would give `ESTALE` |
| The index | One copy of the name for each cached file |

**Test.** `RenameOverAWatchedFileWithoutADentrySendsAnEvent` failed before the fix. `local_rename_sends_no_inotify_event.py` passes.

**Still open.** The event is missing if the mount last saw the watched file under another name: a second hard link, or its name before a remote rename.
`RenameOverAnotherLinkOfAWatchedFileSendsAnEvent` is the expected failure.
