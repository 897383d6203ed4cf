# NFS resends use the shards' request records, not a replicated reply cache

## Problem

After a lost connection, Linux resends the same session, slot and sequence, possibly to another node. RFC 8881 expects a
reply cache per slot. Every error that says "I do not know" makes Linux run the call again under a new identity.

## Options

1. **Log each compound's reply at the session's home shard.** A second commit per mutation, and not atomic with the
   first: a node can die between the two. Not built.
2. **Execute the compound again, and let each mutation find its record.** Chosen. Reads run again and log nothing. A
   lane's slot table and reply cache only save work.

## What the first design got wrong

It put the operation's index into the *sequence*. A shard keeps only the last reply of a slot, so when two mutations of a
compound reach one shard (OPEN's create and its truncation do), the resend of the first finds `kSupersededRequest` and no
reply. The index and the step are therefore part of the *slot*. That raised the gateway's slot limit from 256 to 32,768;
only the slots in use have rows.

## Reads that decide what a mutation does

LOOKUP, LOOKUPP, VERIFY and the check of a state id are logged at the home shard if a mutation follows in the compound.
Linux never sends such a compound, so it never pays for that. OPEN logs the inode that it found before it truncates.

A failed OPEN is logged only if the request may be a resend, because search paths produce many ENOENT replies. A request
counts as one unless the slot's previous request came over the same connection. A client that resent over another
connection that it had already used could leave an open behind until it unmounts; no mutation would run twice.

## Forward jumps

A lane cannot know which sequences other lanes have served, so it must accept jumps, while RFC 8881 (and pynfs SEQ13)
require NFS4ERR_SEQ_MISORDERED. The home shard remembers whether more than one lane has ever loaded the client's
sessions, and a lane that sees a jump asks it once. Both rules hold.
