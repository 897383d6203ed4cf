# `status` did not say why the drain of a node waited for ever

**Found by** reading.

**Symptom.** A disk with an unreadable range that may have a last copy [stays leaving](../chunks/drain-loses-unread-range.md). `status` named the range after `disk drain`, but not after `node drain`.

**Cause.** The diagnosis tested only the state of a data disk, and ignored the metadata disk.

**Fix.** It names such a range on every disk of a node that is being drained, and refers to `fsck` for the files.

**Test.** `StatusNotesTest.NamesTheUnreadableRangesOfANodeThatIsBeingDrained` fails without the fix.

**Remains.** Only `fsck` names the file, because that takes a scan of the metadata.
