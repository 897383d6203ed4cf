# An append ended a loss mark

**Found by** an independent tester (a model).

**Symptom.** A header of 100 bytes was lost and marked. A later append of 5,000 bytes ended the mark, and another mount's `rename` replaced a frame with the file that lacked its header.

**Cause.** The append began at the committed size 0, and so covered the marked range.

**Fix.** Only a write with an offset shortens a mark.

**Test.** `LossMarkTest.AppendEndsNoMark` failed without the fix. The model has the append, and a variant without the rule.

**Cost.** A task that resumes with `O_APPEND` keeps the mark until it truncates the file.

**Remains.** A write after `lseek(SEEK_END)`, and an append over NFS, have an offset. They are the same requests as a repetition of the lost write.
