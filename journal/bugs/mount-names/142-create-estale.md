# `open` with `O_CREAT` gave `ESTALE` beside a changing symbolic link

**Found by** the independent test of known issues, find 32.

**Symptom.** 12 of 5,618 calls failed.

**Cause.** A create can return only a regular file, so for a link that has appeared since the lookup it asks the kernel to repeat the call. The kernel
does that once.

**Fix.** The mount remembers the link, and answers the repeated lookup with it. It has existed during the call, so the result is linearizable. If it
is gone already, the mount sends the create again. The record ends when the thread starts another path walk.

**Test.** `MountSemanticsTest.CreateSucceedsBesideAChangingSymbolicLink` failed before the fix.

**Still open.** A call that the daemon cannot decode, and one that needs a second repetition, as when the link's target changes in the same way.
`do_filp_open` allows one, and `fuse_create_open` refuses other types.

The lines are fs/namei.c:3869 and fs/fuse/dir.c:629 in Linux 6.1. Beside a changing link, 1,325 of 3,615 such calls failed on libfuse 3.14's
`passthrough_ll`, with `ENOENT` or `EIO`.

**The record outlasted its call**, as a tester found for [another use of it](../../performance/assumed-miss.md). The repeated open of a FIFO sends no request. The thread's next call with equal arguments and
another start of its walk then got that FIFO for 1 s, although it had been replaced. The record now answers one lookup.
`MountDelayedMessageTest.EntryThatWonACreateRaceIsNotReturnedToTheNextCall` failed before. A later call can still get it if the repeated one fails before that lookup, because an ancestor has just changed.
