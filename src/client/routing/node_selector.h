#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace reelfs::client {

// One session's order of preference among the nodes and lanes, derived from `seed`.
struct Route {
  uint64_t seed = 0;
  // The first choice, valid while selector_version is current.
  size_t node_index = 0;
  uint64_t selector_version = 0;
  // The gateway of the session's lease. Unless it is suspected, requests go there first.
  std::optional<size_t> lease_node_index;
  // The node that stores the data of a read.
  std::optional<size_t> holder_index;
  // The nodes that the latest calls with a timeout have tried in vain. The next such call continues
  // with the others.
  std::vector<size_t> refusing_nodes;
};

// What the calls of one client share about a node, to limit their hedges.
struct NodeHealth {
  // Indexed by CallTraits::is_bulk.
  std::array<TimePoint, 2> last_reply_times{TimePoint::min(), TimePoint::min()};
  // The calls that were slow at this node, and are also being sent through another.
  size_t hedged_call_count = 0;
};

// Chooses nodes by rendezvous hashing: the sessions of a suspected node spread evenly over the
// others, and return to it when it is restored. Node indexes never change. Performs no I/O.
class NodeSelector {
 public:
  // `preferred_address` is empty, or is the first choice of every route.
  NodeSelector(std::span<const std::string> addresses, const std::string& preferred_address);

  // Replaces the cluster's membership. Addresses that are not members are used as a last resort.
  void set_members(std::span<const std::string> addresses);

  [[nodiscard]] size_t select_first_node(Route& route) const;
  // Like select_first_node, but ignores Route::lease_node_index.
  [[nodiscard]] size_t select_best_node(Route& route) const;
  // Returns the first node of a bulk transfer: a preferred node, the holder, or else the choice of
  // `route` with the index `rank`, modulo the number of usable nodes.
  [[nodiscard]] size_t select_bulk_node(Route& route, size_t rank) const;
  // Returns nothing if every node is in `excluded_indexes`.
  [[nodiscard]] std::optional<size_t> select_node(const Route& route,
                                                  std::span<const size_t> excluded_indexes) const;
  // True for the first choice of `route` while no node is suspected.
  [[nodiscard]] bool is_home_node(const Route& route, size_t index) const;

  void set_suspected(size_t index, bool is_suspected);
  // An avoided node ranks below the other members, and above the suspected nodes.
  void set_avoided(size_t index, bool is_avoided);
  NodeHealth& get_health(size_t index) { return nodes_[index].health; }

  [[nodiscard]] size_t get_node_count() const { return nodes_.size(); }
  [[nodiscard]] const std::string& get_address(size_t index) const { return nodes_[index].address; }
  [[nodiscard]] std::optional<size_t> find_node(const std::string& address) const;
  [[nodiscard]] bool is_suspected(size_t index) const { return nodes_[index].is_suspected; }
  [[nodiscard]] bool is_avoided(size_t index) const { return nodes_[index].is_avoided; }
  [[nodiscard]] bool is_usable(size_t index) const {
    return is_member(index) && !is_suspected(index) && !is_avoided(index);
  }
  [[nodiscard]] bool is_member(size_t index) const { return nodes_[index].is_member; }

 private:
  struct Node {
    std::string address;
    uint64_t address_hash = 0;
    bool is_member = true;
    bool is_preferred = false;
    bool is_suspected = false;
    bool is_avoided = false;
    NodeHealth health;
  };

  static std::tuple<bool, bool, uint64_t> rank_node(const Route& route, const Node& node);
  Node& find_or_add_node(const std::string& address);

  std::vector<Node> nodes_;
  uint64_t version_ = 1;
};

}  // namespace reelfs::client
