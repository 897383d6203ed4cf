# A `recover` that has failed can still recover a shard (no fix is possible)

**Found by** [reading](../../reviews/recovery-leads.md).

**Symptom.** A survivor is paused after it has read the request. The command times out, and the survivor recovers the shard when it resumes.

**Proof.** The recovery takes effect with one write to the survivor's disk. Whatever the protocol, some last message permits that write. Take two runs in which the command hears nothing after that message.
In one the survivor died before the write. In the other it wrote, and was then cut off. The command sees the same in both. It must either wait for ever, or fail in a run in which the shard is recovered.

| Option | Why it does not help |
|---|---|
| A deadline or a nonce in the request | The survivor can pause between its check and the write, and a lost reply needs no pause. |
| A second phase, or a cancellation | Its message is then the last one. |
| Never time out | An interrupt of the command has the same effect. |

**Consequence.** The late recovery is the one that the administrator asked for, and a replica that has a leader again refuses it. It loses further data only if the lost nodes have served meanwhile.
The manual says to keep them stopped and to repeat the command.

**Test.** `KnownIssueFailedRecoveryHasNoEffect` cuts the survivor off between its recovery and its reply.
