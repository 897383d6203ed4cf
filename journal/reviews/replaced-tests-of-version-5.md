# Review of ten replaced tests

By a model that wrote none of them, from reading only. Two other reviews cover [the mount's](fence-grants-and-failed-writes.md) and [the servers'](expiry-upgrade-and-backups.md) earlier replacements.

| Test | Verdict |
|---|---|
| `NoStartedChangeAppliesAfterTheDaemonHasDied` | **Weaker, and open.** It shows only that no change applies after the job's exit, and probably passes without the fix. `JobExitsOnlyAfterItsChangeIsFenced` fails without it. |
| `unlock_blocks_other_processes.py` | It first accepted one released lock of eight, and now requires all. |
| `MovedMountNeverReadsWithAnOldSize`, the soak model, `ExpiredMachineWritesOnlyTheFilesThatItHadNotLocked` | Weaker, as the changed behavior requires. |
| `SurvivesTheReplacementOfEveryDisk` | The same assertions, but with the fence of uploads disabled. No test covers that scenario with the fence. |
| `IsNotOvertakenByALaterRequestOfItsConnection`, `AclIsRefusedUntilTheUpgradeIsComplete` | As strict, except that they no longer send their request directly after idle time. |
| `NoUnreadChangeAppliesAfterTheDaemonHasDied`, `KnownIssueHandleOfTheRootIsValidOnAMountWithASource` | As strict. |
