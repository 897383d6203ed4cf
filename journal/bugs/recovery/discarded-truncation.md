# Reads fail after `recover` has discarded a truncation (no fix is possible)

**Found by** [an independent test](../../reviews/chunk-labels.md) of the labels.

**Symptom.** The file has its old size, and reads of the truncated part give `EIO`. `fsck` names the file.

**Cause.** The acknowledged truncation freed those chunks, and only the lost nodes had its log entry. No byte is lost that a client had not deleted.

**Proof.** After the recovery, a read of that range can return the old bytes, no bytes, or an error.

- The old bytes exist only if no truncation frees space while a voter is absent, and if a replaced voter is never a survivor. Release 0.4.0 [did the first](../space/truncated-space-waits-for-dead-node.md) for part of the chunks.
  For all of them, a full cluster with one node down could free nothing, and that would apply to removals and overwrites too.
- To return no bytes or zeros, the shard must know that they were truncated. Take a second run without the truncation, in which the disks that had those chunks lose them.
  The survivor's rows and the reachable chunks are equal in both runs. A shorter file would hide a real loss in the second.

So the error is the only answer that is right in both runs, unless each truncation is also written to the chunks' disks before they free anything.
That would be a second copy of the shard's log, and it can be lost with the same nodes. It would make the error rarer, but not impossible.

**Test.** `KnownIssueFileIsReadableAfterADiscardedTruncation` stays an expected failure. Truncating the file again removes the error.
