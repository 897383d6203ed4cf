# An applied change returned an error after its export had changed

**Found by** the independent test of access control, find 10.

**Cause.** The native front end refused a resend without reading its record.

**Fix.** It sends `RefuseRequest` to the shard of the mutation, and replays a recorded success. For a client without an export it takes the directory at the path of the credential as the root.

**Test.** `AccessControlTest.EveryCopyOfAMutationGetsTheSameReplyAfterItsExportHasChanged` failed without the fix.

**Cost.** One commit per refusal.

**After a rename, or with another directory at that path,** the client's proofs no longer matched. The cluster map now has the last 64 former exports, whose proofs suffice for a refusal or a replay.
`ExportChangeTest.ResendKeepsItsReplyAfterAnotherDirectoryIsExported` was an expected failure before that. Each mutation of a path with a former export has its proofs checked twice.

**Remains.** A request names its export's root as inode 1 without a proof, so a resend for that directory itself runs again in the newly exported one. That test expects this failure.
