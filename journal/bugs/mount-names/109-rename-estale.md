# Directory renames returned `ESTALE`

**Found by** the independent test of mounts, find 7.

**Symptom.** A few of 500,000 calls failed, without any fault.

**Cause.** A rename of a cached name asked the kernel to repeat the call, also in the kernel's only repetition.

**Fix.** That request went with the [name cache](002-cached-removed-name.md). The other retries give the second attempt an alias.

**Test.** `MountNameCacheTest.KernelCachesNoNameOrAttributes` excludes the precondition, and failed before the fix. No test forces the race itself;
the report's script passes.
