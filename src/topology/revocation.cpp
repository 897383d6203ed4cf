#include "topology/revocation.h"

#include <algorithm>
#include <charconv>

namespace reelfs {
namespace {

constexpr size_t kMaximumRevocationCount = 16384;
// A name has at most 64 characters of UTF-8.
constexpr size_t kMaximumRevokedNameSize = 256;

}  // namespace

std::string make_node_credential_name(NodeId node) { return fmt::format("node-{}", node); }

std::optional<NodeId> parse_node_credential_name(std::string_view name) {
  NodeId node;
  const std::string_view number = name.substr(name.find('-') + 1);
  std::from_chars(number.data(), number.data() + number.size(), node.value);
  return name == make_node_credential_name(node) ? std::optional(node) : std::nullopt;
}

bool is_revoked(const std::vector<Revocation>& revocations, const PeerIdentity& identity) {
  return std::ranges::any_of(
      std::ranges::equal_range(revocations, identity.name, {}, &Revocation::name),
      [&](const Revocation& revocation) {
        return revocation.serial_number == 0 || revocation.serial_number == identity.serial_number;
      });
}

Status add_revocation(std::vector<Revocation>& revocations, Revocation added) {
  if (added.name.empty() || added.name.size() > kMaximumRevokedNameSize) {
    return make_error(ErrorCode::kInvalidArgument, "a credential name has 1 to {} bytes, not {}",
                      kMaximumRevokedNameSize, added.name.size());
  }
  const auto position = std::ranges::lower_bound(revocations, added);
  if (position != revocations.end() && *position == added) return {};
  if (revocations.size() >= kMaximumRevocationCount) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster has the maximum of {} revocations",
                      kMaximumRevocationCount);
  }
  revocations.insert(position, std::move(added));
  return {};
}

}  // namespace reelfs
