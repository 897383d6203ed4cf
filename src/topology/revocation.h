// The credentials that the cluster no longer accepts.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/network.h"

namespace reelfs {

struct Revocation {
  static constexpr size_t kMinimumEncodedFieldCount = 2;

  std::string name;
  // 0 for every certificate with that name, future ones included.
  uint64_t serial_number = 0;

  friend auto operator<=>(const Revocation&, const Revocation&) = default;
};

[[nodiscard]] std::string make_node_credential_name(NodeId node);
// Returns the node whose credential has or would have `name`.
[[nodiscard]] std::optional<NodeId> parse_node_credential_name(std::string_view name);

// Both require that `revocations` is sorted.
[[nodiscard]] bool is_revoked(const std::vector<Revocation>& revocations,
                              const PeerIdentity& identity);
// Fails with kInvalidArgument.
Status add_revocation(std::vector<Revocation>& revocations, Revocation added);

}  // namespace reelfs
