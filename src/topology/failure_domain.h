#pragma once

#include <cstdint>
#include <string_view>

#include "topology/cluster_map.h"

namespace reelfs {

// A failure domain is "outer" or "outer/inner", such as a rack and one of its hosts.
inline constexpr char kDomainSeparator = '/';
enum class DomainLevel : uint8_t { kOuter, kInner };

// An empty name stands for a domain that no other node shares.
constexpr std::string_view get_domain_name(std::string_view failure_domain, DomainLevel level) {
  return level == DomainLevel::kOuter
             ? failure_domain.substr(0, failure_domain.find(kDomainSeparator))
             : failure_domain;
}

// Returns a number for each node, equal for the nodes of one failure domain.
[[nodiscard]] std::vector<uint32_t> number_failure_domains(const std::vector<NodeInfo>& nodes,
                                                           DomainLevel level);

}  // namespace reelfs
