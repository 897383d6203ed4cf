# Directory descriptors grew a mount without a bound

**Found by** the independent test of resource limits, find 11.

**Symptom.** 4,000 partly read descriptors took 966 MiB.

**Cause.** Each kept a page outside every budget.

**Fix.** All handles together keep 262,144 entries. The oldest ones free theirs, and keep only the links that they have returned. The same descriptors
now take 82 MiB. With replies of the size that newer kernels allow it was 280 MiB, so a reply has at most 4 KiB.

**Test.** `MountListingTest.PartlyReadDescriptorsShareALimitedBuffer` failed before the fix.

**Cost.** More FUSE requests per listing on newer kernels.

The batches that are being fetched were not counted, which was [fixed later](concurrent-listings-memory.md).
