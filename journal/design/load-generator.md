# Verifying every answer without slowing the load generator

The load generator shares its cores with the servers, so verification must cost little.

- **Content.** Each 1 MiB block of a file is a window into one 5 MiB random buffer, at a position derived from the file's
  seed. Writing is a slice and checking is a `memcmp`. Another file's block passes with a probability of 1 in 4 million.
- **Listings.** A directory is compared by entry count and by a sum of hashes of (name, inode), so ten million creates
  need no memory. The price is that a mismatch does not name the entry. The listing bypasses the client library's
  duplicate filter, which would hide a server that repeats an entry.
- **Textures.** With one Zipf ranking over all sizes, the bytes per task would depend on which file the seed made popular.
  The size class is drawn first, and sizes do not depend on the seed.

## What failed

The first `move` workload did not detect a file system that accepts every loop. A loop is provable only while none of its
directories is being moved, and in a closed loop each session starts its next move at the instant the last one returns.
A session now rests for one latency after a move into another session's directory. About one move in five does, so a
closed loop has up to a sixth fewer moves outstanding than it has sessions.
