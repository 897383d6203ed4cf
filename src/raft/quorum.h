#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "raft/types.h"

namespace reelfs::raft {

constexpr size_t get_quorum_size(size_t voter_count) { return (voter_count / 2) + 1; }

// The number of voters, verified or not, that elect a leader together while at most
// `restored_disk_limit` of the group's disks have been rolled back. They share a voter with a
// current disk with every majority, also of a configuration that has one voter more or fewer.
constexpr size_t get_joint_quorum_size(size_t voter_count, size_t restored_disk_limit) {
  return std::min(voter_count, get_quorum_size(voter_count) + restored_disk_limit);
}

// True if the voters that satisfy `is_counted` are a joint quorum of the old and of the new voters.
template <typename Predicate>
bool is_joint_quorum(const Configuration& configuration, size_t restored_disk_limit,
                     Predicate is_counted) {
  const auto is_quorum_without = [&](const std::vector<Member>& excluded_voters) {
    const size_t count = std::ranges::count_if(configuration.voters, [&](Member voter) {
      return std::ranges::count(excluded_voters, voter) == 0 && is_counted(voter);
    });
    return count >= get_joint_quorum_size(configuration.voters.size() - excluded_voters.size(),
                                          restored_disk_limit);
  };
  return is_quorum_without(configuration.incoming_voters) &&
         is_quorum_without(configuration.outgoing_voters);
}

// True if the voters that satisfy `is_counted` are a majority of the old and of the new voters.
template <typename Predicate>
bool is_quorum(const Configuration& configuration, Predicate is_counted) {
  return is_joint_quorum(configuration, /*restored_disk_limit=*/0, is_counted);
}

}  // namespace reelfs::raft
