# Frequent changes of its parent delay a working directory's move

**Found by** the independent test of mounts with ordinary programs. 1634120 has it too.

**Symptom.** After two minutes of five `touch` calls per second on its parent, a working directory followed a remote move up to 7.8 s late. 12 of 16 jobs wrote to the former parent 2 s after the move.

**Cause**, from reading. The changes keep the name from being leased, so `MoveWatcher::check_until_leased` polls it. After 30 checks the interval grows by 0.4 s per check, up to 60 s.

**Fix.** None was tried. Without that growth, each of 9,500 mounts would poll every watched name below such a directory 2.5 times per second.
A lease on a name that its parent's attribute changes do not recall would need a new kind of lease.

**Test.** `tests/known_bugs/suspects/touched_parent_delays_following.py` is an expected failure.

**Fixed in 0.5.0.** The mount now checks the parent [in each path walk](../../design/parent-in-path-walk.md). A change of only the times also recalls no name any more, which needed no new kind of lease
(`PathLeaseTest.ChangeOfTheParentsTimesRecallsNoName`). The script is a regression test.
