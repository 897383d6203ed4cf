# One `snapshot delete` ran twice, and destroyed a new snapshot of that name

**Found by** the independent test of snapshots, find 2.

**Symptom.** After an outage of 7 s, TCP delivered the first copy of the deletion when the administrator had already created the name again.

**Cause.** Administrative requests had no identity. The simulation showed the same for `snapshot create`, `export add` and `node drain`.

**Fix.** A command first gets an ascending `CommandId` from the controller. The row `commands` records the outcomes of the last 256, refusals included, atomically with the map. A copy gets the
recorded outcome. A command whose id is below that of a successful one never runs; if its sender is alive, it repeats it with a new id.

A condition on the map's version was rejected. The controller changes the map by itself, and a command that changes nothing, such as `node resume` after a lost `node drain`, must fence too.

**Cost.** One more round trip per command, and a commit per refusal. It needs feature version 3 and the new program; commands of an earlier release still run once per copy.

**Test.** Four cases of `LateCommandTest` delay each request of a killed command, and failed before the fix. The report's script matches the request by its packet length, and no longer matched it in most rounds. With the range widened from 320 to 300 bytes at its lower end, it shows the bug at 1634120 and passes now.
