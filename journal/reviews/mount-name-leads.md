# Guesses in the mount, and the leads of four reports

These results are from reading, unless they name a test.

## Guesses from /proc

| Guess | If it is wrong | Decision |
|---|---|---|
| The relocator's `wait_for_thread_progress` | A thread applies an old lookup after the relocation. `getcwd` and `..` are then wrong until the next lookup of the new path, which can get `ESTALE` beside a rename. Every name is still looked up in the cluster. | Kept. Without it, every preempted thread would do that. A revalidation holds no lock (Linux 6.1, fs/namei.c:1663), so no exact barrier exists. |
| `MountWalk::is_blocked` | The caller gets an alias, whose `getcwd` can fail, and a dentry in place can be detached. | Kept. Waiting instead can deadlock with the caller's lock. |
| `wait_unless_blocked` | A read can see [an old page](../bugs/mount-content/023-appended-bytes-become-zeros.md). | Kept. Without it, a write would either never wait, or wait for its own page lock. |

So each can still change an answer, but removing it would make that answer more frequent.

The relocator repeats a walk after `ESTALE` without a limit, at most 32 ms apart. Its own lookups fail with `ENOMEM`, so that error comes from the two trylocks of
`__d_unalias` (fs/dcache.c:3117 and :3120). The loop is a wait for those locks, and a limit would return an old path during a failover.

## Leads of the tests of mounts, the namespace, studio workflows and histories

| Lead | Result |
|---|---|
| A user's write through root's descriptor keeps setuid | [Fixed](../bugs/access/064-setuid-survives-write.md) |
| Setgid differed from tmpfs once | Not reproduced. A write through another user's descriptor has no supplementary groups, so it can clear the bit of a file without group execute permission. That grants nothing. |
| `link` returns attributes of a write that never commits | The link's own commit advances the change counter above that of any earlier term, so the next reply replaces them. |
| Purging 16 full lock rows exceeds a log entry | A lock of a mount has at most 47 bytes, so 16 rows of 16,384 have 11.75 of the 12 MiB. |
| File handles after an eviction | The kernel returns `ESTALE`. Node ids are not reused, so a handle names no other file. |
| Slow moves after a `chmod` of deep ancestors; splits and reclamation in a partial partition; slow connection setup; lock polls | Not investigated. They concern delays. |
