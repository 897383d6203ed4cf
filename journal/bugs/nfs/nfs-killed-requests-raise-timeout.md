# Killed NFS requests double each other's timeout

**Found by** an independent tester (a model) of the NFS front end, find 8.

**Symptom.** While a node was paused, a script ran `timeout 0.2 rm frame` seven times. One removal applied 5 s after the last kill, and removed a later frame.

**Cause.** Each refusal doubled the timeout of all requests with that digest, also of those that had waited in the same socket, and of other machines. An entry had no end.

**Fix.** A raised timeout applies only to a request of the same client that arrives after the refusal, and within 20 s of it. The refusal of an earlier request changes nothing.

**Test.** `NfsAbandonedRequest.EqualRequestsDoNotRaiseEachOthersTimeout` fails without the fix.

**Cost.** None is known.
