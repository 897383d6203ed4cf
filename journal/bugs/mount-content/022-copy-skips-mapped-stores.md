# `cp`, `tar -S` and `mv` copied zeros of a file that was filled through a mapping

**Found by** the independent test of studio workflows, find 4.

**Symptom.** The copy had none of the stored bytes.

**Cause.** The kernel writes no page back before a seek or a getattr, so the file had no blocks and no data.

**Fix.** A seek for data or a hole commits the stores first. So does a `stat` of a file without blocks, because `tar` does not seek in one.

**Test.** `MountMappingTest.StoresAreNotReportedAsHoles` failed before the fix. The report's script passes.

**Cost.** Those calls drop the cached pages of a file that is open for reading and writing.
