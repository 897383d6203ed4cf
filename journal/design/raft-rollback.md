# Replicas on restored and empty disks

After a reboot a node cannot tell its current disk from a restored copy. A replica that has forgotten a vote or an
acknowledged entry can make Raft lose data. The assumption is that only a minority of a group has really lost data at one
time.

## One mechanism for every doubtful replica

A replica without the `verified` flag counts toward no commit, read or majority. It becomes verified in one of two ways:

1. The leader sees its new random incarnation, proposes a no-op, commits that without it, and then sends a permission
   that names the incarnation.
2. It takes part in a [joint election](joint-elections.md), which at first required every voter.

New replicas were going to need their own rules: who may create one, and how a stale message or a repeated bootstrap is
kept from creating a voter. They need none, because **every replica is created unverified**, which makes it the same as a
disk restored to a time before the group existed. Bootstrap is then idempotent, and the first election is a unanimous
one. The price is that a new group needs all of its voters to start. The whole-cluster simulation showed that price to be
too high for the shards that a running cluster adds: in 4 of 1,400 seeds one disk was lost before the first election, and
the shard waited for ever. A node therefore reads the controller's shard count once after it starts. A shard beyond that
count is newer than the process, so no rollback can have erased its replica, which starts verified (`Host::start_group`).
Two more seeds of 4,000 lost the first candidate's disk after the others had voted. Their logs were empty, so they never
campaigned; a replica that has only voted now bootstraps too.

## What failed

- **Tombstones alone do not make removal safe.** A removed replica leaves a tombstone and ignores older messages. But if
  two members of {A, B, C} are removed and added again while A is down, they start with empty logs, and A, which missed
  everything, wins a unanimous election in the old configuration. No disk was rolled back. Review found this, and
  `RecreatedReplicasDoNotElectAVoterThatMissedItsRemoval` reproduced it; 1,600 random host runs had not. The position of
  the removal now survives as `HardState::vote_floor`.
- **A sole voter led before its term was durable**, so after a crash it could lead that term again and contradict what
  its learners held. Review found this too. It now waits for the sync.
- **A learner reported its verified flag before the flag was durable.** It was promoted, crashed and came back
  unverified, and its group, which still counted the dead disk that it replaced, had no quorum. The random host test
  found this once in about 5,000 runs. The flag is now reported after the sync.
- **A learner could hold the best log.** A leader sent entries to a learner and lost its own copy, while a voter held an
  uncommitted promotion of that learner. In the unanimous election the learner refused every candidate and could not
  campaign itself. The random core test found this once in about 90,000 runs. Learners now receive only committed
  entries.

## Not done

A node with an empty disk could stand in for its old identity in a unanimous election. That would end the wait when one
disk is replaced and another node reboots before the repair, but it would lose data silently if the second disk had been
restored. The group waits instead, names the voter, and offers a forced recovery.

## What the tests detect

Each change was made alone. The random test runs the cores of one group for 20,000 steps per seed.

| Change | Random core test | Scripted tests |
|---|---|---|
| Count unverified votes in a majority | fails at seed 2 | fail |
| Verify a replica without committing the no-op | fails at seed 478 | fail |
| Commit an entry of an earlier term by counting copies | passes 3,000 seeds | fail |
| Keep a follower's match index across incarnations | does not finish | do not finish |

The scripted tests for the last two were added because of this experiment. The random tests also detect the four planted
bugs `raft.acknowledge_before_sync`, `raft.commit_without_majority`, `raft.trust_restored_disk` and
`raft.skip_read_index`.
