# A change that a program cancels in the client library can apply later (no fix is possible)

**Found by** reading, as the remainder of [a bug of the mount](../mount-names/010-killed-change-same-mount.md).

**Symptom.** A program destroys the task of a removal. Another client creates that name, and the removal then deletes the new file.

**Proof.** The destruction of a task returns without any message. Take two runs in which the request has been sent and the client is cut off. In one the program cancels the call, and in the other it waits.
The cluster receives the same messages in both. It must apply the request in the second, where no limit bounds the delay, so it applies it in the first.
A cancellation that waits for its fence would be the same as awaiting the call, which the program can do already, and which mounts do.

The library sends that fence at once, and holds back the session's later changes of the same names and inodes until it is answered.

**Test.** `KnownIssueCancelledUnlinkDoesNotRunBeforeItsFence`.
