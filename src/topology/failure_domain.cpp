#include "topology/failure_domain.h"

#include <map>

namespace reelfs {

std::vector<uint32_t> number_failure_domains(const std::vector<NodeInfo>& nodes,
                                             DomainLevel level) {
  std::map<std::string_view, uint32_t> first_nodes;
  std::vector<uint32_t> domains;
  domains.reserve(nodes.size());
  for (const NodeInfo& node : nodes) {
    const std::string_view name = get_domain_name(node.failure_domain, level);
    domains.push_back(name.empty() ? node.id.value
                                   : first_nodes.emplace(name, node.id.value).first->second);
  }
  return domains;
}

}  // namespace reelfs
