# Importing a tree

**Problem.** fpsync through mounts copied 302 small files per second, which is 34 days for 900 million. Each file costs about 20 FUSE requests and several serial commits.

`reelfs import` uses the client library, with 768 files in flight on four sessions. The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a name never have partial content? | An anonymous file, which is linked when it is complete. An interrupted import leaves only orphans, which are reclaimed. | A temporary name, which users see and which a later run must delete. It remains for replacements and special files, between two calls. |
| How do machines share the work? | Each lists every directory, and takes the files whose inode number hashes to it. A last run without parts sets the times of directories. | Work items in files, claimed with locks. They balance better, but need a protocol for dead workers and for a directory's completion. The last run is needed anyway, for the cutover. |
| Hard links | A table in memory. All links of an inode are in one part, because `readdir` gives the inode number. | An index directory in the cluster, which raises every link count until it is deleted |
| A file that is newer in the cluster | Kept and reported | Replacing it as rsync does, which destroys a day's work after a mistaken repetition |
| An unmounted source | An empty source is refused, and `--delete` never empties a directory. | Recording the source's device number, which differs between machines |

## Measurements

100,000 files of 2,000 bytes in 1,035 directories, from tmpfs to three local nodes. One run each, on 32 cores with a load average of 25.

| Run | Files/s |
|---|---|
| First import | 14,200 |
| In three parts at once | 25,000 |
| Repetition without changes | 57,800 |
| The same with `--verify` | 28,300 |

A file costs four commits: create, write, attributes and link. A create that carries content and attributes would need one. A source on NFS has not been run.
