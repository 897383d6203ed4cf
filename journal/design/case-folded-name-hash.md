# The case-folded name hash

**Problem.** SMB needs atomic lookups and creates that ignore case. The hash decides where entries are stored, so it cannot change after an import.

**Design.** A new cluster hashes the folded name, so all spellings share a bucket and a lock. Names stay case-sensitive. Upgraded clusters keep version 1.
The mapping is the lowercase form of the uppercase form in Unicode 14, as 202 ranges generated with Python 3.11. A test has its checksum. ICU or the C library would change the mapping with an update.

**Cost.** A bucket holds eight names, so a ninth spelling gets `ENOSPC`. More would need a wider collision index in cookies. The time of folding was not measured.

**Mounts of 0.4.0** hash without folding. Because the key is the same and the folded form is lowercase, they still predict the shard of every name without capital letters.
Other requests to a split directory are forwarded. A wrong `prior_owner` is harmless, by reading: only that shard uses the hint, it had a partition before the request was sent, and partitions only shrink.
