# An absent node beside a full disk expired the whole trash

**Found by** an independent tester (a model). Of four nodes, one had 9% of its disk available. The controller's node was down for two minutes.
`undelete` then found 0 of 40 files, although `df` showed 70% available.

**Cause.** Only the controller's memory has the last report of a silent node. The next leader saw three nodes, one of them nearly full, and so a shortage.

**Fix.** While an active disk has no usable report, a low capacity neither confirms nor ends a shortage, and nothing expires. A disk below its margin still counts, because its own node reports that.

**Rejected.** The write limit assumes that an absent disk has as much space as the best present one. That guess is too low if the absent nodes are the empty ones, and here it would decide a deletion.

**Cost.** In a full cluster with an absent disk, a write waits for the trash until that disk returns or is declared dead, which takes five minutes by default.

**Test.** `AbsentControllerBesideAFullDiskExpiresNothing` restored 0 of 40 files before the fix. Its first version passed without the fix: a small disk with the same free bytes is not below 10%.
The tester's script now restores 40 of 40.
