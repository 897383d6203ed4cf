# A directory stayed at a former path, and its rename gave ESTALE

**Found by** `ReplacedDirectoryTest.MoveBesideLookupsSucceeds`, in repeated runs on a loaded machine.

**Symptom.** An exchange of `p/x` and `q/x` returned `ESTALE`. In the forced case, a working directory below `p/x` also showed the wrong parent 2 s later.

**Cause.** The kernel moves a dentry only when the caller of `rename` runs again after the reply. If the cluster had the directory in its old parent
by then, a walk of the relocator could revalidate the old dentry and confirm that location. The kernel then moved the dentry, while the node table
took it to be in place. The next rename's lookup returned the node, which the kernel cannot move during a rename. All three traced failures had this sequence.

**Fix.** A walk confirms no directory whose rename it has overlapped, and the relocator repeats such a walk. A rename lasts until its caller has run after the reply.

**Cost.** Each move of a directory to another parent inspects its caller in `/proc`, after the reply. It was not measured.

**Test.** `ReplacedDirectoryTest.MoveSucceedsAfterARemoteMoveHasRevertedAPreemptedOne` preempts the caller with a real-time thread.
It failed 8 of 10 runs before the fix and none of 64 after it.
A script with these steps failed 11 of 12 runs before the fix and none of 12 after it. `SCHED_IDLE` triggered the bug in only 2 of 12.

**Not covered, by reading.** The rename of a caller that the daemon cannot inspect counts as finished with its reply.
A walk can also hold a dentry that another walk's lookup moves, if the directory moves away and back during one lookup.
