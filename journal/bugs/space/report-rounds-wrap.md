# The 16th recovery stopped the reclamation of removed files

**Found by** the independent test of the replicated core, by reading, and then shown in the simulation.

**Cause.** A report round is the term times 2^36, and each recovery adds 2^24 to the term. The rounds therefore wrap, and a logged reclamation cycle waited for ever for a round above all later ones.
Nothing is reclaimed early: a round number returns only after 16 recoveries, and a session replaces its round with each keep-alive.

**Fix.** A confirmed leader takes an awaited round above its own for an earlier one, and requires a report of its own term. The stored form is unchanged.

**Test.** `RepeatedRecoveryTest.ReclamationCycleOutlastsTheSixteenthRecovery`, which failed without the fix.
