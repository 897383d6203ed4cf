# A rename marked an open file as deleted

**Found by** the independent test of the clients.

**Symptom.** After `link(a, b)`, `stat(b)` and `rename(a, c)`, `/proc/PID/fd` showed `a (deleted)` on Linux 7.3.

**Cause.** `LookupHistory` took the lookup of the `stat` for that of the rename's source, and so answered the real source with an alias.

**Fix.** A lookup that a getattr has followed is no such source. Each path walk begins with a getattr, and the kernel sends none between the two lookups of a rename.
Requiring `is_second_name` would be shorter, but any request of the thread resets that, and an asynchronous one could then let two equal renames succeed.

**Test.** `MountSemanticsTest.RenameAfterALookupOfAnotherLinkKeepsThePathOfADescriptor` failed without the fix.

**Cost.** None.
