#include "controller/capacity.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "controller/placement.h"

namespace reelfs::controller {
namespace {

// Less than this does not hold a batch of chunks.
constexpr uint64_t kMinimumWritableBytes = uint64_t{4} << 20;

// The space of each node, by outer and inner failure domain. Placement spreads the copies of a
// chunk as evenly as possible over the domains of both levels, and gives a node at most one.
class DomainSpace {
 public:
  explicit DomainSpace(uint64_t replica_count) : replica_count_(replica_count) {}

  void add_node(uint32_t outer_domain, uint32_t inner_domain, uint64_t byte_count) {
    std::vector<uint64_t>& nodes = domains_[outer_domain][inner_domain];
    if (nodes.empty()) ++inner_domain_count_;
    nodes.push_back(byte_count);
    ++node_count_;
    byte_count_ += byte_count;
  }

  // Returns the largest size of files whose copies fit.
  [[nodiscard]] uint64_t find_storable_bytes() const {
    uint64_t lower_bound = 0;
    uint64_t upper_bound = byte_count_;
    while (lower_bound < upper_bound) {
      const uint64_t file_bytes = std::midpoint(upper_bound, lower_bound);
      uint64_t copy_bytes = 0;
      for (const auto& [domain, inner_domains] : domains_) {
        copy_bytes += std::min(sum_usable_bytes(inner_domains, file_bytes),
                               get_copy_limit(domains_.size()) * file_bytes);
      }
      if (copy_bytes >= get_copy_count() * file_bytes) {
        lower_bound = file_bytes;
      } else {
        upper_bound = file_bytes - 1;
      }
    }
    return lower_bound;
  }

  // Returns the outer domains that cannot take their largest share of more than `file_bytes`.
  [[nodiscard]] std::vector<uint32_t> list_limiting_domains(uint64_t file_bytes) const {
    std::vector<uint32_t> limiting_domains;
    for (const auto& [domain, inner_domains] : domains_) {
      if (sum_usable_bytes(inner_domains, file_bytes + 1) <
          get_copy_limit(domains_.size()) * (file_bytes + 1)) {
        limiting_domains.push_back(domain);
      }
    }
    return limiting_domains;
  }

 private:
  using InnerDomains = std::map<uint32_t, std::vector<uint64_t>>;

  // With fewer nodes than replica_count, a majority of the copies is written.
  [[nodiscard]] uint64_t get_copy_count() const { return std::min(replica_count_, node_count_); }
  [[nodiscard]] uint64_t get_copy_limit(uint64_t domain_count) const {
    return (get_copy_count() + domain_count - 1) / domain_count;
  }
  [[nodiscard]] uint64_t sum_usable_bytes(const InnerDomains& inner_domains,
                                          uint64_t file_bytes) const {
    uint64_t sum = 0;
    for (const auto& [domain, nodes] : inner_domains) {
      uint64_t domain_bytes = 0;
      for (const uint64_t node_bytes : nodes) domain_bytes += std::min(node_bytes, file_bytes);
      sum += std::min(domain_bytes, get_copy_limit(inner_domain_count_) * file_bytes);
    }
    return sum;
  }

  uint64_t replica_count_;
  std::map<uint32_t, InnerDomains> domains_;
  uint64_t inner_domain_count_ = 0;
  uint64_t node_count_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace

uint64_t get_writable_bytes(const NodeStatus& status) {
  const uint64_t byte_count = status.disk_usage.available_bytes;
  return status.is_low_on_space || byte_count < kMinimumWritableBytes ? 0 : byte_count;
}

bool is_nearly_full(const NodeStatus& status) {
  return get_writable_bytes(status) <= status.disk_usage.total_bytes / kNearlyFullDivisor;
}

ClusterCapacity compute_capacity(const ClusterMap& map,
                                 std::span<const NodeStatus* const> statuses) {
  const std::vector<uint32_t> outer = number_failure_domains(map.nodes, DomainLevel::kOuter);
  const std::vector<uint32_t> inner = number_failure_domains(map.nodes, DomainLevel::kInner);
  DomainSpace total(map.replica_count);
  DomainSpace available(map.replica_count);
  for (size_t index = 0; index < map.nodes.size(); ++index) {
    const NodeStatus* status = statuses[index];
    if (status == nullptr || map.nodes[index].state != NodeState::kActive) continue;
    total.add_node(outer[index], inner[index], status->disk_usage.total_bytes);
    available.add_node(outer[index], inner[index], get_writable_bytes(*status));
  }
  ClusterCapacity capacity{total.find_storable_bytes(), available.find_storable_bytes()};
  // The number of a domain is the id of its first node.
  for (const uint32_t domain : available.list_limiting_domains(capacity.available_bytes)) {
    const std::string& name = map.nodes[domain].failure_domain;
    if (!name.empty())
      capacity.limiting_domains.push_back(name.substr(0, name.find(kDomainSeparator)));
  }
  std::ranges::sort(capacity.limiting_domains);
  return capacity;
}

}  // namespace reelfs::controller
