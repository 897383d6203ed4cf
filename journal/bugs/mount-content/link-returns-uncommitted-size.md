# `link` returned a size that the file never had

**Found by** the independent test of the core, by reading, and then shown in the simulation.

**Cause.** A link to a file on another shard took its reply from an unconfirmed read. If that shard's leader then failed, its successor accepted the prepare, whose check omits the size and the times.

**Fix.** Such a link takes the attributes from a linearizable read.

**Test.** `LinkFailoverTest.ReplyHasNoUncommittedAttributes` kills the leader at four times. Three returned the size of a discarded truncation without the fix.

**Cost.** One more read for each link across shards.
