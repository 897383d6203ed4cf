# After a power cut, a hung voter's pre-vote made elections fail

**Found by** a test that extends those of [bug 74](074-hung-voter-blocks-election.md) to every pair of a hung voter and a restored disk. It was not seen on real processes.

**Symptom.** Four healthy voters of five elected nobody, unless the hung voter's reply was the last of a round.

**Cause.** A joint election counts only the voters that granted its pre-vote, and the pre-vote ends with the fourth grant. A pre-vote needs no write, so the hung voter
granted it, and then could not store its vote.

**Fix.** A replica that cannot lead sends that grant only after its pending writes. A hung voter thus spoils only the first election.

**Test.** `HungVoterTest.AcknowledgedEntrySurvivesAnyHungVoterBesideAnyRestoredDisk` failed for 20 of its 25 pairs without the fix.

**Cost.** The pre-vote of a replica with a slow disk can take one sync longer.
