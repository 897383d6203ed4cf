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
No test repeats this, because it needs the old executable. A decoder refuses an appended field, so it would fail as soon
as a message between nodes gained one.

## Replacing the authority

Two authorities need different subject names, because the certificates have no key identifiers and OpenSSL finds an issuer
by its name. Each new authority therefore has a random name. Reloading credentials without a restart was not built: nodes
restart without a client error anyway, and a client needs one remount.

## Config files as people save them

73 variants of `client.toml`, `server.toml`, a certificate and a key differed in line ends, byte order marks, spacing and the like.
None was misread. Those that were refused, such as a lone CR, a no-break space after a key and a quoted number, got a
message with the file and the cause.
