# The kernel cache led privileged callers through a private directory

**Found** by CI, which refused a submission: a squashed root's `rename` of a cached link gave `ENOMEM` instead of `EACCES` on Linux 6.1. The wider access was in the known issues.

**Symptom.** Below a directory that they may not search, a squashed root and the holders of `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE` could enter and watch cached directories,
and read cached links. After dropping the capability there, a caller read files. A privileged caller whose working directory was there first got a wrong `EACCES`.

**Cause.** `generic_permission` lets those callers search every directory, and a cached name sends no lookup. `check_ancestors` tried to refuse the next request instead, and guessed from `/proc` who had inherited a directory.
If that request was a lookup, it could only answer `ENOMEM`: `fuse_dentry_revalidate` drops the dentry after any other error but `EINTR`. Each fill marks its node as possibly in use.
So the test failed whenever the link's timeout ended between its check of the cache and its `rename`. A create in the link's directory forces that on Linux 7.3 too.

**Fix.** `check_ancestors` is deleted. The first private directory of a path has no attribute timeout, so the mount sees and checks every search of it. See the [options and the cost](../../design/kernel-cache.md#privileged-callers).

**Tests.** `test_privileged_callers.py`, of whose 26 tests 14 fail on 2c1870f8. `test_link_below_a_private_directory_is_refused_before_and_after_its_timeout` forces the failure of CI.
`check_walks.py` no longer excuses any result of a privileged walk, except an `ENOMEM` that overlaps a change which denies it.

**Remains.** A privileged caller that starts inside a tree of uniform permissions reaches its cached directories, without any right in them.
