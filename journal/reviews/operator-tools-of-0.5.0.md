# Independent test of the operator's tools in 0.5.0

By an independent tester (a model), on commit a2f82ce0: unchanged programs as separate processes, for 40 minutes on a loaded machine. Causes are from reading.

## Finds

1. **Read-only NFS opens stop the reclamation of a nearly full disk.** Steps that never wait build an unbounded debt against the write rate. After 60 s of opens, deleted files on that machine's home shard freed nothing for over 75 s (3 of 3; control 10 s).
   Since 534a7de6, the debt also blocks removals under a snapshot, even of newer directories: up to 192 s (3 of 3; control at once). The disks had 400 MiB.
2. **Revoking a client named `node-1` revokes server 1 for ever.** Two such commands exit with 0 and leave three nodes without a leader (2 of 2; control passes).
3. **The manual, eight items.** The worst: a lost machine of three cannot be replaced at its address, because no command writes its files again. Others concern `status`, old commands after the upgrade, `top` in snapshots, `import` into `.snapshot`, CRLF, and unescaped exports.

## What passed

| Test | Count |
|---|---|
| Rolling upgrades from 0862b8d and f4194b65, with old and new mounts, NFS, locks, snapshots and a kill | One each; a backup across the first was exact |
| `recover` of 5 to 9 nodes with trash, snapshots and quotas, then export changes and replacements | 6 runs; `fsck` reported the lost chunks |
| NFS during `recover`, once from an old survivor | 2 runs; lock holders were fenced |
| NFS and commands in a full cluster | 2 runs |
| Eight nodes: absent, old, corrupt, drained and replaced disks, growth and power cuts; live, snapshot and trashed files compared | 45 faults in 13 minutes |
| ext4: lost unsynced writes, I/O errors, frozen and full disks, no inodes | 53 faults; no wrong content |
| Listings and diffs of snapshots beside mass removals, splits, kills and added nodes | 5 minutes |
| `undelete` of open and locked files, mounts without root, 15 odd names in commands and JSON, TOML and PEM with BOM and CRLF | Once each |

## Not tried

Slow disks (part of 82bea904), a timed scrub, `node merge`, the replacement of the authority, the packages, the status page in a browser, and `import` from NFS. No run aimed at f81129e2's case, in which only the controller is recovered.

## Leads

- Find 1's debt should also stop `snapshot delete` and the trash's expiry from freeing space (read).
- `renew-credentials` renews a certificate that was revoked by its serial number, so renewing every client restores its access (read).
- A backup that fails before its staging is complete leaves no mark. The next day's run then succeeds without those changes (read).
- A `stat` in a snapshot costs about 15 shard requests. One first backup copied 45 files per second.
