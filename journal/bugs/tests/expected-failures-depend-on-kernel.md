# Two expected failures did not fail on Linux 7.3

**Found** in the first run of the 632 tests of real processes on Linux 7.3. Both had been written on Linux 6.18. No other test failed.

| Test | Cause | Replacement |
|---|---|---|
| `KnownIssueKilledDaemonExitsDuringABlockedInvalidation` | The invalidation waits in `invalidate_inode_pages2_range_killable`, so the daemon exits. The blocked write still waits for the fence. | The test reads the stack of that thread. With the killable wait the daemon must exit, and otherwise it must remain. `SupervisorEndsTheCallsOfAKilledDaemon` also runs it on Linux 6.1. |
| `WriteOnlyDescriptorAcceptsABufferInDeviceMemory` | `[vvar]` has `VM_MIXEDMAP` instead of `VM_PFNMAP`, and the write succeeds. The bug is unchanged. | The buffer is a page of `memfd_secret`, or `[vvar]` on a kernel without that call. |

**Runs.** Both passed 20 times on Linux 7.3, and once on Linux 6.1 in QEMU.
