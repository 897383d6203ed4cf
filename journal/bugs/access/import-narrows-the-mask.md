# `import` from an NFSv4 mount narrowed the group bits

**Found by** [an independent test](../../reviews/histories-of-version-5.md).

**Cause.** An NFSv4 ACL has only effective rights. The import derived a mask from them, and replaced the group bits of the mode with it.

**Fix.** It keeps the source's group bits if they include the derived mask. The entries have no further rights, so nobody gains access.

**Test.** `import_from_nfs_changes_mode.py` was the expected failure.
