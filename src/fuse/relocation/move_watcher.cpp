#include "fuse/relocation/move_watcher.h"

#include <algorithm>

#include "fuse/mount_state.h"
#include "fuse/relocation/cached_references.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kWatchesPerGeneration = 1024;
constexpr Duration kIdleRenewalInterval = 5s;
// A recall precedes its move, and a name is not leased again until it has been stable for up to 8
// s.
constexpr Duration kLocationCheckInterval = 400ms;
// The interval grows after this many checks, for a name that gets no lease.
constexpr int kFrequentLocationCheckCount = 30;
constexpr int kMaximumCheckIntervalFactor = 150;

}  // namespace

void MoveWatcher::watch_directory(KernelNodeId id, WatchKind kind) {
  Generations& generations = get_generations(kind);
  if (generations.current.contains(id)) return;
  if (generations.current.size() >= kWatchesPerGeneration) {
    generations.older = std::exchange(generations.current, {});
    if (kind == WatchKind::kOtherReference && state_.kernel_cache.has_started() &&
        !state_.is_stopping && !std::exchange(is_search_due_, true))
      state_.monitors.spawn_task(watch_cached_working_directories());
  }
  for (const KernelNodeId ancestor : state_.nodes.list_possible_ancestors(id)) {
    if (generations.current.insert(ancestor).second) start_checks(ancestor);
  }
}

Task<> MoveWatcher::watch_cached_working_directories() {
  const Semaphore::Permit permit = co_await search_permits_.acquire();
  // The directories of the replaced generation can be entered until their timeouts end.
  co_await sleep_for(kLeaseDuration);
  is_search_due_ = false;
  const std::vector<InodeId> inodes = co_await run_blocking(
      state_.inspection_pool, std::bind_front(list_working_directories, state_.device));
  for (const InodeId inode : inodes) {
    if (const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode))
      watch_directory(*id, WatchKind::kWorkingDirectory);
  }
}

bool MoveWatcher::is_watched(KernelNodeId id) const {
  return std::ranges::any_of(
      generations_, [id](const Generations& generations) { return generations.contains_node(id); });
}

Task<> MoveWatcher::renew_lease_periodically() {
  while (true) {
    co_await sleep_for(kIdleRenewalInterval);
    for (Generations& generations : generations_) {
      for (auto* ids : {&generations.current, &generations.older})
        absl::erase_if(*ids,
                       [this](KernelNodeId id) { return state_.nodes.find_node(id) == nullptr; });
    }
    if (state_.is_stopping || std::ranges::all_of(list_watched_nodes(), [](KernelNodeId id) {
          return id == kRootNode;
        })) {
      continue;
    }
    const auto session = co_await state_.sessions.obtain_session();
    if (!session) continue;
    attach_session(**session);
    static_cast<void>(co_await (*session)->get_directory_permissions(kRootInode));
  }
}

absl::flat_hash_set<KernelNodeId> MoveWatcher::list_watched_nodes() const {
  absl::flat_hash_set<KernelNodeId> ids;
  for (const Generations& generations : generations_) {
    ids.insert(generations.current.begin(), generations.current.end());
    ids.insert(generations.older.begin(), generations.older.end());
  }
  return ids;
}

void MoveWatcher::attach_session(client::Session& session) {
  if (std::exchange(attached_session_, session.get_id()) == session.get_id()) return;
  session.get_cache().add_recall_handler(std::bind_front(&MoveWatcher::handle_recalls, this));
  for (const KernelNodeId id : list_watched_nodes()) start_checks(id);
}

void MoveWatcher::handle_recalls(std::span<const LeaseKey> keys) {
  // An empty name stands for all names in its parent.
  absl::flat_hash_set<KernelName> unresolved_names;
  for (const LeaseKey& key : keys) {
    if (key.scope != LeaseScope::kContent && key.name.empty()) continue;
    const std::optional<KernelNodeId> parent = state_.nodes.find_directory(key.directory);
    if (!parent || !is_watched(*parent)) continue;
    KernelName name{*parent, key.name};
    const std::optional<KernelNodeId> child = state_.nodes.find_directory(name);
    if (child && is_watched(*child) && state_.nodes.get_directory(*child).location == name) {
      start_checks(*child);
    } else {
      unresolved_names.insert(std::move(name));
    }
  }
  if (unresolved_names.empty()) return;
  for (const KernelNodeId id : list_watched_nodes()) {
    const KernelDirectory* directory = state_.nodes.find_directory_state(id);
    if (directory != nullptr && (unresolved_names.contains(directory->location) ||
                                 unresolved_names.contains({directory->location.parent, ""}))) {
      start_checks(id);
    }
  }
}

void MoveWatcher::start_checks(KernelNodeId id) {
  if (id != kRootNode && !state_.is_stopping && checked_nodes_.insert_or_assign(id, 0).second)
    state_.monitors.spawn_task(check_until_leased(id));
}

Task<> MoveWatcher::check_until_leased(KernelNodeId id) {
  while (true) {
    const int interval_factor = std::clamp(++checked_nodes_.at(id) - kFrequentLocationCheckCount, 1,
                                           kMaximumCheckIntervalFactor);
    co_await sleep_for(interval_factor * kLocationCheckInterval);
    const auto permit = co_await check_permits_.acquire();
    if (state_.is_stopping || co_await check_location(id)) break;
  }
  checked_nodes_.erase(id);
}

Task<bool> MoveWatcher::check_location(KernelNodeId id) {
  const auto session = co_await state_.sessions.obtain_session();
  if (!session) co_return false;
  attach_session(**session);
  const KernelDirectory* directory = state_.nodes.find_directory_state(id);
  if (directory == nullptr || !is_watched(id) || state_.nodes.is_alias(id)) co_return true;
  const DirectoryLink link = get_known_link(*directory);
  const KernelName location = directory->location;
  for (const WatchKind kind : {WatchKind::kWorkingDirectory, WatchKind::kOtherReference}) {
    const Generations& generations = get_generations(kind);
    if (generations.contains_node(id) && !generations.contains_node(location.parent))
      watch_directory(location.parent, kind);
  }
  const Result<Attributes> found = co_await look_up_link(**session, link);
  directory = state_.nodes.find_directory_state(id);
  if (directory == nullptr) co_return true;
  if (found && found->inode == link.inode && directory->former_locations.empty()) {
    co_return directory->location == location &&
        (*session)->get_cache().get_values().find_lookup(link.entry, LeaseScope::kPath);
  }
  if (co_await state_.relocator.relocate_directory(link.inode).get_value() ==
      RelocationOutcome::kRelocated) {
    checked_nodes_.at(id) = 0;
    co_return false;
  }
  const Result<Attributes> attributes = co_await (*session)->get_attributes(link.inode);
  if (attributes && state_.nodes.find_node(id) != nullptr)
    state_.nodes.get_directory(id).record_final_parent(*attributes);
  co_return !attributes || attributes->link_count == 0;
}

}  // namespace reelfs::fuse
