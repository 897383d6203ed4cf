# A descriptor listed a private directory after its session had ended

**Found by** the independent test of access control (K52). After a `chmod` and an eviction, the descriptor of a directory listed new names, while that of a file gave `EIO`.

**Cause.** A directory handle moved to the next session without a check, with root's credentials or the listing capability.

**Fix.** Its first listing in another session repeats the check of `opendir`, and gives `EACCES` if that fails.

**Test.** `ListingOfAPrivateDirectoryEndsWithItsSession` failed without the fix.

**Remains.** The capability itself does not expire, so another program with the credential can keep it. An open descriptor must keep listing after a `chmod`, so an expiring one would need a renewal without a check, which that program could request too. Revoking the credential ends it.
