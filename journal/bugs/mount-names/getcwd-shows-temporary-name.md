# `getcwd` showed a temporary name, under which a job saved its frames

**Found by** an independent test of clients. A job that polled `getcwd` during a remote move saved 20 of 20 frames in a new directory `.reelfs-moving-N`.

**Cause.** For a lookup that the kernel may not repeat, the mount [moves the directory under a temporary name](../../design/moved-directories.md) first. It did not know that
`inotify_add_watch` is repeated.

**Fix.** That call and eight others now wait for the relocation, as `stat` does. The temporary name has more than 255 bytes, so no program can create it.

**Test.** `TemporaryNameTest.WatchOfTheNewPathShowsNoTemporaryName` failed before the fix.

**Still open.** Other calls, and callers that the daemon cannot inspect, still cause that name for an instant, and its use gives `ENAMETOOLONG`.
`KnownIssueUnknownCallShowsNoTemporaryName` expects that. The daemon cannot look up the real name, because the caller's lookup holds it. The other replies are an alias,
which leaves a working directory without a path, and the node itself, which can fail with `ESTALE`.
