// POSIX ACLs through mounts and the Linux NFS client, compared with ext4.
#include <gtest/gtest-spi.h>
#include <sys/xattr.h>

#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

// Returns a script that runs `commands` with an empty ext4 file system at `reference`.
std::string wrap_in_ext4_mount(const std::string& commands) {
  return fmt::format(R"sh(
    chmod 755 .
    [[ -e /dev/loop-control ]] || modprobe loop
    truncate --size 32M image; mkfs.ext4 -q -b 4096 image; mkdir reference
    unshare --mount bash -euo pipefail <<'END'
      mount -o loop image reference; rmdir reference/lost+found
      compare_permissions() {{ "{}"/tests/cluster/acl/compare_permissions.py reference "$@"; }}
      {}
END
  )sh",
                     REELFS_SOURCE_DIRECTORY, commands);
}

using MountAclTest = MountSemanticsTest;

TEST_F(MountAclTest, RandomCallsMatchExt4) {
  EXPECT_TRUE(
      run_script(wrap_in_ext4_mount("compare_permissions a b --call-count 3000"), "EACCES"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(MountAclTest, CopiesKeepTheirAclsWhenANodeFails) {
  ASSERT_TRUE(run_script(wrap_in_ext4_mount(R"sh(
    mkdir -m 2775 reference/shot; touch reference/shot/{plate,notes,shared}
    setfacl --set u::rw,u:4001:-,u:4002:rw,g::-,o::r reference/shot/plate
    setfacl -m "$(seq -s, -f g:%g:r 6001 6500)" reference/shot/shared
    setfacl -d -m g:5001:rwx reference/shot
    mkdir reference/shot/frames a/{cp,rsync,tar}; mkfifo reference/shot/pipe
    cp -a reference/shot a/cp
    rsync -aA reference/shot a/rsync
    tar --acls -C reference -c shot | tar --acls -C a/tar -x
    (cd reference; getfacl -n shot shot/*) >expected
  )sh")));
  ASSERT_TRUE(kill_nodes({0}));
  EXPECT_TRUE(run_script(R"sh(
    for copy in {a,b}/{cp,rsync,tar}; do
      (cd $copy; getfacl -n shot shot/*) | diff expected -
      if setpriv --reuid 4001 --regid 4001 --clear-groups cat $copy/shot/plate; then exit 1; fi
      if setpriv --reuid 4003 cat $copy/shot/plate; then exit 1; fi
      setpriv --reuid 4002 truncate --size 1 $copy/shot/plate
    done
  )sh"));
}

// The kernel alone decides faccessat, from a mode and an ACL that it reads separately.
TEST_F(MountAclTest, MaskNeverBecomesTheRightsOfTheGroupDuringRemoteChanges) {
  EXPECT_TRUE(run_script(R"sh(
    chmod 755 .; touch b/plate; chmod 600 b/plate
    for reader in 1 2 3; do
      setpriv --reuid 4003 /usr/bin/python3 -c 'if True:
        import os
        while not os.path.exists("finished"):
          if os.access("a/plate", os.R_OK): print("admitted")' >>admissions &
    done
    trap 'touch finished' EXIT
    for round in $(seq 300); do setfacl -m u:4002:r b/plate; setfacl -b b/plate; done
    touch finished; wait
    echo "admission count: $(wc -l <admissions)."
  )sh",
                         "admission count: 0."));
}

TEST_F(MountAclTest, KnownIssueDescriptorShowsARemoteAclWithoutAStat) {
  const FileDescriptor file = open_file("a/plate");
  const auto read_acl_size = [&] {
    return fgetxattr(file.get_value(), "system.posix_acl_access", nullptr, 0);
  };
  ASSERT_EQ(get_error_number(read_acl_size()), ENODATA);
  ASSERT_TRUE(run_script("setfacl -m u:4001:- b/plate"));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(read_acl_size(), 0), "read_acl_size");
  ASSERT_TRUE(run_script("stat a/plate"));
  EXPECT_GT(read_acl_size(), 0);
}

class GuestAclTest : public InspectableGuestMountTest {
 protected:
  [[nodiscard]] std::string get_nfs_port() const {
    const std::string address = get_node(0).nfs_address;
    return address.substr(address.rfind(':') + 1);
  }
  [[nodiscard]] std::string get_guest_options() const override {
    return InspectableGuestMountTest::get_guest_options() + " --forward " + get_nfs_port();
  }
  // The client caches nothing, because the native mounts change its files.
  [[nodiscard]] std::string make_nfs_mount_script() const {
    return fmt::format(
        "mount --mkdir -t nfs4 -o vers=4.2,noac,lookupcache=none,addr=10.0.2.2,port={} 10.0.2.2:/ "
        "nfs\n",
        get_nfs_port());
  }
};

TEST_F(GuestAclTest, RandomCallsMatchExt4) {
  EXPECT_TRUE(
      run_in_guest(wrap_in_ext4_mount("compare_permissions a b --seed 2 --call-count 500")));
}

TEST_F(GuestAclTest, RandomNfsCallsMatchExt4) {
  EXPECT_TRUE(run_in_guest(
      make_nfs_mount_script() +
      wrap_in_ext4_mount("compare_permissions a --nfs-mount nfs --seed 3 --call-count 500")));
}

TEST_F(GuestAclTest, NfsToolsCopyAndEditAnAcl) {
  EXPECT_TRUE(run_in_guest(make_nfs_mount_script() + R"sh(
    mkdir -m 755 a/shot a/copy
    setfacl -m u:4001:-,g:5001:rwx,d:g:5001:rwx a/shot
    nfs4_getfacl nfs/shot | nfs4_setfacl -S - nfs/copy
    diff <(getfacl -cn a/shot) <(getfacl -cn a/copy)
    if nfs4_setfacl -a A::4002:w nfs/copy; then exit 1; fi
    diff <(getfacl -cn a/shot) <(getfacl -cn a/copy)
    nfs4_setfacl -a A::4002:RWX nfs/copy
    getfacl -n a/copy | grep -x user:4002:rwx
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
