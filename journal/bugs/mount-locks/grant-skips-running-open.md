# A lock's grant skipped a file whose open was running

**Found by** reading, during [an earlier fix](grant-keeps-old-size.md). A test with a delayed reply then reproduced it.

**Symptom.** One thread opened a file. After the open had read the attributes, another client appended under a lock file, and a second thread was granted that lock.
The open then returned with the old size, although both orders of the two calls require the new one.

**Cause.** A grant refreshes the files that have a handle, and an open gets its handle last.

**Fix.** The mount counts the refreshes of its grants. An open that has overlapped one adds its handle, so that later grants cover it, and refreshes its file once more before it replies.

| Option, not built | Why not |
|---|---|
| The grant waits for running opens | An open on an unavailable shard would block every lock of the mount. |
| The open repeats until no grant overlaps it | Frequent locks would starve it. |

**Test.** `MountDelayedLockFileTest.HolderHasTheSizeOfAFileWhoseOpenOverlappedTheGrant`.

**Cost.** One more read of the attributes, for an open that overlaps a grant on its mount.

## Creates and truncating opens

The kernel sets its size after the reply to these, whenever the caller next runs, so no refresh before the reply helps.

- A create is followed by a getattr for a permission check, which the mount answered from the create's attributes. If a grant has overlapped the create, that getattr now refreshes the file first.
- Nothing follows a truncating open. So a grant waits for the replies to those that are running, within its usual timeouts. If such a file is no longer empty, it then waits until the caller has run and the inode lock is free.
  It does not wait for an open with `O_WRONLY` and without `O_APPEND` if the file has no readable descriptor, because no call then uses the kernel's size.

| Option, not built | Why not |
|---|---|
| A grant waits for creates too | Every frame's create would delay the locks of its mount. |
| `ESTALE`, or a second truncation | Another client can have seen the first truncation, and would lose its write. |
| No `FUSE_CAP_ATOMIC_O_TRUNC` | Each such open needs a second commit, and a restarted daemon keeps the old connection's flags. |

**Tests.** `HolderHasTheSizeOfAFileWhoseCreateOverlappedTheGrant` and `...WhoseTruncatingOpenOverlappedTheGrant` failed without the fix.
A first version of the former delayed the create's reply, and passed without the fix: the file had its handle by then, and the getattr returned the size that the grant had read.

**Cost.** One more read of the attributes for a create that overlaps a grant. A grant can wait for the commit of a truncation.

**Remains.** The wait for the caller reads `/proc`, and takes any sleep for progress. If the opener is delayed between the reply and its return for the whole of a grant, and is invisible or asleep,
the kernel's size is 0 until the next grant or getattr.
