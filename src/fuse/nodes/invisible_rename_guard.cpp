#include "fuse/nodes/invisible_rename_guard.h"

#include "fuse/kernel/kernel_request.h"
#include "fuse/kernel/request.h"

namespace reelfs::fuse {
namespace {

// The longest time from the reply to a rename's first lookup until its second one. Only scheduling
// causes it.
constexpr Duration kMaximumLookupGap = 1s;
constexpr size_t kMinimumPrunedRecordCount = 16384;
// Bounds the lookups for a file with many hard links.
constexpr size_t kMaximumNamesPerFile = 4;

}  // namespace

Task<bool> InvisibleRenameGuard::record_lookup(const Request& request, const KernelName& name,
                                               Attributes attributes, TimePoint start_time) {
  // reply_with_directory handles this case.
  if (attributes.type == FileType::kDirectory) co_return false;
  prune_records();
  std::vector<FoundName>& names = found_names_[attributes.inode];
  std::erase_if(names, [&](const FoundName& found) {
    const auto lock_time = lock_times_.find(found.name.parent);
    return found.name == name || start_time - found.time >= kMaximumLookupGap ||
           (lock_time != lock_times_.end() && lock_time->second >= found.time);
  });
  if (names.size() >= kMaximumNamesPerFile) names.erase(names.begin());
  const std::vector<FoundName> other_names = names;
  names.push_back(
      {name, request.get_entry(name), request.read_credentials(), get_loop().get_time()});
  for (const FoundName& other : other_names) {
    const Result<Attributes> current =
        co_await request.get_session()->lookup_entry(other.credentials, other.entry);
    if (!current || current->inode != attributes.inode) co_return true;
  }
  co_return false;
}

void InvisibleRenameGuard::record_request(const char* request) {
  if (found_names_.empty()) return;
  const fuse_in_header header = parse_request_header(request);
  if (header.opcode != FUSE_RENAME && header.opcode != FUSE_RENAME2 && header.opcode != FUSE_UNLINK)
    return;
  prune_records();
  lock_times_[KernelNodeId(header.nodeid)] = get_loop().get_time();
}

Task<Status> InvisibleRenameGuard::refuse_alias(const Request& request, KernelNodeId node) {
  if (request.get_state().nodes.find_file(request.get_inode(node)) == node) co_return Status();
  co_await sleep_for(kMaximumLookupGap);
  co_return make_error(ErrorCode::kStaleInode);
}

void InvisibleRenameGuard::prune_records() {
  const auto count_records = [this] { return found_names_.size() + lock_times_.size(); };
  if (count_records() < std::max(kMinimumPrunedRecordCount, 2 * record_count_after_pruning_))
    return;
  const TimePoint oldest_time = get_loop().get_time() - kMaximumLookupGap;
  absl::erase_if(found_names_,
                 [&](const auto& item) { return item.second.back().time < oldest_time; });
  absl::erase_if(lock_times_, [&](const auto& item) { return item.second < oldest_time; });
  record_count_after_pruning_ = count_records();
}

}  // namespace reelfs::fuse
