#include "nfs/leased_reader.h"

#include "protocol/lease_coverage.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

// A lease costs about as much as this many reads, in each kLeaseDuration.
constexpr uint32_t kMissesPerAcquisition = 3;
constexpr Duration kLeaseRenewalMargin = kLeaseDuration / 4;
constexpr Duration kRecallPollRetryDelay = 50ms;
// The approximate memory of a directory, an entry or an inode.
constexpr size_t kCachedValueSize = 256;
constexpr size_t kMaximumCachedFileSize = size_t{64} << 10;

}  // namespace

LeasedReader::LeasedReader(gateway::Gateway& gateway, size_t size_limit)
    : gateway_(gateway), size_limit_(size_limit), holder_(get_loop().generate_random()) {
  tasks_.spawn_task(poll_recalls());
}

Task<Result<Attributes>> LeasedReader::execute_request(LookupRequest request) {
  if (auto cached = find_entry(request)) co_return std::move(*cached);
  const Tick tick = tick_;
  Result<Attributes> reply = co_await gateway_.execute_request(request);
  if (reply) store_attributes(*reply, tick);
  if (reply || has_error(reply, ErrorCode::kNotFound)) {
    store_entry(std::move(request.entry), reply ? reply->inode : InodeId(), tick);
  }
  co_return reply;
}

Task<Result<Attributes>> LeasedReader::execute_request(GetAttributesRequest request) {
  const CachedInode* const cached = find_inode(request.inode);
  if (cached != nullptr && !cached->attributes.has_partial_times) co_return cached->attributes;
  const Tick tick = tick_;
  Result<Attributes> reply = co_await gateway_.execute_request(request);
  if (reply) store_attributes(*reply, tick);
  co_return reply;
}

// Without a token, the gateway checks the file's mode.
Task<Result<ReadResponse>> LeasedReader::execute_request(ReadRequest request) {
  const CachedInode* const cached = request.token ? find_inode(request.inode) : nullptr;
  if (cached != nullptr && cached->content && request.offset == 0 &&
      request.length >= cached->content->size()) {
    record_coverage("nfs.content_from_cache");
    co_return ReadResponse{*cached->content, cached->attributes.size,
                           cached->attributes.change_counter};
  }
  Result<ReadResponse> reply = co_await gateway_.execute_request(request);
  if (reply) store_content(request.inode, *reply);
  co_return reply;
}

std::optional<Result<Attributes>> LeasedReader::find_entry(const LookupRequest& request) {
  const Directory* const directory = use_lease(request.entry.directory);
  if (directory == nullptr || !directory->grant->permissions) return std::nullopt;
  const auto entry = directory->entries.find(request.entry.name);
  if (entry == directory->entries.end()) return std::nullopt;
  record_coverage("nfs.lookup_from_cache");
  if (!check_access(request.credentials, *directory->grant->permissions, FileType::kDirectory,
                    kAccessExecute)) {
    return make_error(ErrorCode::kAccessDenied);
  }
  if (entry->second == InodeId()) return make_error(ErrorCode::kNotFound);
  const CachedInode* const cached = find_inode(entry->second);
  if (cached == nullptr) return std::nullopt;
  return cached->attributes;
}

LeasedReader::CachedInode* LeasedReader::find_inode(InodeId inode) {
  const auto cached = inodes_.find(inode);
  if (cached == inodes_.end() ||
      use_lease(get_covering_directory(cached->second.attributes)) == nullptr) {
    return nullptr;
  }
  return &cached->second;
}

const LeasedReader::Directory* LeasedReader::use_lease(InodeId directory) {
  const auto position = directories_.find(directory);
  if (position == directories_.end() || !position->second.grant) return nullptr;
  const Duration remaining_time = position->second.expiry - get_loop().get_time();
  if (remaining_time <= Duration()) return nullptr;
  if (remaining_time < kLeaseRenewalMargin) start_acquisition(directory, position->second);
  return &position->second;
}

void LeasedReader::store_entry(EntryName entry, InodeId inode, Tick tick) {
  Directory* const directory = record_miss(entry.directory, tick);
  if (directory != nullptr && directory->entries.try_emplace(std::move(entry.name), inode).second) {
    ++entry_count_;
  }
}

void LeasedReader::store_attributes(const Attributes& attributes, Tick tick) {
  Directory* const directory = record_miss(get_covering_directory(attributes), tick);
  if (directory == nullptr || !covers_inode(*directory->grant, attributes)) return;
  const auto [cached, is_new] = inodes_.try_emplace(attributes.inode, CachedInode{attributes});
  if (is_new) directory->inodes.push_back(attributes.inode);
  if (!attributes.has_partial_times) cached->second.attributes = attributes;
}

void LeasedReader::store_content(InodeId inode, const ReadResponse& reply) {
  if (reply.data.size() != reply.file_size || reply.file_size > kMaximumCachedFileSize) return;
  clear_if_full();
  CachedInode* const cached = find_inode(inode);
  if (cached == nullptr || cached->content ||
      cached->attributes.change_counter != reply.change_counter) {
    return;
  }
  cached->content = Bytes::copy_from(reply.data.get_view());
  content_size_ += reply.file_size;
}

LeasedReader::Directory* LeasedReader::record_miss(InodeId directory, Tick tick) {
  if (size_limit_ == 0) return nullptr;
  clear_if_full();
  Directory& state = directories_[directory];
  const TimePoint now = get_loop().get_time();
  if (now >= state.miss_window_end) {
    state.miss_window_end = now + kLeaseDuration;
    state.miss_count = 0;
  }
  if (now >= state.expiry && ++state.miss_count == kMissesPerAcquisition) {
    start_acquisition(directory, state);
  }
  return state.grant && state.first_tick <= tick ? &state : nullptr;
}

void LeasedReader::clear_if_full() {
  const size_t value_count = directories_.size() + inodes_.size() + entry_count_;
  if ((value_count * kCachedValueSize) + content_size_ < size_limit_) return;
  directories_.clear();
  inodes_.clear();
  entry_count_ = content_size_ = 0;
}

void LeasedReader::start_acquisition(InodeId directory, Directory& state) {
  if (state.acquisition_tick) return;
  state.acquisition_tick = tick_ = tick_.get_next();
  tasks_.spawn_task(acquire_lease(directory, tick_));
}

Task<> LeasedReader::acquire_lease(InodeId directory, Tick tick) {
  // The caller holds references into the tables.
  co_await sleep_for(Duration());
  const TimePoint request_time = get_loop().get_time();
  poll_end_time_ = request_time + kLeaseExpiryWait;
  acquisitions_.notify_all();
  auto grant = co_await gateway_.execute_request(AcquireLeaseRequest{holder_, directory});
  const auto position = directories_.find(directory);
  // A recall has overtaken the grant.
  if (position == directories_.end() || position->second.acquisition_tick != tick) co_return;
  Directory& state = position->second;
  state.acquisition_tick.reset();
  if (!grant || !*grant) {
    // Otherwise every hit in the rest of the lease would repeat the request.
    state.expiry = {};
    co_return;
  }
  if (!state.grant || state.grant->epochs != (*grant)->epochs) {
    discard_values(state);
    state.grant = std::move(*grant);
    state.first_tick = tick_ = tick_.get_next();
  }
  state.expiry = request_time + kLeaseDuration;
}

void LeasedReader::discard_values(Directory& state) {
  for (const InodeId inode : std::exchange(state.inodes, {})) {
    content_size_ -= inodes_.extract(inode).mapped().content.value_or(Bytes()).size();
  }
  entry_count_ -= std::exchange(state.entries, {}).size();
}

Task<> LeasedReader::poll_recalls() {
  PollRecallsRequest request{holder_};
  while (true) {
    while (get_loop().get_time() >= poll_end_time_) co_await acquisitions_.wait();
    const auto recalls = co_await gateway_.execute_request(request);
    if (!recalls) {
      co_await sleep_for(kRecallPollRetryDelay);
      continue;
    }
    request.acknowledged_recalls.clear();
    for (const LeaseRecall& recall : *recalls) {
      if (auto node = directories_.extract(recall.directory)) discard_values(node.mapped());
      request.acknowledged_recalls.push_back(recall.id);
    }
  }
}

}  // namespace reelfs::nfs
