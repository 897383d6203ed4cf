# scripts/package stages the files, and defines reelfs_version and packaging_directory.
# The files are final: rpmbuild must not strip them, or claim the build ids of bundled libraries.
%global __os_install_post %{nil}
%global _build_id_links none
%global _binary_payload w6.gzdio

Name: reelfs
Version: %{reelfs_version}
Release: 1
Summary: Clustered, active-active file server
License: See /usr/share/licenses/reelfs
Requires: bash, fuse3, util-linux
Requires(post): coreutils, shadow-utils
# The bundled libraries are private, so the package neither requires nor provides them.
AutoReqProv: no

%description
The server, the FUSE client and the administration commands of reelfs, with
systemd units and Prometheus alert rules. No service is enabled on installation.

%post -f %{packaging_directory}/postinst

%preun -f %{packaging_directory}/prerm

%files
%dir /etc/reelfs
/usr/bin/reelfs
/usr/lib/reelfs
/usr/lib/systemd/system/*
/usr/sbin/mount.reelfs
/usr/sbin/mount.fuse.reelfs
/usr/share/doc/reelfs
%license /usr/share/licenses/reelfs
/usr/share/man/man*/*
/usr/share/reelfs
