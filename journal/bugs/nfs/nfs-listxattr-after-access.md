# After `access`, `listxattr` of an unreadable file was empty over NFS

**Found by** the independent test of NFS, as a lead.

**Cause.** ACCESS granted the right to list only with read permission, which LISTXATTRS does not need. Linux answers from its cached rights.

**Fix.** ACCESS always grants it. `NfsExtension.ExtendedAttributesOfAnUnreadableFileMayBeListed` failed without the fix.

Two leads of the test of access control did not repeat in one run each, with this build or with 0.3.0: `EIO` from the first create after an export was absent for 72 s, and opening a cached file directly after `export remove`.
