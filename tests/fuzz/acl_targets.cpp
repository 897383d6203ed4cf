#include "base/check.h"
#include "fuzz/fuzz_targets.h"
#include "nfs/acl_translation.h"
#include "nfs/attribute_codec.h"

namespace reelfs::fuzz {
namespace {

Acl make_seed_acl() {
  using enum AclTag;
  return {{kOwner, 0, 7},    {kUser, 1001, 0}, {kOwningGroup, 0, 5},
          {kGroup, 2001, 6}, {kMask, 0, 7},    {kOthers, 0, 1}};
}

std::vector<nfs::Ace> convert_directory_acls(const nfs::PosixAcls& acls) {
  Permissions permissions{.acls = {.default_acl = acls.default_acl}};
  set_access_acl(permissions, acls.access_acl);
  return nfs::convert_to_nfs_acl(permissions, FileType::kDirectory);
}

// A client must be able to store the ACL that it has read.
void check_nfs_round_trip(const nfs::PosixAcls& acls) {
  const std::vector<nfs::Ace> aces = convert_directory_acls(acls);
  REELFS_CHECK(nfs::convert_to_posix_acls(aces, FileType::kDirectory).has_value(),
               "a translation with {} entries is refused", aces.size());
}

bool run_linux_acl(std::string_view input) {
  const Result<Acl> acl = decode_linux_acl(input);
  if (!acl) return false;
  REELFS_CHECK(decode_linux_acl(encode_linux_acl(*acl)) == *acl,
               "an ACL of {} entries changes when it is encoded and decoded", acl->size());
  check_nfs_round_trip({*acl, *acl});
  return true;
}

std::vector<std::string> make_linux_acl_seeds() { return {encode_linux_acl(make_seed_acl())}; }

bool run_nfs_acl(std::string_view input) {
  const auto changes = nfs::decode_attribute_changes({{nfs::Attribute::kAcl}, input});
  if (!changes) return false;
  if (const auto acls = nfs::convert_to_posix_acls(changes->acl.value(), FileType::kDirectory))
    check_nfs_round_trip(*acls);
  return true;
}

std::vector<std::string> make_nfs_acl_seeds() {
  return {nfs::encode_xdr(convert_directory_acls({make_seed_acl(), make_seed_acl()}))};
}

}  // namespace

std::vector<FuzzTarget> list_acl_targets() {
  return {{"linux_acl", run_linux_acl, make_linux_acl_seeds, 20000},
          {"nfs_acl", run_nfs_acl, make_nfs_acl_seeds, 20000}};
}

}  // namespace reelfs::fuzz
