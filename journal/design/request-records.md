# Request records stay where they were written

## Problem

A resend must find its record, also after its name's range has moved to another shard. The first design copied
the highest sequence of every slot to every child of a split.

## Options

1. **Copy.** 8,000 sessions and 31 children are 248,000 rows in the split's transaction, and up to 64 times that with
   NFS slot tables. The split would no longer be bounded by its entries. Not built.
2. **Stamp requests with a Lamport time**, and ask the parent only about requests older than the split. It needs the
   same stamp on every copy of a request, which a stock NFS client cannot supply. Not built.
3. **Ask the previous owner once per slot.** A partition lists its previous owners and has an adoption number; a record
   stores the shard's adoption counter. If the slot's previous request ran here after the adoption, the new one was sent
   later still and cannot have run elsewhere. Otherwise the shard asks. Chosen: a split moves no records.

## A wrong first version

A reply found at a previous owner was first recorded locally, as a cache. That breaks the argument: a late copy of
sequence 10 would write a fresh record, and a resend of sequence 11, which ran on the previous owner of another
partition of this shard, would look new and run twice. Found replies are returned and never recorded. For the same
reason ESTALE is recorded at its first execution, like any other error.

A removed directory that had split keeps its layout row for ever (about 1 KB), so that its home shard can ask the
former partitions before it answers ESTALE.
