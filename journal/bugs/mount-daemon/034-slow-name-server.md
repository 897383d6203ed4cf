# With one name server down, no connection could be opened

**Found by** the independent test of studio workflows, find 1.

**Symptom.** While each lookup took 5 s, a node failure hung a mount until its session expired, a restarted node did not rejoin, and new mounts failed.

**Cause.** Every connection called `getaddrinfo`, on two threads. The channel cancelled the attempt after 1.6 to 4.8 s, and the answer was discarded with it.

**Fix.** `HostResolver` runs one lookup per name, which outlasts its caller, on up to 64 threads. A connection waits 50 ms for a current answer, and otherwise uses the
last one. That wait decides only how soon a changed address is used. Administrative commands, which make few attempts, resolve the names before their first call. A server
waits at its start while no name server answers for its own name; that part has no test.

Not counting the lookup as silence was rejected: calls would wait at a node whose name is slow instead of trying another.

**Cost.** While a name server is slow, a connection takes up to 50 ms longer. The first connection to a name still waits for one lookup: the script's failover takes 5.4 s.

**Test.** `HostNameTest.LateAnswerServesTheNextAttempt`, `LastAnswerOutlastsAFailureOfTheNameService` and `NamesOfAWholeClusterAreResolvedConcurrently` failed before the fix.
The report's script passes in its cases `failover`, `restart` and `mount`.
