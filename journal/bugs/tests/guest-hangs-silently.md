# A test in the Linux guest times out without any output

**Found** in two of four full runs of the tests: `MappedStoreRevertsNoConcurrentChange` and `DiskThatAnotherProgramFillsCausesNoError` reached their limit of 300 s and had printed nothing.
CI refused a submission when `LateWriteBacksTruncationsAndExpiriesCauseNoWrongContent` did, and kept no output of the guest.

**Cause.** Linux patches its running code, for example to switch a static key, by writing a breakpoint and then replacing it. With a thread for each CPU, QEMU 7.2 can keep a translation of that breakpoint.
The kernel finds none in memory and returns to the instruction, for ever. That needs no reelfs code, and can happen during the boot, a `modprobe` or a mount.

A loop that switches `kernel.sched_schedstats` beside two processes that wake each other shows it:

| QEMU, at a load average of about 70 on 32 cores | Result | One boot |
|---|---|---|
| A thread for each of two CPUs | Three of three guests hung within 200 rounds. Both CPUs of the two whose log was kept stayed at one instruction of `__schedule`, and one sample was in `asm_exc_int3`. | 89 s |
| One thread for both CPUs | 611 rounds in 45 s | 40 s |
| One CPU | 437 rounds in 45 s | 36 s |

That these three tests met this hang is an inference, because their logs are lost. They use QEMU only on a CPU with AMX. The refused run spent 8 s outside its script, which fits
the boot of QEMU in its setup, and not the 2 s of User-Mode Linux.

**Fix.** `-accel tcg,thread=single`. Before a timeout, the guest prints each thread's stack, the FUSE queues and the logs of reelfs. A test's setup no longer boots a guest.

At a load average of 110, `KernelCacheHasNoStaleName` then reached its timeout without any hang. Thirty starts of `stat` in the guest took 8.0 s, 5.7 s with a cached `/usr`, and 2.6 s with `norandmaps` too (one run each, at a load of 55).
One CPU instead of two, and a trusted TSC, gained nothing.

**Test.** `LinuxGuestTest.KernelSurvivesPatchesOfItsRunningCode` and `LinuxGuestTest.TimeoutPrintsTheStackOfABlockedThread`.

**Failed attempts.** 290 plain boots under load all succeeded. The runner then repeated a boot that took 100 s, which could not help a later hang. `sysrq-t` crashes User-Mode Linux 6.1, so the stacks come from `/proc`.

**One more timeout.** At 7e6bb938, with an unoptimized build at a load average of about 100, `DoesNotOverwriteTheContentAfterATruncatingOpen` made no end within 200 s in that same guest test; it usually takes 27 s.
Its thread waited for a getattr in a path walk. The guest printed only nine stacks in 20 s, so something inside it probably used its CPUs. The executables were linked again during the last minute, but the test was overdue before that.
Three further runs of the guest test, and 18 of that case, passed under the same load.

**Its likely cause is the guest's idle cost.** The timers of an idle node and two mounts take 0.23 host cores in QEMU, and 0.11 in User-Mode Linux (the preset `dev`). Only the rest of the guest's share does work.
A load average of 100 on 32 cores leaves a share of about 0.3. That case, with up to four guests pinned to one CPU:

| Host cores that the guest got | Runs | Seconds | CPU seconds |
|---|---|---|---|
| 0.98 | 1 | 15 | 14 |
| 0.63 to 0.83 | 4 | 27 to 36 | 22 to 23 |
| 0.40 | 2 | 97 to 99 | 39 to 40 |
| 0.30 | 3 | 194 to 196 | 59 to 60 |
| 0.25 | 4 | 277 to 299 | 67 to 75 |

Those runs had a longer timeout, and passed. With the usual 290 s, eight of eight runs of four guests on one CPU timed out. One that was examined had printed only eight stacks in 20 s, so that observation needs no busy loop.
Reading the truncating open, the write-backs and the getattr showed no deadlock. At a load average of 75 to 110, the whole guest test passed 56 times in User-Mode Linux, in 27 to 53 s, and 12 times in QEMU.

Nothing was changed, because `make test` now gives each guest four CPUs. Two lanes instead of seven lower the idle cost only to 0.16 cores.
