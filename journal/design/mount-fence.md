# A lost lock fences its whole mount

After an expiry a mount starts a new session, and the servers accept all of its changes. [Two](lock-covers-other-files.md) [rules](lost-locks.md) therefore inferred from `/proc` which processes had relied on a lost lock.
Each review found more that they missed: [an inherited mapping and a delegate](../bugs/mount-locks/fence-misses-holders.md), and [a lock that was closed during the outage](../bugs/mount-locks/lock-closed-in-partition.md).
A write-back has no caller, and all processes share one page cache, so no search can be complete.

## The rule

1. A fence begins when a session ends with a granted lock, shared or exclusive, whose release is unconfirmed. A waiting request does not count.
2. Until every lost range is unlocked or closed, changes, write-backs and lock requests get `EIO`. So does a change that arrived earlier and is served later. Reads continue.
3. The mount then drops the pages of all files that are open with `O_RDWR`. The write-backs of a file fail until its pages are gone, and lock requests wait for all files.

A blocking lock request fails instead of waiting, because its caller can be the holder. The daemon's restart is refused during a fence, so the state archive needs none of it.

| Option | Result |
|---|---|
| Also read `/proc/PID/maps` | Not built. It closes one hole, and leaves the delegate |
| Grant no lock on a file while an expired `O_RDWR` descriptor of it is open | In the prototype, because the kernel can write the next holder's page back through that descriptor. The write-back now uses a live descriptor instead, so the file stays usable |
| Fence again when a failed descriptor requests a lock | Deleted. A program that repeats its lock call would stop the machine again. One that ignores the error is now unfenced |
| Let a partial unlock end the owner's shared ranges | Deleted, because another thread can rely on them. SQLite omits its second unlock after an error, so its connection must now be closed |
| Keep a lock that nobody else was granted meanwhile | Not built. It needs a replicated table of expired locks, and would remove most of the cost below |

## A store right after the close

The kernel reports the end of a `flock` or an OFD lock after `close` has returned, and the flush before it does not say whether the close is the last one.
The prototype dropped the pages at the release, and discarded a store that followed the close in 6 of 6 runs.
Now the flush drops them. Any later store first needs a read, which the kernel queues behind the release. So a file without a read between the two has no page of the holder, and needs no second discard.
If another thread does read it in between, the store can still be discarded, with `EIO`.

## Telling the user

`EIO` names no cause. The daemon logs the process and the path, and writes the same line to the standard error of a refused caller if that is a terminal, at most every 10 s.
`flock 9` exits at once, so the message then lists the processes that have the file open. That search only chooses a text. A program without a terminal shows only `EIO`.

## Cost

After 70 s without contact, as on a suspended workstation, one idle holder stops every save of its machine until it closes the file. Unrelated programs get `EIO`, and lose their unsynced stores with an error.
The earlier rule had rejected this for that reason. No format changes, and outside a fence a request only copies one counter.

## What remains

- A holder that writes through another mount, or delegates to another machine.
- A call that overlaps the close of its own lock. That race also exists on a local file system.
