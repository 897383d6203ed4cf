# The backup deleted a moved directory before sending it again

**Symptom.** The documented script ran `snapshot diff --removed | rm -rf` and then `rsync`. A moved directory is removed at one path and new at another,
so the second site had no copy of it for the whole transfer. A directory that another one had replaced was deleted with all its files too.

**Options,** of which only the last was built.

| Option | Result |
|---|---|
| Send first, delete afterwards | After `mv current previous; mv next current`, rsync overwrites `current/frame` before `previous/frame` exists. |
| `rsync --delay-updates --force` | Covers that, but must delete a directory before it can create a symbolic link of that name, as after `mv v1 v1.old; ln -s v1.old v1`. |
| A new tree with `--link-dest` | Costs one link per file of the whole tree. |
| Send into a staging directory, delete, and link into place | Needs space for the changed and moved files twice. |

`--removed` no longer lists a directory that a directory has replaced, but the entries that the new one lacks. A path that is a regular file in both
snapshots is therefore never missing. Replaced symbolic links and special files are still listed, because the old script depends on that to separate hard links.
`cp -a` removes no extended attribute of a directory, so a last `rsync` without data follows.

**A first version failed** for two equal snapshots: rsync creates no destination for an empty list.

**Test.** `InterruptedUpdateKeepsEveryFileThatBothSnapshotsHave` takes the script from the manual, stops it after each line, looks for every file, and repeats it.
With the old script it reports the moved directory missing after the deletion.
