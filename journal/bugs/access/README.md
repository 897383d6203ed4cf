# Bugs of access control

**Invariants.** A restriction applies to clients that are already mounted. A resend gets its first answer, whatever has changed since. No guess about a caller widens access.

**Rejected.** [Inferring a caller's groups](container-groups.md) from the checks that it passed widened access. [A handle that follows its file's export](058-nested-exports.md) lost data.

- [A squashed root reached files below a private directory](050-squashed-root-reference.md)
- [Restricting an export restricted nothing](051-reordered-networks.md)
- [An unprivileged port selected a wider export](052-source-port-selects-export.md)
- [A renamed export could not be restricted](053-renamed-export.md)
- [An inferred group let any user open a file](054-inferred-group.md)
- [A restarted node served a deleted export](055-restarted-node-uses-old-export.md)
- [A client reached new files in a directory that had left its export](056-directory-moved-out-of-export.md)
- [Changes of a nested export did not apply, or broke open files](058-nested-exports.md)
- [Changes of an export did not reach its mounts](059-export-changes-on-mounts.md)
- [A squashed root got the resolved groups of root](060-squashed-root-groups.md)
- [Nodes sent new file data to a revoked node](061-revoked-node-receives-data.md)
- [After a failed `authority add`, the replacement reported success and kept the old key](062-interrupted-authority-add.md)
- [Any user of a node could read private small files from the metadata store](063-world-readable-store.md)
- [Setuid survived an unprivileged write](064-setuid-survives-write.md)
- [One `stat` made a mount loop for ever](086-moved-export-root.md)
- [Each NFS connection had its own export tree](095-export-tree-per-connection.md)
- [A node with an old map answered `EACCES` or `ENOENT`](107-old-map-refuses.md)
- [An applied change returned an error after its export had changed](113-resend-after-export-change.md)
- [A mount's lock stayed held after its process had exited](114-refused-unlock.md)
- [The kernel refused calls by an old owner or mode](128-old-owner-or-mode.md)
- [Callers silently lost supplementary groups](129-lost-groups.md)
- [A client whose wall clock was far behind could not connect](134-clock-before-certificate.md)
- [A daemon in a container refuses groups that its name service lacks (open)](container-groups.md)
- [Creates deep below an export take twice the CPU time](export-depth-cpu-time.md)
- [`::/0` admitted every IPv4 client](ipv6-network-admits-ipv4.md)
- [`access` gave `EROFS` in a writable overlayfs](overlay-access.md)
- [An open NFS file returns to its former export when its directory is removed](removed-file-loses-export.md)
- [During a rename, an NFS file had the rules of its former export](rename-selects-former-export.md)
- [An upgrade broke the mounts of a renamed export](upgrade-changes-export-selection.md)
- [Exporting a parent broke the mounts that lead to an export](wider-export-empties-mount.md)
- [The first removal of an ACL gave its mask to the group](first-acl-removal-grants-mask.md)
- [The kernel cache led privileged callers through a private directory](cache-passes-private-directory.md)
- [`access` reported a cached directory of a read-only export as writable](cached-directory-stays-writable.md)
- [A mount opened and listed cached files after their directory had left the export](cached-open-outside-export.md)
- [A repeated import gave a private copy the permissions of a mount point](import-opens-copy-of-unmounted-directory.md)
- [A cached directory stayed writable after its export had become read-only](cached-access-outlasts-export.md)
- [An open below an export searches all earlier links, and fails for a replaced name](open-searches-all-links.md)
- [A mount changed the attributes of a file that had left its export](attributes-outside-export.md)
- [Calls for a replaced name failed below an export](replaced-name-is-stale.md)
- [An open FIFO lost its rights when it left the export](open-fifo-loses-rights.md)
- [A worker of io_uring searched a private directory](ring-worker-capability.md)
- [The exports inside a snapshot did not apply over NFS](exports-in-snapshots.md)
- [`import` from an NFSv4 mount narrowed the group bits](import-narrows-the-mask.md)
- [A leader with an old map can leave a link unrecorded during the upgrade](link-scan-misses-stale-leader.md)
- [A descriptor listed a private directory after its session had ended](listing-outlasts-session.md)
- [An outage of the name service gave a user the client's groups](name-service-outage.md)
- [An open NFS file lost its data when it returned to a read-only export](open-forgets-its-export.md)
- [A mount became writable after `remount,ro`](remount-becomes-writable.md)
- [Nodes granted rights after the command that removed them had returned](stale-map-confirmation.md)
- [Revoking a worker's name revoked a server](worker-name-revokes-server.md)
