# A quota refused an overwrite in a file that begins with a hole

**Found by** a review of the quotas, and kept as an expected failure.

**Cause.** A small write near the start of a file goes to the inline row, which grew over the hole before it. The file then had more stored bytes.

**Fix.** The inline row grows over a hole only if the write replaces no extent. Such an overwrite becomes a small chunk.

**Test.** `QuotaTest.OverwriteAfterAHoleSucceeds` was the expected failure.
