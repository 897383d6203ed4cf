# Bugs of the mount's daemon

**Invariants.** The event loop never waits for a caller, a name server or the mount itself. An unavailable file delays no other.

**Rejected.** [Excusing a slow name lookup](034-slow-name-server.md) keeps calls at a node that they should leave.

- [With one name server down, no connection could be opened](034-slow-name-server.md)
- [Four unavailable files blocked the locks of available ones](087-blocked-invalidations.md)
- [A remote `chmod` started two threads per caller](088-refresh-threads.md)
- [A job that only computed blocked other users' calls](089-low-priority-job.md)
- [Mounting through autofs hung](090-autofs.md)
- [Only the first address of a host name was tried](091-only-first-address.md)
- [Calls blocked after the daemon and its watchdog were killed together](092-killed-watchdog.md)
- [`SIGQUIT` and `SIGABRT` did not end a waiting call](093-core-signals.md)
- [`mount` aborted if its standard streams were closed](094-closed-standard-streams.md)
- [autofs mounted an expired mount again at once](autofs-mounts-again.md)
- [Calls on a healthy shard wait for the root's shard (partly open)](calls-wait-for-root-shard.md)
- [`hidepid` gave `EIO` to non-dumpable callers](hidden-caller.md)
- [The mount did not compile with libfuse 3.16](libfuse-version.md)
- [Task limits, missing capabilities and old kernels](restricted-environment.md)
- [A client stayed slow after a double failure](slow-client-after-double-failure.md)
- [The daemon kept a record for each caller of `stat`](stat-callers-accumulate.md)
- [A restart lost the signal of a blocking lock call](restart-loses-interrupt.md)
- [The daemon kept the descriptors of its caller](inherited-descriptors.md)
- [A killed daemon did not exit during the removal of an open file](killed-daemon-does-not-exit.md)
- [A dead mount was not replaced through `PATH/.`](mount-point-ends-in-a-dot.md)
- [A mount with over 1,048,576 open files expired](open-files-expire-session.md)
- [A daemon that was stopped during an outage stored no loss mark](stopped-daemon-stores-no-mark.md)
