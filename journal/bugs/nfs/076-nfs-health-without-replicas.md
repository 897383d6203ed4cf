# A cut-off draining node, or a revoked one, kept its NFS clients

**Found by** the independent tests of NFS, find 8, and of access control, find 2.

**Cause.** A node had a quorum if most of its replicas knew a leader. That is true without replicas, and while only its own calls are refused.

**Fix.** It also needs a recent answer of the controller, or else of the leader of one of eight shards.

**Test.** `NfsAvailability.NodeWithoutReplicasServesOnlyWhileItsOwnCallsSucceed` failed without the fix. Simulated nodes have no certificate names, so only the script covers the revocation.

**Cost.** 16 reads per second and node while the controller is unavailable.
