#include "fuse/entry_cache.h"

#include "fuse/kernel_stack.h"
#include "fuse/request.h"

namespace reelfs::fuse {
namespace {

// After this time the expiry probably waits for a change that holds the directory's lock.
constexpr Duration kVerificationDelay = 10ms;
constexpr Duration kKernelTimerMargin = 1s;
constexpr size_t kMaximumThreadsPerEntry = 256;

void insert_thread(std::vector<pid_t>& thread_ids, pid_t thread_id) {
  if (std::ranges::count(thread_ids, thread_id) == 0) thread_ids.push_back(thread_id);
}

// The kernel lets root search every directory.
bool may_root_search(const client::Session& session, const Permissions& permissions) {
  Credentials root{kRootUser, GroupId(0)};
  if (session.squashes_root()) squash_root(root);
  return check_access(root, permissions, FileType::kDirectory, kAccessExecute).has_value();
}

}  // namespace

bool EntryCache::follow_directory(const KernelName& name, InodeId inode) {
  const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode);
  if (!id) return false;
  KernelNode& node = state_.nodes.get_node(*id);
  if (node.directory->location != name) node.may_be_moved = true;
  if (!node.may_be_moved) return false;
  // ".." in a file system that is mounted here sends no request for this directory.
  if (node.may_be_in_use) state_.attribute_cache.disable_caching(name.parent);
  const auto cached_name = names_.find(*id);
  if (cached_name == names_.end() || cached_name->second == name) return false;
  const std::vector<pid_t> thread_ids = find_entry(cached_name->second)->thread_ids;
  Entry& entry = obtain_entry(name, *id, inode);
  for (const pid_t thread_id : thread_ids) insert_thread(entry.thread_ids, thread_id);
  recall_entry(name.parent, entry);
  return true;
}

Task<> EntryCache::validate_lookup(Request& request, const KernelName& name) {
  const pid_t thread_id = request.get_thread_id();
  required_lookups_.erase(thread_id);
  const std::optional<Attributes> target = find_cacheable_target(request, name);
  if (!target && find_entry(name) == nullptr) co_return;
  const SystemCall call = co_await state_.lookups.obtain_system_call(thread_id);
  bool may_change_name = call.is_rename() || call.is_removal();
  if ((may_change_name || !has_recognized_path_walk_) && call.is_known() &&
      (!target || target->type == FileType::kDirectory) &&
      !(co_await read_system_call(thread_id)).empty() &&
      KernelStack(read_kernel_stack(thread_id)).is_path_walk()) {
    has_recognized_path_walk_ = true;
    may_change_name = false;
  }
  request.get_validation().permits_name_caching =
      call.is_known() && has_recognized_path_walk_ && !may_change_name;
  if (target && may_change_name) mark_movable(state_.nodes.find_inode(target->inode));

  Entry* entry = find_entry(name);
  if (entry == nullptr) co_return;
  if (may_change_name) mark_movable(entry->node);
  const KernelNodeId id = entry->node;
  if (const KernelNode* node = state_.nodes.find_node(id); node != nullptr && !node->may_be_moved)
    co_return;
  co_await wait_for_thread_progress(state_.inspection_pool, entry->thread_ids);
  entry = find_entry(name);
  if (entry == nullptr || entry->node != id) co_return;
  insert_thread(entry->clearing_thread_ids, thread_id);
  // A rename erases the entry. Its lock would delay the expiry.
  if (!may_change_name && entry->state == EntryState::kLeased) recall_entry(name.parent, *entry);
}

Duration EntryCache::record_reply(const Request& request, const KernelName& name, KernelNodeId id) {
  if (!request.get_validation().permits_name_caching) return {};
  const std::optional<Attributes> target = find_cacheable_target(request, name);
  if (!target || state_.nodes.find_inode(target->inode) != id) return {};
  for (const auto& [thread_id, required_name] : required_lookups_) {
    if (required_name == name.name) return {};
  }
  names_[id] = name;
  Entry& entry = obtain_entry(name, id, target->inode);
  if (entry.thread_ids.size() >= kMaximumThreadsPerEntry) {
    recall_entry(name.parent, entry);
    return {};
  }
  insert_thread(entry.thread_ids, request.get_thread_id());
  return kKernelCacheTimeout;
}

std::optional<Attributes> EntryCache::find_cacheable_target(const Request& request,
                                                            const KernelName& name) {
  if (!state_.kernel.can_expire_names() || has_invisible_caller_ ||
      has_recalled_names(name.parent) || state_.nodes.is_alias(name.parent)) {
    return std::nullopt;
  }
  const LeasedValues* values = request.find_leased_values();
  if (values == nullptr) return std::nullopt;
  std::optional<CachedLookup> leased =
      values->find_lookup(request.get_entry(name), LeaseScope::kPath);
  if (!leased || !leased->attributes ||
      !may_root_search(*request.get_session(), leased->directory_permissions)) {
    return std::nullopt;
  }
  const Attributes& target = *leased->attributes;
  const std::optional<KernelNodeId> id = state_.nodes.find_inode(target.inode);
  const KernelNode* node = id ? &state_.nodes.get_node(*id) : nullptr;
  // Most files are looked up only once. One key must cover a file's name and attributes.
  if (target.type != FileType::kDirectory &&
      (!id || target.parent != request.get_inode(name.parent))) {
    return std::nullopt;
  }
  const Entry* entry = find_entry(name);
  if (entry != nullptr ? entry->node != id : id && has_node(*id)) return std::nullopt;
  if (node != nullptr && node->may_be_moved) return std::nullopt;
  if (state_.nodes.get_directory(name.parent).is_observed &&
      (node == nullptr || !node->may_be_in_use)) {
    return std::nullopt;
  }
  return leased->attributes;
}

Task<bool> EntryCache::may_repeat_rename_source(Request& request, const KernelName& name,
                                                InodeId inode) {
  const auto cached_name = names_.find(state_.nodes.find_inode(inode).value_or(KernelNodeId()));
  if (cached_name == names_.end() || cached_name->second == name) co_return false;
  // The kernel cannot move a directory to another parent during a rename.
  if (state_.nodes.find_directory(inode) && cached_name->second.parent != name.parent)
    co_return false;
  // Both names are links of the file.
  if (find_entry(cached_name->second)->state == EntryState::kLeased &&
      request.find_leased_values() != nullptr) {
    co_return false;
  }
  co_return (co_await state_.lookups.obtain_system_call(request.get_thread_id())).is_rename();
}

bool EntryCache::release_for_rename(pid_t thread_id, const KernelName& name, InodeId inode) {
  mark_movable(state_.nodes.find_inode(inode));
  const Entry* entry = find_entry(name);
  if (entry == nullptr) return true;
  mark_movable(entry->node);
  if (find_cached_inode(thread_id, name)) return false;
  erase_entry(name);
  return true;
}

std::optional<InodeId> EntryCache::find_cached_inode(pid_t thread_id, const KernelName& name) {
  const Entry* entry = find_entry(name);
  if (entry == nullptr || std::ranges::count(entry->clearing_thread_ids, thread_id) > 0)
    return std::nullopt;
  return entry->inode;
}

Task<> EntryCache::wait_for_recalled_names(Request& request, KernelNodeId id,
                                           const SystemCall& call) {
  if (!request.is_caller_visible() && !std::exchange(has_invisible_caller_, true))
    recall_all_names();
  if (!has_recalled_names(id)) co_return;
  // Only such a caller can hold the lock for which the expiry waits.
  if (call.is_known() &&
      KernelStack(read_kernel_stack(request.get_thread_id())).is_getattr_outside_walk()) {
    co_return;
  }
  const Expiry expiry = expiries_.at(id);
  const Duration delay = expiry.start_time + kVerificationDelay - get_loop().get_time();
  if (delay > Duration() && co_await expiry.completion.wait_for(delay)) co_return;
  if (!co_await verify_recalled_names(request, id, expiry.completion))
    co_await expiry.completion.get_value();
}

// Returns true if the cluster still has each name. A failover recalls names that do not change.
Task<bool> EntryCache::verify_recalled_names(Request& request, KernelNodeId parent,
                                             Future<bool> expiry) {
  std::vector<std::tuple<std::string, KernelNodeId, InodeId>> recalled;
  if (const auto directory = directories_.find(parent); directory != directories_.end()) {
    for (const auto& [name, entry] : directory->second) {
      if (entry.state != EntryState::kLeased) recalled.emplace_back(name, entry.node, entry.inode);
    }
  }
  const Credentials credentials = request.read_credentials();
  for (const auto& [name, node, inode] : recalled) {
    const Result<Attributes> found = co_await request.get_session()->lookup_entry(
        credentials, {request.get_inode(parent), name}, client::LookupDetail::kDirectoryIdentity);
    if (expiry.is_ready() || !found || found->inode != inode) co_return false;
    state_.attribute_cache.invalidate_node(node);
  }
  co_return true;
}

void EntryCache::handle_recall(KernelNodeId id, const LeaseKey& key, const LeasedValues& values) {
  const auto directory = directories_.find(id);
  if (directory == directories_.end()) return;
  if (key.scope == LeaseScope::kPath) {
    if (Entry* entry = find_entry({id, key.name})) recall_entry(id, *entry);
    return;
  }
  for (auto& [name, entry] : directory->second) {
    if (!values.contains_key({key.directory, LeaseScope::kPath, name})) recall_entry(id, entry);
  }
}

void EntryCache::recall_all_names() {
  for (auto& [parent, entries] : directories_) {
    for (auto& [name, entry] : entries) {
      if (entry.state == EntryState::kLeased) recall_entry(parent, entry);
    }
  }
}

void EntryCache::recall_entry(KernelNodeId parent, Entry& entry) {
  entry.state = EntryState::kRecalled;
  if (state_.is_stopping || has_recalled_names(parent)) return;
  expiries_[parent].start_time = get_loop().get_time();
  state_.attribute_cache.invalidate_node(parent);
  state_.requests.spawn_task(expire_recalled_names(parent));
}

Task<> EntryCache::expire_recalled_names(KernelNodeId parent) {
  // The caller may recall more names.
  co_await sleep_for(Duration());
  while (directories_.contains(parent)) {
    std::vector<KernelName> names;
    absl::flat_hash_set<pid_t> thread_ids;
    for (auto& [name, entry] : directories_.at(parent)) {
      if (entry.state == EntryState::kLeased) continue;
      entry.state = EntryState::kExpiring;
      names.push_back({parent, name});
      thread_ids.insert(entry.thread_ids.begin(), entry.thread_ids.end());
    }
    if (names.empty()) break;
    co_await wait_for_thread_progress(state_.inspection_pool,
                                      {thread_ids.begin(), thread_ids.end()});
    co_await state_.kernel.invalidate_names(names, FUSE_LL_EXPIRE_ONLY)
        .wait_for(kKernelCacheTimeout + kKernelTimerMargin);
    for (const KernelName& name : names) {
      const Entry* entry = find_entry(name);
      if (entry != nullptr && entry->state == EntryState::kExpiring) erase_entry(name);
    }
  }
  expiries_.extract(parent).mapped().completion.set_value(true);
}

void EntryCache::forget_node(KernelNodeId id) {
  if (const auto name = names_.extract(id)) erase_entry(name.mapped());
  const auto directory = directories_.find(id);
  if (directory == directories_.end()) return;
  for (const auto& [name, entry] : Entries(directory->second)) erase_entry({id, name});
}

std::vector<KernelNodeId> EntryCache::list_children(KernelNodeId id) const {
  std::vector<KernelNodeId> children;
  if (const auto directory = directories_.find(id); directory != directories_.end()) {
    for (const auto& [name, entry] : directory->second) children.push_back(entry.node);
  }
  return children;
}

EntryCache::Entry* EntryCache::find_entry(const KernelName& name) {
  const auto directory = directories_.find(name.parent);
  if (directory == directories_.end()) return nullptr;
  const auto entry = directory->second.find(name.name);
  return entry == directory->second.end() ? nullptr : &entry->second;
}

bool EntryCache::try_require_lookup(pid_t thread_id, const std::string& name) {
  if (entry_counts_by_name_.contains(name)) return false;
  // A killed thread sends no lookup.
  absl::erase_if(required_lookups_, [](const auto& lookup) { return getpgid(lookup.first) < 0; });
  required_lookups_[thread_id] = name;
  return true;
}

EntryCache::Entry& EntryCache::obtain_entry(const KernelName& name, KernelNodeId id,
                                            InodeId inode) {
  const auto [entry, is_new] = directories_[name.parent].try_emplace(name.name, id, inode);
  if (is_new) ++entry_counts_by_name_[name.name];
  return entry->second;
}

void EntryCache::erase_entry(const KernelName& name) {
  if (--entry_counts_by_name_.at(name.name) == 0) entry_counts_by_name_.erase(name.name);
  Entries& entries = directories_.at(name.parent);
  const auto cached_name = names_.find(entries.extract(name.name).mapped().node);
  if (cached_name != names_.end() && cached_name->second == name) names_.erase(cached_name);
  if (entries.empty()) directories_.erase(name.parent);
}

void EntryCache::mark_movable(std::optional<KernelNodeId> id) {
  if (KernelNode* node = id ? state_.nodes.find_node(*id) : nullptr) node->may_be_moved = true;
}

}  // namespace reelfs::fuse
