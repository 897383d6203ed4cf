# An NFS request got the reply of a killed one

**Found by** the independent test of suspected bugs, find 1. `mkdir` returned 0 and created nothing after an unrelated process was killed.

**Cause.** Linux reuses the sequence of a killed task that it considers unsent (`nfs41_sequence_process`). The slot cache and the request records took an equal sequence for a resend.

**Fix.** A digest of the user and the arguments is part of the request id, and a record keeps the reply of each digest of its sequence. Both requests run, each once.
NFS4ERR_SEQ_FALSE_RETRY was rejected: Linux then repeats the request under a new sequence, although another lane, or an earlier step, may have applied it. It is used only before feature version 3.

**Test.** `NfsRecordedOutcome.RequestsThatShareASequenceEachApplyOnce` failed without the fix. The script passes: 87,625 directories, 20 reused sequences.

**Cost.** A CRC-32C of each request. **Remains:** a request with the sequence, user and arguments of the killed one cannot be told from a resend.
