# `getcwd` did not follow a move after a cached `chdir`

**Found** by an independent tester (a model). After other programs had used 2,048 directories, an idle process kept the old path of its moved working directory.

**Cause.** A `chdir` to a cached directory sends no request. Each fill is watched as a possible reference, but later fills replace it.

**Fix.** One second after a generation of those watches is replaced, the mount reads `/proc/*/cwd` and watches the results as working directories. A missed process only keeps its old path until its next call.

**Test.** `test_cached_working_directory_follows_a_move_after_many_other_fills`. In the tester's script the path follows after 0.5 s.

**Cost.** At most one scan of `/proc` per second and per 1,024 newly filled directories, outside the event loop.
