# The release candidate at the studio's size

**Question.** Does the release candidate still run `farm` at 250,000 calls/s, with render tasks beside it, on 48 nodes with 900 million files and 9,504 real mounts,
through the failure of a node, a rack and a node's power, with every frame verified and a clean `fsck`? What have the fixes since [the run of d25d01bf](full-size.md#the-second-run) cost,
and why do 1% of the publishes start so late? One machine holds at most 700 mounts and about a tenth of those files, so only many machines can answer that.
