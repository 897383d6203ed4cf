# A dead mount was not replaced through `PATH/.`

**Found by** the review of the daemon (K170).

**Cause.** Resolving the final dot needs an answer of the dead daemon, as a final slash does.

**Fix.** Both are removed first. `DeadMountIsReplacedThroughAPathThatEndsInADot` failed before the fix.

**Still open: simultaneous commands stack their mounts.** No lock was built, for these reasons.

- A lock of the mount point cannot cover the detaching of a dead mount, which cannot be opened. It would also deadlock with `flock PATH reelfs mount PATH`.
- A lock of the parent makes every sibling wait for a mount whose cluster is unreachable, and any user who can read the parent can hold it.
- A command that finds itself above another one can only unmount by path, which removes a third mount above it instead.
