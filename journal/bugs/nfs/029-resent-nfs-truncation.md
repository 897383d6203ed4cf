# A resent NFS truncation ran twice

**Found by** the independent test of NFS, find 3. The resend got NFS4ERR_BAD_STATEID, and Linux truncated again over synced data.

**Cause.** The state id, the export and the name service were checked before the request record was read.

**Fix.** These checks only defer a refusal. The operation goes on to its mutation, and sends `RefuseRequest` instead, which returns the recorded outcome or else records the refusal.

**Test.** `NfsRecordedOutcome.ResentTruncationSucceedsAfterItsStateIsClosed` failed without the fix.

**Cost.** One commit per refusal. It needs feature version 3.
