# Limiting a client to its export and its sessions

## Problem

Requests name inodes and sessions by small, dense numbers, and any client could name any of them: an
inode in another show, another client's session, or a session that was never issued and so is never
fenced. Any gateway must be able to take a resend, so the check can use no state of one node.

## Options for inodes

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Why not |
|---|---|
| Walk the parents up to the export's root | A file has no parent pointer that follows renames and links, and a walk costs reads on several shards. |
| Store an export id in each inode | Renaming a directory across exports would rewrite its subtree, and exports can nest. |
| Encrypt the 64-bit inode number per export | No client state, but with 2^30 inodes one guess in 2^34 hits. Clients also route by the shard bits. |
| A MAC over export root and inode, which replies carry and the client hands back | Chosen. One SipHash per inode in a request or reply, and none for the export `/`. |

The price is a table in the client, and that a proof outlives a move out of the export, as an NFS
file handle does. A mount drops the proofs of files that the kernel has forgotten; it keeps those of
directories, because `..` needs them and `Attributes::parent` must not come with a proof.

The gateway exchanges the export's root with inode 1, so neither FUSE nor path resolution knows about
exports. Only replacing the root by 1 would have been wrong: a file created in the true root and
moved into the export has parent 1, and the client would cache it under the wrong lease. The exchange
also falsifies the `prior_owner` hint that a client derives from the number 1, so the gateway drops it.

## Sessions

The same MAC, keyed by the credential's name. A table of sessions per connection would need a read of
the home shard after each failover. The proof is known only to its creator, so machines that share a
credential are separated too. Administrators skip all checks, since they may evict any session anyway.

## What the first version missed

A shard replays a recorded reply as the response type of the request that it receives. The encoding
of a conflicting lock is also a valid `CreateResponse`, whose inode number is the lock's session id.
A client that sent a create with the request id of its failed lock got a successful reply, and the
gateway signed that number. Review found it, and `RequestIdOfAnotherMethodDoesNotReplayItsReply`
reproduced it. The gateway now appends the method id to a client's sequence numbers, which needs no
change of the stored records.

Flow control counted only request bytes, so 16,384 small read requests could produce 16 GiB of
responses on one connection. A client's expected response size now counts from admission.

## Renewal and revocation

Revocations are in the cluster map, which already reaches every node and survives restarts; an X.509
CRL would be checked only at the handshake. Processes do not reload certificates, because a rolling
restart is already invisible to clients and a certificate lasts ten years.

## Fuzzing

Two minutes of libFuzzer per target, on a saturated machine, found no defect:

| Target | Inputs |
|---|---|
| `client_requests` | 69,705 |
| `rpc_frames` | 18,033 |
| `frame_stream` | 179,442 |
| `raft_message` | 1,522,072 |
| `log_segment` | 1,101,043 |
| `chunk_segment` | 678,946 |
| `cluster_map` | 437,476 |

The run came after the fix of the replay above, so it does not show whether the fuzzer finds that.
With coverage instrumentation the metadata module alone takes five minutes of CPU to compile, so CI
replays fixed mutations in its existing builds instead: 2 s in the release build.
