#include "metadata/maintenance/rewrite_plan.h"

#include "chunk/erasure/stripe_durability.h"
#include "chunk/peers.h"
#include "topology/erasure_policy.h"

namespace reelfs::metadata::file {
namespace {

// A rewrite must free this part of the window's size. With 8+4, a large file thus takes at most
// 1.54 times its size, and a few small overwrites do not rewrite 8 MiB.
constexpr double kMinimumSavingFraction = 0.04;

double get_overhead(ErasureCode code) {
  return static_cast<double>(code.get_fragment_count()) / code.data_count;
}

// Finds the groups whose stripes only another code or copies can protect. While the cluster has
// enough machines, dead ones included, their fragments move apart when the outage ends.
class UnsafeGroupFilter {
 public:
  explicit UnsafeGroupFilter(const ClusterMap& map) : map_(map) {}

  bool is_unsafe(const ChunkGroupInfo* group) {
    if (group == nullptr || !group->is_encoded() || !group->is_closed ||
        chunk::is_stripe_durable(map_, group->members, group->data_fragment_count)) {
      return false;
    }
    if (!policy_) policy_.emplace(map_);
    return !policy_->is_spread_possible(*group, map_.replica_count - 1U);
  }

 private:
  const ClusterMap& map_;
  // Most windows do not need it.
  std::optional<ErasurePolicy> policy_;
};

// Includes the parts of the chunks that have been overwritten or truncated.
double count_raw_bytes(const ExtentList& extents, const ClusterMap& map) {
  double byte_count = 0;
  for (const chunk::ChunkReference& chunk : list_chunks(extents)) {
    const ChunkGroupInfo* group = chunk::find_chunk_group(map, chunk.group);
    byte_count += chunk.size * (group == nullptr
                                    ? map.replica_count
                                    : static_cast<double>(group->members.size()) /
                                          static_cast<double>(group->get_required_member_count()));
  }
  return byte_count;
}

}  // namespace

BulkStorage describe_bulk_storage(const ClusterMap& map) {
  const auto has_data_disks = [](const NodeInfo& node) { return !node.data_disks.empty(); };
  UnsafeGroupFilter filter(map);
  return {chunk::find_current_code(map),
          std::ranges::any_of(map.nodes, has_data_disks) &&
              std::ranges::count(map.chunk_groups, StorageClass::kBulkReplicated,
                                 &ChunkGroupInfo::storage_class) > 0,
          static_cast<uint32_t>(std::ranges::count_if(
              map.chunk_groups,
              [&](const ChunkGroupInfo& group) { return filter.is_unsafe(&group); }))};
}

bool requires_scan(const BulkStorage& previous, const BulkStorage& current) {
  if (current.has_data_disks && !previous.has_data_disks) return true;
  if (current.unsafe_group_count > previous.unsafe_group_count) return true;
  return current.erasure_code &&
         (!previous.erasure_code ||
          get_overhead(*current.erasure_code) < get_overhead(*previous.erasure_code));
}

RewritePlan plan_rewrite(const ExtentList& extents, const ClusterMap& map,
                         const BulkStorage& storage, const chunk::ClientOptions& options) {
  if (extents.empty()) return {};
  const uint64_t size = count_mapped_bytes(extents);
  UnsafeGroupFilter filter(map);
  const bool has_unsafe_stripe = std::ranges::any_of(extents, [&](const Extent& extent) {
    return filter.is_unsafe(chunk::find_chunk_group(map, extent.chunk.group));
  });
  const auto justifies_rewrite = [&](double overhead) {
    return has_unsafe_stripe ||
           count_raw_bytes(extents, map) - overhead * static_cast<double>(size) >
               kMinimumSavingFraction *
                   static_cast<double>(std::max(size, options.minimum_stripe_bytes));
  };
  const auto adds_space = [&](double overhead) {
    return overhead * static_cast<double>(size) > count_raw_bytes(extents, map);
  };
  if (storage.erasure_code && extents.back().get_end() >= options.minimum_stripe_bytes) {
    if (!justifies_rewrite(get_overhead(*storage.erasure_code))) return {};
    return {extents, StorageClass::kBulkEncoded, adds_space(get_overhead(*storage.erasure_code))};
  }
  // What a truncation has left of a stripe, or overwrites of copies.
  if ((std::ranges::any_of(extents, chunk::is_stripe, &Extent::chunk) ||
       has_mostly_unused_chunks(extents)) &&
      justifies_rewrite(map.replica_count)) {
    return {extents,
            storage.has_data_disks && size >= options.minimum_bulk_bytes
                ? StorageClass::kBulkReplicated
                : StorageClass::kFlashReplicated,
            adds_space(map.replica_count)};
  }
  if (!storage.has_data_disks) return {};
  RewritePlan plan{.storage_class = StorageClass::kBulkReplicated, .adds_space = true};
  std::ranges::copy_if(extents, std::back_inserter(plan.source), [&](const Extent& extent) {
    const ChunkGroupInfo* group = chunk::find_chunk_group(map, extent.chunk.group);
    return group == nullptr || group->storage_class == StorageClass::kFlashReplicated;
  });
  return count_mapped_bytes(plan.source) >= options.minimum_bulk_bytes ? plan : RewritePlan();
}

}  // namespace reelfs::metadata::file
