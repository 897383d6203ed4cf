# The lookup before a create without `O_EXCL`

**This was built in 88be79e0 and b9e3c845, and then removed.** Within an hour it had two holes. The first was a second `ESTALE`. The second was [found by a tester](../reviews/checked-mode.md):
after a wrong guess whose repeated open sends no request, the thread's next `openat` with equal registers got the old entry, although another mount had replaced the file.
Telling two calls apart is itself a guess, so the mechanism was deleted. The [second run at full size](full-size.md#the-second-run) included it; there a publish's create took 19 ms instead of 36.

**Problem.** A publish with `O_CREAT|O_TRUNC` took [ten serial round trips](publish-round-trips.md#after-idleness), and one with `O_EXCL` eight. The other two are the kernel's lookup of the new name.
The suspicion that the loss marks, the fence or the guarded changes had added requests was wrong: release 0.5.0 and 3005b7f4 both send two lookups and three changes.

## Design

If `MissPredictor` expects the name to be absent, the mount answers that lookup with `ENOENT` itself, and sends the create as an exclusive one. If that fails and the name exists,
it returns `ESTALE`. The kernel then repeats the call, and finds the entry that the mount has just seen, so a second `ESTALE` cannot follow from a further change of the name.
A wrong guess therefore costs time, and changes no result, as long as the kernel does send the create. These conditions ensure that:

| The kernel would not send it | The mount looks the name up unless |
|---|---|
| On a read-only bind mount, or after a refusal of Landlock or AppArmor | The kernel has just checked the right to write to the directory, which follows both |
| Without that right | The directory's permissions grant it without a capability, and have never changed in this kernel |
| After a refusal of SELinux or Smack, which comes last | A thread with the same label has created a file. This was not run on such a kernel. |
| If the call is already being repeated | The thread has had no `ESTALE` since its last create |

One create that found no file turns the prediction on. A wrong one doubles the number of consecutive misses that it needs and adds 64, up to 4,096, and each right one subtracts 1.
A name with a dentry is always looked up, so rewriting a known file is no guess. 
A wrong guess uses up the kernel's one repetition. A lookup of a moved directory knows that, and `ParentVerifier` gives `ESTALE` in a walk only if it cannot move the dentry at all.
It now admits the repeated call then: the first attempt has verified the same dentry, so its `..` was right during the call. No test reaches that case.
The mount recognizes the repeated call for 1 s, as for a create that meets a symbolic link.

The kernel's stack is now read only at the second consecutive getattr of a directory. An exclusive create used to read it for each component.

## Options

| Option, not built | Why not |
|---|---|
| Open the existing file in the reply to the create | The kernel takes it to be new: it sends `IN_CREATE`, skips `fs.protected_regular`, and asks a security module only after the truncation |
| Create the file during the lookup | It would create files that a security module has refused |
| Assume the source of the rename too, for six round trips | The kernel ends some renames by the source's type or owner without a request, and nothing can then verify the guess. It needs the [writer's lease](../design/writer-lease.md). |
| The same for the lookup of an `unlink` | Likewise |

## Result

```sh
NODE_COUNT=5 scripts/delay_loopback.py 20 scripts/benchmark hot-publish --headline --sessions 1 --frame-size 16KiB --count-requests --rate 2 --warm-up 4
```

Old and new builds ran simultaneously, nine times each, on a machine with a load of 40. One round trip takes 21 ms with its processing.

| | p50 of `publish_calls`, ms | Create, write and rename | Lookups |
|---|---|---|---|
| Before | 211 to 215 | 4, 2, 4 | 2 |
| After | 170 to 174, and once 254 | 2, 2, 4 | 1 |

In the run with 254, no request used the output connection, so each took three round trips. The cause of that one was not found.

A file of `tar x` as root is four commits: the create, the write with its times, `fchown` and `fchmod`. Each must be durable when it returns, and `tar` uses `O_EXCL`, so none was removed.
