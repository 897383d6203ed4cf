# Requests to `.snapshot` wait for lost machines

**Found by** the independent retest of exports, find 3.

**Symptom.** After `recover`, copying five files from a snapshot took 6 to 36 s. `export add` stored its change, but failed as unconfirmed.

**Probable cause.** The map lists the lost replicas until they are replaced, and a confirmation of the map awaits their polls.

**Still open.** Two attempts ended a confirmation at the first majority, or at an answer of the controller's leader. Both passed in the simulation, but the real copy
still took 12 and 22 s, so there is another cause, and neither was kept. The confirmation stays, because [a node gives wrong answers](bug-107-old-map-refuses.md) without it.

**Tests.** `MapConfirmationTest.KnownIssue*` are expected failures.
