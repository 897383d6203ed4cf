# Checking a directory's parent in the path walk

Directly after another mount's `rename` of a shot, a job's write to `../result` overwrote the former parent's file in 10 of 10 rounds. Linux
resolves `..` from its dentry, and only `MoveWatcher` moved that, by polling. Three more bugs were ways in which a poll was
[late](../bugs/mount-names/touched-parent-delays-following.md), [refused](../bugs/mount-names/private-parent-stops-move.md) or
[evicted](../bugs/mount-names/extraction-stops-following-moves.md).

With `default_permissions` and no attribute timeout, the kernel sends a getattr of a directory before each component, `..` included.
`ParentVerifier` answers it only when the dentry is under a parent that the directory has had during the call. Each step checks one link, so
ancestors, descriptors and symbolic links need no code of their own. The design was reasoned and then tested on real mounts; it has no model.

## Evidence for the parent

| Option | Verdict |
|---|---|
| The lease on the name, or on the directory's attributes, which a move recalls too | Chosen. It needs no request and no read of `/proc`. |
| Trust a getattr that follows the same thread's lookup | Unsafe. An `open` with `O_PATH` ends at the lookup, so the next call looks like the rest of its walk. Equal registers do not help, because a buffer can hold another path. |
| The same, if the lookup's stack shows an intermediate component | Chosen for names without a lease. That getattr is certain to be in the same call. |
| Otherwise read the directory's attributes | Second choice, after a lookup of the name. They cost a request to each partition, and would never lease the name again. |
| Let the key of a directory's permissions cover its parent | Not built. A move would recall the names of all its subdirectories. |

The node table also counts as confirmed before the kernel has applied the relocator's own rename. `may_be_renamed` covers that interval.

## When the dentry cannot be moved

A getattr does not name the next component, so failing it fails every relative path. After `umount -l`, a move would then end a job that never
uses `..`. If the system call is certain to send a request for whatever it finds, the getattr succeeds, and the thread's next request fails if it
is for a former parent. All other callers get `ESTALE` at once.

A caller without a readable stack may hold a lock that the relocation needs, so its wait has a timeout. Success after the timeout would restore the
bug. `ESTALE` makes the kernel release its locks and repeat the call. The guess that the caller is in a rename only selects 250 ms instead of 5 s.

An alias could not follow any move, so every call in it would have failed. The relocator now looks it up under a temporary name in the new parent.

## Private parents

The watcher kept the credentials of eight users per directory. The mount now reads as root, or with squashing as the parent's owner or group, which
its credential may claim anyway. Those reads can be leased. Only a parent that nobody but root may read needs `FindDirectoryNameRequest`. That is a
new method, because mounts of 0.4.0 expect bare attributes from `GetParentRequest`. It lists one page per request, since a parent can be huge.
A client whose export is `/` needs no capabilities, so it can now learn the name of any directory whose inode number it guesses.

## Cost

Server requests for 200 calls, eight or nine directories deep, in one run. Each cell has 0.4.0 and then this design. The counts include the
background requests of four mounts.

| Mount | `stat`, absolute | `stat ../file` | Publish, absolute | Publish, relative |
|---|---|---|---|---|
| Default | 2; 3 | 2; 2 | 1,211; 1,206 | 1,215; 1,214 |
| Callers in another PID namespace | 2; 11 | 2; 12 | 2,817; 2,817 | 2,825; 2,815 |
| No metadata cache | 3,880; 3,885 | 836; 1,242 | 13,325; 13,329 | 6,031; 6,638 |
| Both | 3,872; 5,477 | 834; 1,252 | 13,710; 19,730 | 2,827; 4,043 |

By reading, a relative path also costs a request in a changing directory whose name cannot be leased. Without that lease, it needs the parent's shard.

## For a kernel cache

An attribute timeout suppresses the getattr. A directory may therefore get one only while `MetadataCache::has_parent` and
`ParentVerifier::is_dentry_confirmed` hold, and the recall of its name must invalidate it. A fill that has not returned can move a dentry back, so
it must count as unconfirmed, as a pending rename does.

An [independent test](../reviews/parent-check-and-file-handles.md) has since replaced the timeouts, and withdrawn the names from squashed clients of `/`.
