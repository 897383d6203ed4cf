#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/ids.h"

namespace reelfs {

// Returns the most elements of `members` that `failure_count` failure domains contain. `get_domain`
// maps a node to a value that identifies its domain.
template <typename GetDomain>
size_t count_worst_loss(std::span<const NodeId> members, size_t failure_count,
                        GetDomain get_domain) {
  constexpr size_t kTypicalMemberCount = 16;
  absl::InlinedVector<std::invoke_result_t<GetDomain, NodeId>, kTypicalMemberCount> domains;
  // Each domain is counted at the index of its first member.
  absl::InlinedVector<size_t, kTypicalMemberCount> counts(members.size());
  for (const NodeId node : members) {
    domains.push_back(get_domain(node));
    ++counts[std::ranges::find(domains, domains.back()) - domains.begin()];
  }
  std::ranges::sort(counts, std::greater());
  return std::reduce(counts.begin(), counts.begin() + std::min(failure_count, counts.size()));
}

}  // namespace reelfs
