# A direct read into a mapping deadlocked the mount

**Found by** the independent test of file data, find 3.

**Symptom.** After a few reads the mount answered nothing.

**Cause.** With `FUSE_CAP_ASYNC_DIO`, the event loop's reply locked the caller's pages, whose holder waited for a write-back.

**Fix.** Without that capability the caller dirties its own pages.

**Test.** `MountDirectIoTest.ReadIntoAMappingCompletesBesideOpens` deadlocked before the fix.

**Cost.** That of [the ordered append](026-asynchronous-append.md).
