# A mount became writable after `remount,ro`

**Found by** [a review](../../reviews/upgrade-daemon-and-task.md) (K42).

**Cause.** The daemon remounted when its export became writable, whoever had set the flag.

**Fix.** The daemon sets the flag only on the superblock, and `remount,ro` also sets that of the mount. The daemon now leaves such a mount read-only, and logs that.

**Options.** `mount -o remount,sync` repeats `ro`, and leaves the same state, so no rule can serve both commands. An earlier attempt was undone for that reason; this one prefers the narrower access.
Never remounting would make an administrator visit every mount after `--read-write`.

**Tests.** `RemountedReadOnlyMountStaysReadOnly` failed without the fix. `MountKeepsItsSyncFlagWhenItBecomesWritable` required the opposite, and now clears the mount's own flag first.

**Cost.** After any remount of a read-only mount, it needs `remount,rw`.

**Remains.** Before Linux 5.12 the daemon cannot clear the mount's flag, so it remounts as before.
