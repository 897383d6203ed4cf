# Bugs of NFS

**Invariants.** A resent compound finds each mutation's stored reply. A file's handle does not change while it is open.

**Rejected.** [NFS4ERR_SEQ_FALSE_RETRY](009-nfs-reused-sequence.md) makes Linux repeat an applied request. [A deadline in wall time](011-killed-nfs-unlink.md) fails with a wrong clock. [An unordered change attribute](nfs-direct-write-is-overwritten.md) and [refusing all writable reclaims](nfs-expired-holder-overwrites.md) lost data.

- [An NFS request got the reply of a killed one](009-nfs-reused-sequence.md)
- [A killed NFS `unlink` removed a later frame](011-killed-nfs-unlink.md)
- [NFS COPY ran twice, or finished over newer data](028-nfs-copy.md)
- [A resent NFS truncation ran twice](029-resent-nfs-truncation.md)
- [A refused NFS WRITE was applied later](030-refused-nfs-write.md)
- [Resent NFS `mkdir`, `setxattr` and exclusive creates ran twice](031-resent-nfs-creations.md)
- [One NFS user's `close` released the lock of another](032-nfs-close-releases-other-lock.md)
- [A node without the network of its clients kept its floating address](046-lost-client-network.md)
- [Two NFS machines with one host name both got an exclusive lock](047-nfs-cloned-host-name.md)
- [NFS clients kept their access rights after a change of the export](059-export-changes-over-nfs.md)
- [A cut-off draining node, or a revoked one, kept its NFS clients](076-nfs-health-without-replicas.md)
- [NFS readers exceeded the memory limit](095-nfs-reader-memory.md)
- [A blocked NFS lock waited 30 s](098-nfs-lock-notification.md)
- [An NFS listing showed one entry under two names (partly fixed)](106-nfs-listing-two-names.md)
- [An NFS lock stayed held after its process had exited](114-nfs-lock-outlives-process.md)
- [NFS `open(O_CREAT)` got `ESTALE` while its name was replaced](120-nfs-create-is-stale.md)
- [After `fsetxattr`, new NFS opens read old content](121-nfs-xattr-hides-write.md)
- [Opening the FIFO of another machine over NFS gave `EIO`](122-nfs-fifo-open.md)
- [A file of a snapshot opened for writing over NFS](124-nfs-snapshot-opens-for-writing.md)
- [Reopening a removed file over NFS gives `ESTALE` (open)](131-nfs-reopen-of-removed-file.md)
- [Limits and their errors differ from the documents (open for NFS locks)](133-nfs-lock-limits.md)
- [With the default NFS options, a moved shot is at two paths (open)](136-nfs-default-options-two-paths.md)
- [An NFS open misses a closed write while the file is open for writing (open)](137-nfs-open-beside-writer.md)
- [An NFS lock holder sees the size from before a truncation (partly fixed)](138-nfs-lock-holder-old-size.md)
- [NFS path walks get `ESTALE` while a shot moves (open)](139-nfs-walk-during-move.md)
- [A delayed NFS create gave `ESTALE`, or created its file twice](delayed-nfs-create.md)
- [`chown(-1, -1)` could undo another client's `chown`](empty-chown.md)
- [A change of the export around a file released its NFS locks](export-change-releases-locks.md)
- [After an export change, one file had two NFS handles and lost synced appends](export-change-splits-nfs-file.md)
- [Connections to floating addresses were ignored on an IPv6 socket](floating-address-on-ipv6-socket.md)
- [Floating addresses had no holder although the cluster served](floating-address-without-holder.md)
- [A killed multithreaded NFS job left its lock held](killed-nfs-threads-leave-lock.md)
- [A restarted NFS job and a mount held one exclusive lock](killed-nfs-waiter-releases-lock.md)
- [An open NFS file refused `ftruncate` after a move into a read-only export](moved-open-file-refuses-changes.md)
- [An open NFS file refuses `fsetxattr` after a move into a restricted export](moved-open-file-refuses-xattrs.md)
- [With `nconnect`, `unlink` blocked for up to 2 minutes or failed with EINTR](nconnect-delays-unlink.md)
- [An NFS lock holder uses the size from another process's earlier `stat` (open)](nfs-delayed-attributes-under-lock.md)
- [A delayed NFS reply lowers the size after a direct write (open)](nfs-direct-write-is-overwritten.md)
- [An expired NFS lock holder overwrites the next holder's bytes](nfs-expired-holder-overwrites.md)
- [NFS `fstat` gives `ESTALE` for an open file that another machine has removed](nfs-fstat-of-removed-file.md)
- [NFS keeps setuid after a call that changes nothing (open)](nfs-keeps-setuid.md)
- [After `access`, `listxattr` of an unreadable file was empty over NFS](nfs-listxattr-after-access.md)
- [An NFS lock waiter starved beside two native mounts](nfs-lock-waiter-starves.md)
- [NFS `mkdir` of an existing name gave `EROFS` in a read-only export](nfs-mkdir-in-read-only-export.md)
- [An NFS `open` keeps the size from another process's earlier `open`](nfs-open-keeps-old-size.md)
- [NFS `open` gives `ESTALE` while another machine keeps replacing the name (open)](nfs-open-of-republished-name.md)
- [An overload of NFS renames outlasts its cause](nfs-overload-outlasts-surge.md)
- [An NFS listing had a renamed entry twice after a single failure](nfs-page-known-to-one-node.md)
- [Over NFS, `..` stays the former parent after a remote move (open)](nfs-parent-of-moved-directory.md)
- [NFS `rename` gives `ESTALE` for a directory that another machine has moved (open)](nfs-rename-of-moved-directory.md)
- [An NFS rename over an open file is not atomic, and a failed one deletes it (open)](nfs-rename-over-open-file.md)
- [Each NFS lock waiter delayed other locks of its user by 1 s](nfs-waiters-block-unrelated-locks.md)
- [After its own write, an NFS client kept pages that another client had overwritten](nfs-write-hides-remote-write.md)
- [A partly connected node blocks NFS reads](partly-connected-gateway.md)
- [Two cloned NFS clients never finished their mounts](two-clones-never-mount.md)
- [Cloned machines behind a proxy run requests twice](nfs-clones-run-requests-twice.md)
- [A killed NFS request applies when the network returns](nfs-killed-request-outlasts-outage.md)
- [Killed NFS requests double each other's timeout](nfs-killed-requests-raise-timeout.md)
- [The writer of a read-only file loses its data in an expiry](nfs-reclaim-checks-mode.md)
- [A second mount removes the fence of an expired machine, or its buffered data](nfs-reclaim-complete-ends-fence.md)
- [A timeout of a reclaim removes the fence](nfs-reclaim-timeout-ends-fence.md)
- [An NFS request that equals a killed one gets its reply](nfs-equal-request-reuses-sequence.md)
- [An expired NFS holder opens its file anew, and a machine without rows loses its data](nfs-former-holder-reopens-file.md)
- [After slow removals, a killed NFS `unlink` applies late](nfs-killed-unlink-after-slow-removals.md)
- [An NFS lock holder replaces the rest of a page with zeros](nfs-lock-holder-zeroes-page.md)
- [An open through a second NFS mount writes into a removed file](nfs-open-reaches-removed-file.md)
- [The second of two killed NFS calls applies after a network outage](nfs-second-killed-call.md)
- [A removed open file does not outlast the expiry of an NFS machine](nfs-temporary-file-ends-with-expiry.md)
- [After an eviction, every later `close` of a file gives `EIO` (open)](nfs-close-fails-after-eviction.md)
- [An NFS expiry discarded two kinds of unlocked file](nfs-expiry-discards-unlocked-files.md)
- [An expired NFS holder is not fenced after seven days, or beyond the row limits](nfs-lock-without-row-is-not-fenced.md)
- [Two nodes without a link between them held one floating address](nfs-two-holders-of-an-address.md)
- [One share reservation made every open read the opens of all clients](share-check-reads-every-open.md)
- [The trash had a replaced frame only as `.nfsXXXX`](trash-has-temporary-name.md)
- [A granted NFS lock was answered with `NFS4ERR_DELAY`](nfs-postponed-lock-is-granted.md)
- [A size refresh made an NFS lock waiter sleep for 30 s](nfs-refresh-loses-notification.md)
