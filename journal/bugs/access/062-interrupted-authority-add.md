# After a failed `authority add`, the replacement reported success and kept the old key

**Found by** the independent test of access control, find 7.

**Symptom.** After one `EIO`, a repeated `add` said "already being replaced", and `retire` then removed the new certificate instead of the old one.

**Cause.** `add` writes the certificates before the key, and both commands judged the state by the number of certificates.

**Fix.** A replacement is in progress only if the key belongs to a later certificate than the first. Otherwise `add` discards a certificate without a key and starts again, and `retire` fails.
A repeated `retire` therefore exits with 1.

**Test.** `CredentialsTest.InterruptedAdditionOfAnAuthorityIsRepeatedAndNeverRetired` failed before the fix. The report's script passes.
