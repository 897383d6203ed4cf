# 0862b8d and the peers on `task`, and `farm` as a studio runs it

[The design](../design/task-workload.md) describes the workload.
