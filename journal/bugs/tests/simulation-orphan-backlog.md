# A backlog of removed files failed the garbage check (no product bug)

**Found by** the simulation, with seed 9501730 at 110e0ef: "disk 1 of node 2 keeps the unreferenced chunk ... since 774 s".

**Cause.** The run ended at 774 s, so the check had only just seen that chunk. What expired was `kEncodingTimeout`, the 10 minutes in which all releases must end.
The seed draws `orphan_batch_size = 4`; servers use 1,048,576. A shard then reclaims about two removed files per second, and the backlog of shard 5 had 1,853 chunks.

**Evidence**, from replays with logging:

- With a timeout of 30 minutes, the seed passes at 1,092 s. No chunk is unreferenced in two checks.
- The chunks are released in inode order, in batches of four.

**Wrong guesses.** The retention of replaced chunks (f297c273, 4c5ceff9), and an encoder that repeats its rewrites.
After the first check, at 173 s, no rewrite commits and `ReplacedChunkReleaser` releases nothing.

**Fix.** None, so the seed still fails. The 10 minutes could start when the orphans are gone, but the check would then need its own limit for a reclaimer that stalls.

**Reverted attempt** (e3f05e96). It allowed 30 minutes if the seed had reduced `orphan_batch_size` and all unreferenced chunks belonged to removed inodes.
The seed passed, but a raised limit is not as strict.
