# A leader's background task ended silently at its first error

**Found by** a design review of f4194b65 (a model), from reading. No run has shown it: the known trigger is a step above 12 MiB, which a tester estimated to be out of reach.

**Cause.** `spawn_task` discards the result. The purges of locks, NFS clients and snapshots, the erasures, the reclamation and six other tasks returned at any error, and stayed ended for the term.

**Fix.** `run_with_restarts` logs the error, and starts the task again after 1 s to 1 min. Each task first resets the flags that say whether it has work, so that it starts like that of a new leader.

**Test.** `RestartingTaskTest` covers the restart with a step that is too large. No test makes each of the tasks fail.

**A repeated error** was at first only logged. From feature version 5, the leader reports a task that has failed twice within two minutes, until two minutes after its last failure.
`status` names the task, the error and the shards. It stays `healthy`: no copy is missing, and the procedures that wait for `healthy` would stop.
`RestartingTaskTest.OnlyARepeatedFailureIsReportedAndExpires` and `StatusNotesTest.NamesABackgroundTaskThatFailsRepeatedly` cover the two ends of that report.
