#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "controller/capacity/target_table.h"
#include "topology/erasure_policy.h"

namespace reelfs::controller {

// Chooses the disks for the chunk groups of one storage class, and tracks their load. Different
// failure domains come first. Then the load follows the capacity, and two disks share few encoded
// groups, so that the reads of a rebuild are spread evenly.
class GroupPlacement {
 public:
  // How much a member shares failure domains with the others. Compared lexicographically.
  using Conflicts = std::array<uint8_t, 5>;
  // Returns nothing for a target that must not be chosen. Among targets with equal conflicts, a
  // lower value is preferred.
  using TargetCost = std::function<std::optional<uint32_t>(StorageTarget)>;

  // The first three arguments must outlive this object. See list_member_sizes for `member_sizes`.
  GroupPlacement(ClusterMap& map, const TargetTable& targets, const ErasurePolicy& policy,
                 StorageClass storage_class, std::span<const uint64_t> member_sizes);

  [[nodiscard]] StorageClass get_class() const { return storage_class_; }
  // Returns how many groups are missing from `factor` times the number that the disks should have.
  [[nodiscard]] size_t count_missing_groups(size_t factor = 1) const;
  // Appends a group to the map. Returns false if the candidates do not suffice.
  bool add_group(std::optional<StorageTarget> first_member = std::nullopt);
  // Returns the best other target for member `index`, which may be one past the last member.
  std::optional<StorageTarget> choose_target(const ChunkGroupInfo& group, size_t index,
                                             const TargetCost& get_cost = {});
  // Starts the handover of member `index`, which has `member_size` bytes, to `successor`.
  void move_member(ChunkGroupInfo& group, size_t index, StorageTarget successor,
                   uint64_t member_size);

  // Returns the conflicts that `target` has, or would have, as member `index`.
  [[nodiscard]] Conflicts count_conflicts(const ChunkGroupInfo& group, size_t index,
                                          StorageTarget target) const;
  // Returns the load as if `target` had the mean capacity.
  [[nodiscard]] double get_relative_load(StorageTarget target) const {
    return get_entry(target).get_relative_load(0);
  }
  // True if `destination` would have less load with `member_size` than `source` has now.
  [[nodiscard]] bool improves_balance(StorageTarget source, StorageTarget destination,
                                      uint64_t member_size) const;
  // Like improves_balance, with a margin that is worth the copying, and that no later move undoes.
  [[nodiscard]] bool should_move(StorageTarget source, StorageTarget destination,
                                 uint64_t member_size) const;

 private:
  struct Entry {
    [[nodiscard]] double get_relative_load(uint64_t additional_load) const {
      return static_cast<double>(load + additional_load) * load_factor;
    }

    uint64_t load = 0;
    // The mean capacity divided by that of this disk.
    double load_factor = 1;
    // The following are used only for encoded groups.
    std::vector<ChunkGroupId> groups;
    // The number of `groups` with each other target. Empty until it is needed.
    std::vector<uint16_t> shared_group_counts;
  };
  // The other members of a group in the rack, on the machine and on the disk of a target.
  struct NeighborCounts {
    uint8_t rack = 0;
    uint8_t machine = 0;
    uint8_t disk = 0;
  };

  [[nodiscard]] const Entry& get_entry(StorageTarget target) const {
    return entries_[targets_.get_index(target)];
  }
  Entry& get_entry(StorageTarget target) { return entries_[targets_.get_index(target)]; }
  void compute_load_factors();
  [[nodiscard]] double get_mean_load() const;
  [[nodiscard]] Conflicts rank_conflicts(const ChunkGroupInfo& group, NodeId node,
                                         NeighborCounts neighbors) const;
  // Returns, for each target, the most groups that it shares with one member other than `index`.
  std::vector<uint16_t> find_overlaps(const ChunkGroupInfo& group, size_t index);
  const std::vector<uint16_t>& get_shared_group_counts(StorageTarget target);
  // Adds `group` to the entries of its members if `sign` is 1, and removes it if `sign` is -1.
  void account_group(const ChunkGroupInfo& group, uint64_t member_size, int sign);

  ClusterMap& map_;
  const TargetTable& targets_;
  const ErasurePolicy& policy_;
  StorageClass storage_class_;
  // The weight of an empty member. It stands for the data that it will get.
  uint64_t base_weight_ = 0;
  // Indexed like TargetTable::list_targets.
  std::vector<Entry> entries_;
  std::vector<StorageTarget> candidates_;
  uint64_t candidate_load_ = 0;
  // Without the groups of other codes than the present one.
  size_t group_count_ = 0;
};

}  // namespace reelfs::controller
