# An applied change returned an error after its export had changed

**Found by** the independent test of access control, find 10.

**Cause.** The native front end refused a resend without reading its record.

**Fix.** It sends `RefuseRequest` to the shard of the mutation, and replays a recorded success. For a client without an export it takes the directory at the path of the credential as the root.

**Test.** `AccessControlTest.EveryCopyOfAMutationGetsTheSameReplyAfterItsExportHasChanged` failed without the fix.

**Cost.** One commit per refusal.

**After a rename, or with another directory at that path,** the client's proofs no longer matched. The cluster map now has the last 64 former exports, whose proofs suffice for a refusal or a replay.
`ExportChangeTest.ResendKeepsItsReplyAfterAnotherDirectoryIsExported` was an expected failure before that. Each mutation of a path with a former export has its proofs checked twice.

**A change of the export's root** ran again in the newly exported directory, because inode 1 needs no proof. A client that has read the root's attributes, as every mount has,
sends that proof anyway, and the front end now uses it to find the former root. After a refusal there, the client reads the new proof and sends a new request.
The same test expected that failure before. `NewChangeOfTheRootRunsInTheDirectoryThatIsExportedNow` covers the new request.
