# `status` and `safe-to-stop` ignored a change of the voters

**Found by** the independent retest of the core (`safe-to-stop`, by reading), and by the simulation, in which a shard had no leader for 60 s after a power cut without one of five nodes.

**Cause.** Both took the voters of a transitional configuration for one set. A debugger showed that the shard was growing from three voters to five when `status` said `healthy`.
The absent node was one of the three old voters, which all have to return from a power cut.

**Fix.** `status` reports a transition as a move. `safe-to-stop` uses Raft's own quorum function, so it requires a majority of the old and of the new voters.

**Tests.** `TransitionalStatusTest.*`, which failed without the fix.
