# Each new leader copied another large row at once

**Found by** `RandomSmallMetadataDiskTest`, in 1 of 300 schedules after [the previous fix](grace-period-spends-the-margin.md).

**Cause.** Three disks hovered around the level of low space, so they passed their leaderships on three times in 1.5 s. A debugger showed each burst of writes directly after those elections.
A leader does not know its predecessor's debt, so each shard truncated another file of a snapshot at once: 117 KiB, which the rate covers in about 3 s. The disks went from 3.6 MiB to nothing before a limit followed.

**Fix.** A new leader makes a large copy for a snapshot only when the rate since its start covers one such step. That takes at most 8 s, and no time with 4 GiB available.
An initial debt for every change was not built: at the minimum rate, each election would stop `chmod` for 30 s.

**Result.** 0 of 60 schedules failed, which is too few to show a gain over 1 of 300.

**Test.** `MinimumWriteRateTest.NewLeaderAwaitsTheRateBeforeALargeCopy`. It was not run without the fix.
