# Restarting the daemon of a mount

An upgrade or a renewed certificate needed an unmount, so every worker had to finish its jobs first. `reelfs mount --restart` replaces the daemon instead.
`src/fuse/restart/handover_channel.h` has the steps, and `tests/models/mount_handover.pml` checks them with crashes and timeouts.
The simulation has no kernel, so it covers only `AdoptSessionRequest`.

## Options

The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The new process | A child of the old daemon, so it has the same namespaces, cgroup and user | `exec`, which keeps the process id, but cannot go back after a failure |
| `--foreground` | The first process remains and relays signals and the result | Its exit, which would end a service or a container |
| The request | `getxattr` of `system.reelfs.restart` | A socket, which needs a name per namespace and its own access check. `setxattr` fails on a read-only mount, and `ioctl` needs the right to open the root. |
| Running requests | They finish, while new ones are deferred and passed on unparsed | Passing coroutines' progress. Not reading the device, which deadlocks: an invalidation waits for a later read. |
| Blocked lock calls | Interrupted without a reply, and dispatched again | `EINTR`, which programs do not expect without a signal |
| Buffered writes | Committed during the drain | Passing buffers and uploads. Dirty pages simply stay in the kernel. |
| What is passed | Everything that outlasts a request, including what is known about each thread's current call | Only nodes and handles. A restart between the lookups and the request of a rename would then lose its checks. |
| The format | Members matched by name, with the names once per type | Positions. Inserting a `bool` beside another would be decoded wrongly by the next release. |
| A forgotten member | A structured binding of the whole class, which fails to compile | `sizeof`, which padding defeats |
| The kernel's timeouts | All are invalidated first | Passing the lease, which belongs to a connection |
| Files of an expired session | The restart is refused | Passing ended sessions and lost locks, for a mount whose job has already failed |

The flags of `FUSE_INIT` stay those of the first daemon. A release that depends on another flag, or has a smaller request buffer, must refuse the offer.
A new class with state needs its own `transfer_state`; the check of `MountState` forces that decision. `OpenInode` is the only class with `transfer_state` and no check.

## Measurements

With an unoptimized build (`dev`) on a busy machine, three nodes, and Linux 7.3. The mount records nothing between restarts.

| Load | Restarts | Result |
|---|---|---|
| `restart_under_load.py`: random writes, stores and truncations, SQLite, locks, publishing, moves | 2 x 300 | No wrong answer or error. The longest `close` took 36 ms, and 64 ms in a second run. |
| The same, with four streaming readers and a writer | 40 | The longest `close` took 194 ms. Drains took 12 to 386 ms, during which deferred requests were served in batches. |
| `check-promises` with `restart_mounts`, which also kills nodes | 120 | 97,720 calls without a violation |
| Idle, with 100,033 nodes | 3 | The transfer took 367, 308 and 316 ms. |

The transfer is proportional to the nodes, so it meets the goal of 300 ms only below about 100,000. Evicting unused nodes first would shorten it, and drop their pages.
fsx itself was not available; the first workload imitates it.

## Failures

- The first version checked the new credentials with a keep-alive. Revoking the old certificate then ended the session, because its row had that serial number.
  `RenewedCredentialsReplaceRevokedOnes` found it. `AdoptSessionRequest` now replaces the row's credential. It precedes the transfer, so after a failed restart the session
  belongs to the new certificate, and a revocation of the old one ends it only by its timeout.

## Not built: recovery from a crash

A crash still fails the mount's calls. A planned restart can save its state because it chooses the instant, and a crash cannot. The design:

1. The supervisor keeps a memfd and starts a successor instead of aborting. It stops after a few crashes in a minute.
2. Requests are read into slots of the memfd. A mutation's `RequestId` and body are recorded before it is sent, and each reply before it is written. The successor repeats both.
   A second reply only gives `ENOENT`, so `FUSE_NOTIFY_RESEND` is unnecessary.
3. Only what the kernel holds is logged: node ids with lookup counts and capabilities, handles with tokens, lock ranges and slot sequences.
   All else restarts conservatively: the successor waits one lease, invalidates pages and relocates every directory.
4. An inode is marked before a buffered write is acknowledged. After a crash, marked inodes and those with `PageBaselines` are in `LostWrites`, which must then keep a loss until a truncation or a removal.

The offer, `adopt_device` and `adopt_session` serve unchanged. The open problem is a dead daemon's thread that waits in the kernel for a page or a directory lock:
the successor must answer the request that holds it before that process can exit.
