#include "gateway/data/signed_extents.h"

#include "base/codec.h"

namespace reelfs::gateway {
namespace {

struct SignedExtents {
  uint64_t signature = 0;
  std::string encoded_extents;
};

// The prefix distinguishes the message from every other one that the key signs.
uint64_t compute_extent_signature(const ClusterMap& map, SignatureScope scope,
                                  std::string_view encoded_extents) {
  return compute_keyed_hash(
      map.token_key,
      fmt::format("reelfs signed extents of a file/{}/{}/{}/{}", static_cast<int>(scope.purpose),
                  scope.session.value, scope.inode.value, encoded_extents));
}

}  // namespace

std::string sign_extents(const ClusterMap& map, SignatureScope scope,
                         const metadata::file::ExtentList& extents) {
  SignedExtents result{.encoded_extents = encode_value(extents)};
  result.signature = compute_extent_signature(map, scope, result.encoded_extents);
  return encode_value(result);
}

Result<metadata::file::ExtentList> verify_extents(const ClusterMap& map, SignatureScope scope,
                                                  std::string_view signed_extents) {
  const Result<SignedExtents> decoded = decode_value<SignedExtents>(signed_extents);
  if (!decoded ||
      decoded->signature != compute_extent_signature(map, scope, decoded->encoded_extents)) {
    return make_error(
        ErrorCode::kBadHandle, "the {} was not issued to session {} for inode {}",
        scope.purpose == SignatureScope::Purpose::kReadTicket ? "read ticket" : "upload receipt",
        scope.session, scope.inode);
  }
  return decode_value<metadata::file::ExtentList>(decoded->encoded_extents);
}

}  // namespace reelfs::gateway
