# An NFS open succeeded for a reclaimed file after a node's clock had stopped

**Found by** the review of the known limits, and then shown in the simulation. A virtual machine's pause has that effect.

**Cause.** OPEN finds the file and then logs the open. It skipped the check for a reclamation in between if its own clock showed less than 4 s.

**Fix.** The shortcut is removed, so every OPEN asks the inode's shard to retain the file. Home shards keep their delay of 5 s for the nodes of earlier releases.

**Test.** `NfsStoppedClock.OpenOfAFileThatWasReclaimedDuringAPauseIsRepeated`, which failed without the fix.

**Cost.** One more linearizable read for each OPEN; not measured.
