# Every write to a file that keeps its setgid bit was a commit

**Found by** the independent test of a studio's work, among its notes on the manual.

**Symptom.** With mode 2664, as after `chmod -R g+s`, the tester's 4 MiB in writes of 4 KiB took 3.5 s instead of 0.08 s.

**Cause.** A write that clears setuid or setgid is committed at once, so that the new mode is visible when it returns. The client tested only for the bits, but a group member keeps setgid without group execute permission.

**Fix.** The client applies the servers' rule, `clear_privilege_bits`. Root still commits each such write, because the client library does not know whether it is squashed.

**Test.** `WriteThatKeepsSetgidIsBuffered` failed without the fix. The tester's timing was not repeated.
