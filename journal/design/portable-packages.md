# Packages for Rocky Linux 8 and 9 and Ubuntu 22.04

## Problem

The executable is built on Debian 12. It imports symbols of glibc 2.36 and loads over 50 shared libraries, most of them
Abseil's. Render workers have glibc 2.28, 2.34 or 2.35. The build may use only Debian's mirror, and a second compilation
(19 CPU minutes, and 7 for the link) does not fit CI on two cores.

## Options

| Option | Finding |
|---|---|
| Compile against a root with glibc 2.28 | The mirror no longer has Debian 10, and Debian 11 has 2.31. Every library and a C++20 libstdc++ would need a build from source too. |
| Link the same objects to older symbol versions | Not tried. Debian's own libraries import versions up to 2.36, so each would need rewriting, and a replacement for the newer functions. |
| Link statically | Debian has no static spdlog, fmt, prometheus-cpp, toml++, ISA-L or libmnl. A static glibc cannot safely load the machine's name service modules. The tests that use `LD_PRELOAD` would need a second link. |
| Bundle the libraries, and start the loader from a script | Not tried. `/proc/self/exe` would be the loader, and `cluster start` and `bench` start that path. |
| **Bundle the libraries, and set the interpreter with `patchelf`** | Chosen. It takes 20 s, and ships the machine code and libraries that the tests ran. |

Each package has 18 MB; its 56 libraries take 27 MB when installed. There are two other costs. A security fix of OpenSSL or
glibc needs a new package. And the interpreter's path is absolute, so an unpacked package runs only in a `chroot`.

The path is an RPATH, because render pipelines set `LD_LIBRARY_PATH`, which would precede a RUNPATH. The bundle includes glibc's
`libpthread`, `libdl` and the like although the program does not load them: an older name service module does, and the machine's
own copies use private symbols of the machine's glibc.

## Checks

| Root directory | Package | Passed |
|---|---|---|
| No other file than `/etc/hosts` (`tests/cluster/check-packages`, in CI) | Both | `cluster start`, and a mount by host name. It fails when libstdc++ is omitted from the bundle. |
| Enterprise Linux 8's glibc 2.28, with bash and util-linux, all from conda-forge | RPM, unpacked | `cluster start` of three nodes, `mount -t reelfs`, a server and a mount by a DNS name, a server with the root's glibc in `LD_LIBRARY_PATH`, symbols in a crash trace |
| Debian 11 (glibc 2.31), from `debootstrap` | Debian package, installed | The same, and a name through the root's `libnss_myhostname`. `rpm` 4.16 also installed, verified and removed the RPM. |

The unpackaged executable started in neither of the last two. No Rocky Linux or Ubuntu was available, so `dnf`, SELinux and their
kernels are untested.

Linux 4.18 was approximated with `strace`, which failed `clone3`, `close_range`, `pidfd_open`, `faccessat2`, `epoll_pwait2` and
`openat2` with `ENOSYS`. A cluster and a mount worked, but the mount's watchdog kept 37 descriptors instead of 2. It now uses `closefrom`.

## Is the cipher provider still needed?

CPU ns to encrypt one record with the five EVP calls of TLS 1.3. Ranges of three alternating runs, on a loaded AMD EPYC with VAES.
Both ciphers gave the same tags.

| OpenSSL | Cipher | 16 KiB | 600 bytes | 100 bytes |
|---|---|---|---|---|
| 3.0.19 (Debian 12) | Stock | 5,314 to 5,787 | 531 to 556 | 354 to 377 |
| | Provider | 1,265 to 1,376 | 176 to 192 | 145 to 153 |
| 3.6.5 (conda-forge) | Stock | 1,423 to 1,531 | 233 to 245 | 150 to 160 |
| | Provider | 1,323 to 1,456 | 144 to 162 | 111 to 121 |

With 3.6 the provider saves about 0.1 us per record at most, which would not justify 200 lines of security code. But the packages bundle
3.0, where it is four times as fast for file data, so it stays. Building a newer OpenSSL from source, like RocksDB, would add to
CI's time, and the cached build would miss Debian's security updates. Delete the provider and libipsec-mb when the build moves to a
Debian release whose OpenSSL measures like 3.6.
