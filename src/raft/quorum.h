#pragma once

#include <algorithm>
#include <cstddef>

namespace reelfs::raft {

constexpr size_t get_quorum_size(size_t voter_count) { return (voter_count / 2) + 1; }

// The number of voters, verified or not, that elect a leader together while at most
// `restored_disk_limit` of the group's disks have been rolled back. They share a voter with a
// current disk with every majority, also of a configuration that has one voter more or fewer.
constexpr size_t get_joint_quorum_size(size_t voter_count, size_t restored_disk_limit) {
  return std::min(voter_count, get_quorum_size(voter_count) + restored_disk_limit);
}

}  // namespace reelfs::raft
