# An applied change returned an error after its export had changed

**Found by** the independent test of access control, find 10.

**Cause.** The native front end refused a resend without reading its record.

**Fix.** It sends `RefuseRequest` to the shard of the mutation, and replays a recorded success. For a client without an export it takes the directory at the path of the credential as the root.

**Test.** `AccessControlTest.EveryCopyOfAMutationGetsTheSameReplyAfterItsExportHasChanged` failed without the fix.

**Cost.** One commit per refusal. **Remains:** if another directory is at that path or export, the proofs of the client no longer match, and the refusal is not recorded
(`ExportChangeTest.KnownIssueResendKeepsItsReplyAfterAnotherDirectoryIsExported`).
