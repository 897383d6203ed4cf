# Two of three rebooted nodes serve nothing (open, no safe fix)

**Found by** the independent check of histories, K4: no read within 60 s.

**Cause.** After a reboot a replica cannot tell its disk from a restored copy, so three voters need all three for an election.

**Why no rule can do better.** Node 0 is absent, and nodes 1 and 2 have rebooted with equal logs. Either nothing more was written, or nodes 0 and 1 acknowledged a further
entry and node 1 was restored to an earlier copy. The two disks are the same in both cases. A rule that serves in the first loses the entry in the second, in which only one
disk was restored, as the guarantees allow. Telling them apart needs a counter outside the disk that a restore cannot roll back.

The argument uses nothing of Raft. It holds for every protocol in which nodes 0 and 1 may acknowledge a change while node 2 is down, whatever they store first:
a new configuration, a witness record or a mark of a clean shutdown is on those two disks only, of which one is absent and the other restored.

The exhaustive model of [joint elections](../../design/joint-elections.md) agrees:

| Electors | Restored disks | Result |
|---|---|---|
| Two of three | 0 | No violation in 7,132 states |
| Two of three | 1 | 0 and 1 commit an entry, 1 is restored, and 1 wins the next term with 2 |
| Three of three | 1 | No violation in 90,080 states |

**Tests.** `RollbackTest.TrustingARestoredDiskLosesACommittedEntry` runs that trace on the real core, and `GroupWaitsForTheMissingVoterAndNamesIt` shows the wait.
Nothing was changed. The remedies are the third node, five machines, or `recover`.
