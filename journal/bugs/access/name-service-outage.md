# An outage of the name service gave a user the client's groups

**Found by** the independent test of access control, find 4.

**Symptom.** With `--resolve-groups`, 75 s into an outage, a user read a file of a group that only the client stated, and was refused one of a real group.

**Cause.** `getpwuid_r` returns the status of the last service. With `sss files`, an outage looks like an unknown user, and an unknown user kept the client's groups.

**Fix.** An unknown user has no supplementary groups. A user who becomes unknown keeps the last answer for its 10 minutes.

**Options.** Keeping the last answer alone fails for a user whom the lane has not seen. Forcing `[UNAVAIL=return]` with `__nss_configure_lookup` would block every lookup on a machine that lists a service which it never runs.

**Test.** `UserWhoBecomesUnknownKeepsTheLastAnswerAndNeverGetsTheGroupsOfTheClient` failed without the fix.

**Cost.** Users whom the nodes do not know lose their supplementary groups on such exports. A deleted user keeps its groups for 10 minutes instead of one.

**Remains.** Without `[UNAVAIL=return]`, a user without a recent answer is refused during an outage instead of waiting. The C library gives the same result in both cases.
