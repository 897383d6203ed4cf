#include "nfs/directory_changes.h"

namespace reelfs::nfs {
namespace {

constexpr size_t kMaximumObservationCount = 1 << 16;
constexpr uint32_t kContentionThreshold = 3;
constexpr Duration kContentionInterval = 1s;

// No change attribute has the top bit, so the client revalidates whatever it has cached.
ChangeInfo make_unmeasured_change(bool has_changed) {
  const uint64_t after = get_loop().generate_random() | (uint64_t{1} << 63) | 1;
  return {.before = has_changed ? after - 1 : after, .after = after};
}

}  // namespace

void DirectoryChanges::record_attributes(const Attributes& directory) {
  if (observations_.size() >= kMaximumObservationCount) observations_.clear();
  uint64_t& counter = observations_[directory.inode].change_counter;
  counter = std::max(counter, directory.change_counter);
}

Task<std::optional<uint64_t>> DirectoryChanges::read_counter(InodeId directory) {
  const Result<Attributes> attributes =
      co_await gateway_.execute_request(GetAttributesRequest{directory});
  if (!attributes || attributes->link_count == 0) co_return std::nullopt;
  record_attributes(*attributes);
  co_return attributes->change_counter;
}

Task<std::optional<uint64_t>> DirectoryChanges::read_counter_before(InodeId directory) {
  const auto position = observations_.find(directory);
  if (position == observations_.end()) co_return co_await read_counter(directory);
  if (get_loop().get_time() < position->second.contention_end_time) co_return std::nullopt;
  co_return position->second.change_counter;
}

Task<ChangeInfo> DirectoryChanges::describe_change(InodeId directory,
                                                   std::optional<uint64_t> before,
                                                   uint64_t own_change_count) {
  if (!before) co_return make_unmeasured_change(own_change_count > 0);
  if (own_change_count == 0) co_return ChangeInfo{.before = *before, .after = *before};
  const std::optional<uint64_t> after = co_await read_counter(directory);
  if (!after) co_return make_unmeasured_change(true);
  const bool is_atomic = *after - *before == own_change_count;
  Observation& observation = observations_[directory];
  observation.contention_count =
      *after - *before > own_change_count ? observation.contention_count + 1 : 0;
  if (observation.contention_count >= kContentionThreshold) {
    observation.contention_end_time = get_loop().get_time() + kContentionInterval;
  }
  co_return ChangeInfo{is_atomic, *before, *after};
}

}  // namespace reelfs::nfs
