# `fsck` reported a readable last copy as lost

**Found by** [reading](bug-new-storage-leads.md), and then shown in the simulation. It was not run on real processes.

**Symptom.** The only copy of a chunk was corrupt beyond the file's size. The file was readable, but `fsck` reported `unreadable_chunk`.

**Cause.** It examined the blocks only if there was a spare copy or fragment.

**Fix.** From feature version 3 it examines them without one too.

**Test.** `CorruptBlockTest.FsckReportsTheLastCopyAsUnreadableOnlyIfAReferencedBlockIsCorrupt` failed without the fix.

**Cost.** One more read of such a chunk.
