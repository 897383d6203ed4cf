# Repeated runs of the tests of real processes on Linux 7.3

All runs shared 32 cores with other builds and tests, at a load average of 70 to 130 unless the table says otherwise. Ten whole runs were planned; each took 10 to 21 minutes, and four were made.

| Commit and preset | Tests | Runs | Failures |
|---|---|---|---|
| a2f82ce0, `release` | 632 | 1 | [Two expected failures](expected-failures-depend-on-kernel.md) |
| a2f82ce0, `release`, random order | The other 630 | 1 | `promises_hold`, for [a bug of the mount's locks](../mount-locks/undone-grant-refuses-others.md) |
| 4ad77fa9, `address`, random order | 580, of which 48 skipped | 1 | None |
| bae7a445, `release`, random order | 647 | 1 | `promises_hold_with_stripes`, see below |
| bae7a445, `release` | The command of `promises_hold` | 12 | None |
| 945428ab, `dev` | 34 that were new since a2f82ce0 | 8 each | None |

Tests that were new since 59b84637 also passed 218 runs of a selection of 58, which was stopped before the fifth run of each.

## `promises_hold_with_stripes` exceeded its limit for a call

In four scopes a call was pending for 31 to 36 s, with a limit of 30 s. No answer was wrong. The load average reached 211 during that run, which took 206 s instead of 78 to 105 s.
In one of those scopes, calls took 10 s and more from its start.
So twelve nodes probably had too little of their eight CPUs. That was not traced, and nothing was changed. In the passing run of 105 s, the longest call without a lock wait took 20.5 s.
This test should not share its CPUs with other work.

## Not done

The `race` cases of `tests/known_bugs/cases.txt` still depend on timing. None was skipped in the three optimized runs.
