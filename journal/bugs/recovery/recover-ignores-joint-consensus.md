# `recover` skipped shards that were changing their voters

**Found by** the independent retest of the core, in the first commit with joint consensus.

**Symptom.** After a power cut and the loss of one node during the growth from three to five voters, shards stayed without a leader, and `recover` refused them.

**Cause.** `status` computed the quorum of a transitional configuration as that of one set of voters, and so concluded that the absent node was not needed.

**Fix.** It uses Raft's own quorum functions. That change was made before the report arrived.

**Test.** `StatusTest.OffersRecoveryIfATransitionHasLostItsOldVoters` failed without it. The report's script passes.
