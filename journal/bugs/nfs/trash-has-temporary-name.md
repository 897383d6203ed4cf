# The trash had a replaced frame only as `.nfsXXXX`

**Found by** [an independent test](../../reviews/histories-of-version-5.md).

**Cause.** Linux renames an open file before it removes or replaces it, and the trash records the last name.

**Fix.** While the trash is on, a rename to `.nfs` and 24 hexadecimal digits stores the former name in the inode. The trash uses it if the last name has that form.
The entry could have held it instead, but every bucket row would then have had the field.

**Cost.** One field of the inode, from feature version 5.

**Tests.** `TrashTest.FileThatAnNfsClientRenamedBeforeItsRemovalKeepsItsName`, and `nfs_replaced_file_has_wrong_name_in_trash.py`, which was an expected failure.

The unit tests above failed in a build without the fix.
