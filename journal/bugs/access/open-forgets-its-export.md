# An open NFS file lost its data when it returned to a read-only export

**Found by** [a review](../../reviews/nfs-file-system-per-export.md). A working directory leaves a read-only export, a file is opened from it for writing, and the directory returns. WRITE gave `EROFS`, and Linux discarded the buffered data.

**Cause.** The open recorded only the export of its handle, which is the read-only one, and not the export that allowed it.

**Fix.** From feature version 5, such an open stores that export in `authorizing_roots`. A change that the links' exports refuse asks for the client's opens of that handle.

**Test.** `OpenFileStaysWritableAfterItReturnsToItsReadOnlyExport` was an expected failure.

**Cost.** A refused change in a read-only export takes two more requests, if the client also has a writable export.
