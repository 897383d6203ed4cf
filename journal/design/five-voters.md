# Five voters: the controller's part

**Problem.** With three voters, one dead machine and one reboot leave one verified voter, and the shard waits for an operator.
On five nodes, 60 of 60 `mkdir` calls blocked. [raft-rollback.md](raft-rollback.md) has the election rules.

## The count is derived, not stored

`choose_voter_count` computes it from the active machines and the feature version. A stored count would need its own command and
could disagree with the nodes. Growth needs no field either: a shard is growing while the last replica of the map is not among
the voters that its leader reports.

| Question | Choice | Reason |
|---|---|---|
| One of five machines is dead for good | Shrink to three | Four live voters of five tolerate one more failure, as three of three do, but only three can be repaired afterwards. With two dead of five, no failure and no power cut would be survivable. |
| Racks of 3, 1 and 1 machines | Three voters | Five would put a majority in one rack, whose loss three survive. |
| Only one of two new voters has a place | Do not start | Four voters tolerate no more than three, and need all four after a power cut. |

## A stuck empty shard

An added shard whose founding voter loses its disk before the first election can wait for ever. The simulation used to supply
a forced recovery. Automating that was rejected: the missing disks can return and elect a second leader, and both groups would
then get directories. The controller instead abandons the id, which no inode can name yet, and adds another shard.

## New directories

`mkdir` chose a random shard and avoided those that had failed in the last 2 s, while a call to such a shard took 3 s. Now the call
has the 500 ms of a prepare, after which the directory stays on its parent's shard. The first version did that on every retry.
A growth test caught it: recalling the parent's lease also causes a retry, so no directory reached a new shard.

## Repair behind rebalancing

Moves had one count per destination. They now have three kinds (repair, drain, rebalancing), and each waits only for those at least as urgent.

## What five voters broke

| Symptom | Wrong guess | Fix |
|---|---|---|
| With 20% noise in the request rates, one leader changed late. | A change penalty of 25% instead of 20%: five late changes, and an imbalance of 1.5 in another test. | Any single threshold leaves some shard just below it. Once one leader changes, the others are now balanced to 10%. No late change. |
| A node with 1 ms per packet was found slow after more than 15 s instead of within 8. | | It followed more shards, so its lanes completed too few ReadIndex rounds to count. Rounds that fill a twentieth of the time now count too. |

## Cost

Five nodes and the clients shared 32 cores and one disk. Build 9b7cbf9 alternated with a variant whose `choose_voter_count` returns
`map.replica_count`. The 41 groups had 205 and 123 replicas. No run had an error or a wrong answer. Latencies are in milliseconds.

| Command | Figure | Three voters | Five voters | Ratio of medians |
|---|---|---|---|---|
| `hot-create --sessions 8000 --duration 4` | Files/s | 330,379; 315,551; 353,473 | 286,030; 310,505; 204,982 | 0.87 |
| | Server CPU per file, us | 54.8; 57.9; 51.5 | 71.9; 66.9; 85.5 | 1.31 |
| | Packets per file | 0.39; 0.43; 0.24 | 0.31; 0.34; 0.24 | 0.81 |
| `peak --sessions 4000 --duration 4` | Operations/s | 648,197; 519,157; 594,593 | 494,558; 474,963; 413,404 | 0.80 |
| | Server CPU per operation, us | 26.3; 32.1; 27.6 | 35.1; 36.1; 39.1 | 1.31 |
| | Packets per operation | 0.70; 0.84; 0.69 | 0.88; 1.13; 0.69 | 1.26 |
| `peak --sessions 4000 --rate 100000 --warm-up 2 --duration 5` | Publish p50 | 4.2; 6.8; 7.2 | 5.9; 5.1; 12.7 | 0.87 |
| | Publish p99 | 23.0; 15.4; 16.0 | 26.6; 15.7; 31.5 | 1.66 |
| | Server CPU per operation, us | 160; 147; 142 | 164; 164; 147 | 1.11 |
| | Packets per operation | 4.82; 4.46; 4.31 | 5.50; 5.80; 4.43 | 1.23 |

Only the rates and the CPU of the closed loops have ranges that do not overlap. The ratios probably overstate the cost: in the third round of five
voters the virtual CPUs waited 82 s for the host, and 2 to 31 s in the other rounds.
