# Checks of the package, upgrades and credentials

## Under systemd

A Debian 12 root from `debootstrap --variant=minbase` built the package from a `file://` clone with `make package`.
A second root installed it with `apt`, and booted in `systemd-nspawn` with a private network. Three nodes were set up as
in the installation guide, on loopback addresses.

`bench render` had no error through `systemctl restart` of one node and SIGKILL of another, which systemd restarted.
After a reboot the nodes and the fstab mount came back with the same files. `apt remove` stopped the nodes.

**What failed.** systemd ordered the running mount as a local one, and would have unmounted it after the network was down.
libmount records `_netdev` under the source of the fstab line, and the kernel's source was `reelfs`, so the record did
not match. Adding a second record with `mount --fake` worked, but left a stale one after each unmount. The helper now
passes the source to the kernel. A shutdown of a machine that holds the mount and every node waits 30 s for the session's end.

## Upgrade from 0.1.0

Four nodes of 0.1.0 were restarted one by one with this release, under `render`, `move`, `hot-publish`, NFS publishes and
a mount of 0.1.0, and `render` of this release. Two runs had no error, stalls of at most 0.9 s, and a clean `fsck`.
A decoder refuses an appended field, so an upgrade fails as soon as a message gains one. `scripts/check-upgrade` now
repeats the check. It passed from both 10135bf and 36ffa06 to aead2e3, and again to 32c8da1, where each run read back over
62,000 frames and 320 files of mounts. It does not cover more than four nodes, a fault during the upgrade, or new clients of
old nodes.

## Replacing the authority

Two authorities need different subject names, because the certificates have no key identifiers and OpenSSL finds an issuer
by its name. Each new authority therefore has a random name. Reloading credentials without a restart was not built: nodes
restart without a client error anyway, and a client needs one remount.

## Config files as people save them

73 variants of `client.toml`, `server.toml`, a certificate and a key differed in line ends, byte order marks, spacing and the like.
None was misread. Those that were refused, such as a lone CR, a no-break space after a key and a quoted number, got a
message with the file and the cause.

## Mistakes on the command line

About 90 wrong invocations found these. The others got a message with the cause.

| Input | Before | Now |
|---|---|---|
| `--node ""`, as from an unset variable | Node 0, also for `drain` | Every option refuses an empty value |
| `--node 010`, `--duration nan` | Node 8; an empty run | Node 10; refused |
| `init --node a:7000,b:7000`, a URL, `0.0.0.0:7000` | A cluster that cannot start | Refused |
| Output to a full disk | Exit code 0, or an abort for a long output | Exit code 1 |
| A mount with another cluster's credentials | The cause after 30 s | After 0.1 s |
| A second mount; a mount over that of a killed daemon | It hid the first; "Not a directory" | "already mounted" |
| No free descriptor | Silent retries | A warning every 10 s |
| `revoke-credentials` with a misspelled name | "Revoked" | Refused |

A client gives up at once only if every configured address has a foreign certificate, and only before its first answer:
one reused address must not fail a mount while the cluster is starting. The cluster does not know which names were
issued, because issuing works offline. So the list is a file beside the authority's key. It is not started in an older
directory, where it would lack the earlier names.
