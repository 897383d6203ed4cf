# Sustained creates in one directory slow down (partly fixed)

**Found by** a stress test (by a model): three nodes on six cores, 40,000 creates/s in one directory for 330 s. Each node stores every create.

| Build, one run each | Creates/s | p99 in the first 30 s, ms | In the last 30 s | Flushes and compaction, share of the CPU time |
|---|---|---|---|---|
| As found | 37,863 | 30 | 17,039 | 48% |
| With `vzeroupper` after ISA-L, from a preloaded library | 39,993 | 11 | 401 | 40% |
| Also with compaction at `SCHED_IDLE` | 40,000 | 32 | 75 | 30% |

**Causes.** ISA-L left the upper vector state dirty, which slowed RocksDB down. Entries are ordered by hash, so compaction rewrites the whole directory repeatedly, at the priority of the lanes.

**Fix.** `clear_upper_vector_state` follows ISA-L's calls. The run was not repeated with that build.

**Remains.** The second cause. A thread without privileges [cannot raise its priority again](../../performance/tombstone-compactions.md) when the backlog grows.

**Test.** None: it shows only in timings.
