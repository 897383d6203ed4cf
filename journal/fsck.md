# Checking the tree while it changes

**Problem.** Shards are read page by page at different instants, so a rename during the scan looks
like an orphan or a second link. Files have no pointer to their entries, so a suspect cannot be
rechecked with a point read.

**Options.**

1. A snapshot across shards. Not built: it needs a global cut of the transactions, which nothing
   else in the system needs.
2. Report what several scans all find. Rejected: a file that is renamed continually is miscounted
   by every scan with some probability, so enough simulation seeds give a false report.
3. Give each suspect witness rows that any explaining operation must change; a rename advances its
   inode's change counter. Read the witnesses, then the intents, scan again, then the intents and
   the witnesses. Report a suspect that recurs with unchanged witnesses and no intent on them.

**Choice.** Option 3. An idle, clean cluster needs one scan and a busy one two. A split moves entries
without changing their inodes, so a round that overlaps one is repeated, at most eight times.
`FsckUnderLoadTest` plants one wrong link count under four tasks that create, link, move and remove,
with a split threshold of 6 entries. In 60 seeds of 8 runs each, every run reported that one finding
and no other. The price: damage to an inode that changes during the recheck is missed.

**Memory.** Inodes arrive sorted, so the first index was a sorted array of 12 bytes per inode. A check of
100 million used 1,324 MiB, which would be 12 GiB for the studio. Inode numbers are dense, and nearly every inode has one
link and one entry. So an inode is now 2 bytes in a block of 1,024 numbers, and other counts go to a B-tree. A check of
102 million used 308 MiB. A sum of hashes over links and entries would need no memory, but cannot name the damaged inode,
and never balances under load; it was not built.
