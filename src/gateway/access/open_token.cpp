#include "gateway/access/open_token.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace reelfs::gateway {

OpenToken issue_open_token(const ClusterMap& map, SessionId session, InodeId inode,
                           uint8_t access_mask) {
  std::array<unsigned char, 2 * sizeof(uint64_t) + 1> message{};
  boost::endian::store_big_u64(message.data(), session.value);
  boost::endian::store_big_u64(message.data() + sizeof(uint64_t), inode.value);
  message.back() = access_mask;
  const std::string_view bytes(reinterpret_cast<const char*>(message.data()), message.size());
  return {session, access_mask, compute_keyed_hash(map.token_key, bytes)};
}

Status verify_open_token(const ClusterMap& map, InodeId inode,
                         const std::optional<OpenToken>& token) {
  if (!token || token->signature ==
                    issue_open_token(map, token->session, inode, token->access_mask).signature) {
    return {};
  }
  return make_error(ErrorCode::kBadHandle, "the open token is not valid for inode {}", inode);
}

}  // namespace reelfs::gateway
