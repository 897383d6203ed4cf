# Calls for a replaced name failed below an export

**Found by** an independent tester (a model) of [the attribute check](attributes-outside-export.md).

**Symptom.** Two mounts replaced a name about 160 times per second with links of files outside the export. Of about 400 calls each, 6 to 17% of `chmod`, `chown`, `utimes`, `truncate`, `getxattr`,
`listxattr` and `setxattr` gave `ESTALE`. `link` gave `ENOENT`, and not `ESTALE` as first reported, in 132 of 214 calls.

**Cause.** The kernel looks the name up, and then sends the inode. The file has left the export in between. The kernel repeats the call only once.

**Fix.** The lookup of the repeated call obtains an open token, as it already did for an open. That token has no rights, except for a truncation, and serves one request of the same system call.
For `link`, the mount looks the source up again and links that file, in at most 64 attempts. It does so only for a call without flags, and only if the caller owns the new file or it has the permissions that the kernel has checked.

**Options.**

- A token in `LinkRequest` would let a program bring back any file that it has ever opened.
- Looking the name up again cannot serve the other calls: the kernel applies the reply to a `setattr` to the inode that it found.
- A token with every lookup costs a round trip for each.

**Result.** None of 2,134 calls failed at about 200 replacements per second. The slowest took 93 ms.

**Tests.** Four `MountReplacedExportNameTest` tests, which replace the name during each reply to a lookup, failed without the fix. Two others show that `link` substitutes no other file.

**Cost.** Only a refused call sends more requests. The servers check what they checked before.

**Remains.** `truncate` and `link` keep the error for a caller that the daemon cannot inspect. Callers outside its PID namespace share one token.
