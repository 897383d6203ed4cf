# Bugs of names on mounts

**Invariants.** The kernel uses no name that the cluster has changed. No request of a killed process runs after its exit.

**Rejected.** [Timeouts in replies to applications](002-cached-removed-name.md) can start after their invalidation. [Hiding a rename's destination](rename-refused-by-two-instants.md) lost data.

- [A removed name stayed in the kernel for 60 s](002-cached-removed-name.md)
- [A name stayed cached after a rename onto itself](003-self-rename.md)
- [A killed `unlink` removed a frame that its mount saved later](010-killed-change-same-mount.md)
- [A killed change on a mount destroyed another mount's later frame](011-killed-change-other-mount.md)
- [`rename` and `link` published a file whose writes had failed](012-rename-publishes-failed-write.md)
- [Directory descriptors grew a mount without a bound](096-directory-descriptors.md)
- [A listing showed one frame under its temporary and its final name](105-listing-two-names.md)
- [Concurrent listings grew a mount without a bound](concurrent-listings-memory.md)
- [A working directory stopped following moves](108-working-directory-stays.md)
- [Directory renames returned `ESTALE`](109-rename-estale.md)
- [Legal moves failed with a stale `EINVAL` or `ENOTEMPTY`](110-stale-rename-errors.md)
- [Two equal renames both succeeded, and a 32-bit `stat` was stale](111-undecoded-callers.md)
- [A directory's rename published its open files as empty](119-directory-rename-publishes-empty-files.md)
- [A failed lookup detached mounts and broke `getcwd`](127-lookup-detaches-mounts.md)
- [An open directory's listing failed after a `chmod`](130-listing-after-chmod.md)
- [`fstat` of a removed FIFO or `O_PATH` descriptor gave `ESTALE`](131-removed-mount-descriptors.md)
- [`open` with `O_CREAT` gave `ESTALE` beside a changing symbolic link](142-create-estale.md)
- [A directory's rename waited for unrelated files](directory-rename-waits.md)
- [File handles gave `ESTALE` for existing files](evicted-file-handle.md)
- [After a large extraction, working directories stopped following moves](extraction-stops-following-moves.md)
- [`getcwd` showed a temporary name, under which a job saved its frames](getcwd-shows-temporary-name.md)
- [`stat` returned a link count that its directory never had](link-count-omits-move.md)
- [`link` of an existing file returned `ENOENT`](link-count-reaches-zero.md)
- [`link` gives `ENOENT` for a source that is replaced during the call](link-of-replaced-source.md)
- [Concurrent listings evicted each other's read-ahead](listing-read-ahead.md)
- [Pollers of a moved directory's old path detached its submounts](polled-old-path.md)
- [A working directory did not follow a move into a private parent](private-parent-stops-move.md)
- [An ordinary user's refused lookup gave `ENOMEM`](refused-lookup-error.md)
- [The listing of a removed directory gave `ESTALE`](removed-directory-listing.md)
- [A repeated rename moved a directory below an alias](rename-into-alias-parent.md)
- [A rename marked an open file as deleted](rename-marks-descriptor-deleted.md)
- [A rename was refused by entries that never existed together (open)](rename-refused-by-two-instants.md)
- [A rename of a moved directory onto itself gave ESTALE](repeated-self-rename-is-stale.md)
- [Frequent changes of its parent delay a working directory's move](touched-parent-delays-following.md)
- [A lost write of an unlinked file failed the renames of its former ancestors](unlinked-file-fails-directory-rename.md)
- [A directory stayed at a former path, and its rename gave ESTALE](walk-confirms-renamed-dentry.md)
- [`fstat` of a cached link's descriptor gave `ESTALE` after its removal](cached-link-descriptor.md)
- [A cached directory that became a mount point kept its old name](cached-mount-point.md)
- [`getcwd` did not follow a move after a cached `chdir`](cached-working-directory.md)
- [A change could apply after its mount's daemon had died](change-after-daemon-death.md)
- [A directory's rename omitted the lost write of an evicted or hidden file](directory-rename-misses-loss.md)
- [Another mount's rename replaced a frame with a file whose write had failed](other-mount-publishes-failed-write.md)
- [A frame was replaced with the file of a dead daemon](dead-daemon-stores-no-mark.md)
- [A file with a lost write replaced a frame in three more cases](loss-mark-misses-three-cases.md)
- [A rename between two links of one file was refused](rename-between-links-is-refused.md)
- [A local rename over a watched file sent no inotify event](rename-sends-no-inotify-event.md)
- [A rename onto itself made a directory appear empty](self-rename-disables-directory.md)
