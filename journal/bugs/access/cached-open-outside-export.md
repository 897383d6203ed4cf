# A mount opened and listed cached files after their directory had left the export

**Found** by an independent tester (a model): 47 of 60 prefetched files that no program had opened were opened 12 s after the move, and returned later writes.

**Cause.** A move recalls only the moved name. The open tokens and listings below it stay leased, and the mount used them without a request.

**Fix.** On a mount with an export, an open or a listing uses the cache only while the names of all ancestors are leased. Otherwise the servers decide.

**Test.** `CachedFileAndListingAreStaleAfterAnAncestorHasLeftTheExport`. The tester's script opens 0 of 60 files.

**Cost.** One hash lookup per ancestor, and one round trip while an ancestor's name has no lease.

**Failed attempt.** A request for the directory's attributes showed nothing, because the gateway does not check those against the export.

**Remains.** A lookup and `stat` of a cached name there still succeed, and a modified client can keep its tokens.
