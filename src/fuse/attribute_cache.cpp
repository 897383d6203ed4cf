#include "fuse/attribute_cache.h"

#include "fuse/conversions.h"
#include "fuse/request.h"
#include "fuse/squashed_access.h"

namespace reelfs::fuse {
namespace {

// The kernel rounds this up to one or two timer ticks.
constexpr Duration kShortestTimeout = 1us;
// The next stat invalidates each of them.
constexpr size_t kMaximumDirectoriesWithOldTimes = 64;

size_t hash_attributes(const Attributes& attributes) {
  const auto bytes =
      std::bit_cast<std::array<char, sizeof(struct stat)>>(convert_to_stat(attributes));
  return absl::HashOf(bytes);
}

// `current` is null if the current attributes are unknown.
bool is_stale_file(const KernelNode& node, const Attributes* current) {
  return !node.directory && node.cached_reply &&
         (current == nullptr || hash_attributes(*current) != node.cached_reply->attribute_hash);
}

// True if the kernel must not have cached the node at which the call's path ends.
bool needs_every_getattr(const Request& request, const SystemCall& call) {
  return call.may_keep_hidden_reference() || is_squashed_access(request, call);
}

}  // namespace

Task<> AttributeCache::validate_lookup(Request& request, KernelNodeId parent,
                                       Attributes& attributes, ValidationCount start_count) {
  const SystemCall call = co_await state_.lookups.obtain_system_call(request.get_thread_id());
  const Attributes* leased = request.find_leased_attributes(attributes.inode);
  if (leased != nullptr) attributes = *leased;
  LookupValidation& validation = request.get_validation();
  validation.needs_every_getattr =
      needs_every_getattr(request, call) || state_.nodes.get_directory(parent).may_report_handles;
  const bool is_current = leased != nullptr || attributes.type == FileType::kRegular;
  if (attributes.type == FileType::kDirectory) {
    // LookupHistory needs the getattrs of these calls.
    validation.permits_attribute_caching = !call.is_rename() && !call.is_removal();
  } else {
    validation.count = validation_count_ = validation_count_.get_next();
    // The caller of a concurrent lookup may have started after `attributes` were replaced.
    const bool is_overtaken =
        std::exchange(last_validations_[absl::HashOf(attributes.inode) % kValidationSlotCount],
                      validation_count_) > start_count;
    validation.permits_attribute_caching = leased != nullptr || !is_overtaken;
  }
  if (const std::optional<KernelNodeId> id = state_.nodes.find_inode(attributes.inode)) {
    if (validation.needs_every_getattr) disable_caching(*id);
    if (is_stale_file(state_.nodes.get_node(*id), is_current ? &attributes : nullptr))
      invalidate_node(*id);
  }
  if (!pending_invalidations_.empty()) co_await finish_invalidations();
}

Task<> AttributeCache::prepare_walk(const Request& request, KernelNodeId id,
                                    const SystemCall& call) {
  const pid_t thread_id = request.get_thread_id();
  stat_callers_.record_call(thread_id, call);
  if (!stat_callers_.is_empty()) {
    for (const KernelNodeId cached : std::exchange(directories_with_old_times_, {}))
      invalidate_node(cached);
  }
  // Each node that the walk can enter next then sends a lookup or a getattr.
  KernelDirectory& directory = state_.nodes.get_directory(id);
  if (needs_every_getattr(request, call) && !state_.relocator.is_walking_thread(thread_id)) {
    mark_referenced(request, id);
    directory.may_report_handles |= call.is_fanotify_mark();
    if (!std::exchange(directory.is_observed, true)) {
      for (const KernelNodeId child : state_.entry_cache.list_children(id)) disable_caching(child);
    }
  }
  if (directory.is_observed && id != kRootNode) {
    disable_caching(directory.location.parent);
    for (const KernelName& name : directory.former_locations) disable_caching(name.parent);
  }
  if (!pending_invalidations_.empty()) co_await finish_invalidations();
}

Duration AttributeCache::record_entry_reply(const Request& request, KernelNodeId id,
                                            const Attributes& attributes) {
  const LookupValidation& validation = request.get_validation();
  if (!validation.permits_attribute_caching || validation.needs_every_getattr) return {};
  if (attributes.type == FileType::kDirectory || state_.entry_cache.has_node(id))
    return record_getattr_reply(request, id, attributes);
  if (validation.count != validation_count_ || !is_cacheable(request, id, attributes)) return {};
  state_.nodes.get_node(id).cached_reply = {hash_attributes(attributes), request.get_thread_id()};
  return kShortestTimeout;
}

Duration AttributeCache::record_getattr_reply(const Request& request, KernelNodeId id,
                                              const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  if (!is_cacheable(request, id, attributes) || (!is_directory && !state_.entry_cache.has_node(id)))
    return {};
  const size_t hash = hash_attributes(attributes);
  const Attributes* leased = request.find_leased_attributes(attributes.inode);
  if (leased == nullptr || hash_attributes(*leased) != hash) {
    if (!is_directory || !may_cache_old_times(request, id, attributes)) return {};
    directories_with_old_times_.insert(id);
  }
  if (is_directory) cached_directories_.insert(id);
  state_.nodes.get_node(id).cached_reply = {hash, request.get_thread_id()};
  return kKernelCacheTimeout;
}

bool AttributeCache::is_cacheable(const Request& request, KernelNodeId id,
                                  const Attributes& attributes) const {
  const KernelNode& node = state_.nodes.get_node(id);
  if (id == kRootNode || node.may_be_in_use || state_.nodes.is_alias(id) ||
      state_.lookups.has_retry(request.get_thread_id())) {
    return false;
  }
  if (node.directory)
    return node.directory->former_locations.empty() && !state_.entry_cache.has_recalled_names(id);
  // The kernel opens other types without a request.
  return attributes.type == FileType::kRegular &&
         !request.get_session()->is_inode_open(node.inode) && !is_stale_file(node, &attributes);
}

bool AttributeCache::may_cache_old_times(const Request& request, KernelNodeId id,
                                         const Attributes& attributes) const {
  // is_lookup_redundant saves a round trip if it sees the getattrs before a create. Most creates
  // are in directories without subdirectories.
  constexpr uint32_t kLinkCountWithoutSubdirectories = 2;
  if (attributes.link_count <= kLinkCountWithoutSubdirectories ||
      state_.nodes.get_directory(id).has_local_create) {
    return false;
  }
  const LeasedValues* values = request.find_leased_values();
  if (values == nullptr || !stat_callers_.is_empty() ||
      directories_with_old_times_.size() >= kMaximumDirectoriesWithOldTimes) {
    return false;
  }
  const CachedInode* leased = values->find_inode(attributes.inode, LeaseScope::kPath);
  return leased != nullptr && get_permissions(leased->attributes) == get_permissions(attributes);
}

void AttributeCache::mark_opened(KernelNodeId id) {
  state_.nodes.get_node(id).may_be_in_use = true;
  invalidate_node(id);
}

void AttributeCache::disable_caching(KernelNodeId id) {
  KernelNode* node = state_.nodes.find_node(id);
  if (node == nullptr) return;
  node->may_have_hidden_reference = true;
  mark_opened(id);
}

void AttributeCache::mark_referenced(const Request& request, KernelNodeId id) {
  disable_caching(id);
  if (state_.nodes.get_node(id).directory && !state_.move_watcher.is_watched(id))
    state_.move_watcher.watch_directory(id, request.read_credentials());
}

void AttributeCache::invalidate_node(KernelNodeId id) {
  KernelNode* node = state_.nodes.find_node(id);
  if (node == nullptr || !node->cached_reply) return;
  if (!state_.kernel.invalidate_attributes(id))
    pending_invalidations_.push_back({id, node->cached_reply->thread_id});
  node->cached_reply.reset();
  forget_node(id);
}

void AttributeCache::invalidate_directories() {
  for (const KernelNodeId id : std::exchange(cached_directories_, {})) invalidate_node(id);
}

void AttributeCache::forget_node(KernelNodeId id) {
  cached_directories_.erase(id);
  directories_with_old_times_.erase(id);
}

Task<> AttributeCache::finish_invalidations() {
  const uint64_t end_count = finished_invalidation_count_ + pending_invalidations_.size();
  std::vector<pid_t> thread_ids;
  for (const PendingInvalidation& pending : pending_invalidations_) {
    if (std::ranges::count(thread_ids, pending.thread_id) == 0)
      thread_ids.push_back(pending.thread_id);
  }
  co_await wait_for_thread_progress(state_.inspection_pool, std::move(thread_ids));
  for (; finished_invalidation_count_ < end_count; ++finished_invalidation_count_) {
    state_.kernel.invalidate_attributes(pending_invalidations_.front().node);
    pending_invalidations_.pop_front();
  }
}

}  // namespace reelfs::fuse
