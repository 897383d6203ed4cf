#include "fuse/relocation/move_watcher.h"

#include <algorithm>

#include "fuse/mount_state.h"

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
constexpr size_t kMaximumUsersPerWatch = 8;

}  // namespace

void MoveWatcher::watch_directory(KernelNodeId id, const Credentials& credentials, WatchKind kind) {
  Generations& generations = get_generations(kind);
  const bool is_generation_full = generations.current.size() >= kWatchesPerGeneration;
  if (is_generation_full) generations.older = std::exchange(generations.current, {});
  for (const KernelNodeId ancestor : state_.nodes.list_possible_ancestors(id)) {
    generations.current.insert(ancestor);
    Users& users = watches_[ancestor];
    if (is_watched(ancestor, credentials.user, kind)) continue;
    if (users.size() == kMaximumUsersPerWatch) users.pop_back();
    users.insert(users.begin(), credentials);
    start_checks(ancestor);
  }
  if (is_generation_full) remove_unlisted_watches();
}

bool MoveWatcher::is_watched(KernelNodeId id, UserId user, WatchKind kind) {
  return get_generations(kind).current.contains(id) &&
         std::ranges::count(watches_.at(id), user, &Credentials::user) > 0;
}

void MoveWatcher::remove_unlisted_watches() {
  absl::erase_if(watches_, [this](const auto& watch) {
    return std::ranges::none_of(generations_, [&](const Generations& generations) {
      return generations.contains_node(watch.first);
    });
  });
}

Task<> MoveWatcher::renew_lease_periodically() {
  while (true) {
    co_await sleep_for(kIdleRenewalInterval);
    for (Generations& generations : generations_) {
      for (auto* ids : {&generations.current, &generations.older})
        absl::erase_if(*ids,
                       [this](KernelNodeId id) { return state_.nodes.find_node(id) == nullptr; });
    }
    remove_unlisted_watches();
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

const MoveWatcher::Users* MoveWatcher::find_credentials(KernelNodeId id) const {
  const auto watch = watches_.find(id);
  return watch == watches_.end() ? nullptr : &watch->second;
}

std::vector<KernelNodeId> MoveWatcher::list_watched_nodes() const {
  std::vector<KernelNodeId> ids;
  ids.reserve(watches_.size());
  for (const auto& [id, credentials] : watches_) ids.push_back(id);
  return ids;
}

void MoveWatcher::attach_session(client::Session& session) {
  if (std::exchange(attached_session_, session.get_id()) == session.get_id()) return;
  session.get_cache().add_recall_handler(std::bind_front(&MoveWatcher::handle_recalls, this));
  for (const KernelNodeId id : list_watched_nodes()) start_checks(id);
}

void MoveWatcher::handle_recalls(std::span<const LeaseKey> keys) {
  for (const LeaseKey& key : keys) {
    const std::optional<KernelNodeId> parent = state_.nodes.find_directory(key.directory);
    if (!parent || find_credentials(*parent) == nullptr) continue;
    for (const KernelNodeId id : list_watched_nodes()) {
      const KernelDirectory* directory = state_.nodes.find_directory_state(id);
      if (directory != nullptr && directory->location.parent == parent &&
          (key.scope == LeaseScope::kContent || key.name == directory->location.name)) {
        start_checks(id);
      }
    }
  }
}

void MoveWatcher::start_checks(KernelNodeId id) {
  if (id != kRootNode && !state_.is_stopping && checked_nodes_.insert_or_assign(id, 0).second)
    state_.requests.spawn_task(check_until_leased(id));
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
  if (directory == nullptr || find_credentials(id) == nullptr || state_.nodes.is_alias(id))
    co_return true;
  Users users = *find_credentials(id);
  const InodeId inode = directory->attributes.inode;
  const KernelName location = directory->location;
  const EntryName name{directory->parent_inode, location.name};
  for (const WatchKind kind : {WatchKind::kWorkingDirectory, WatchKind::kOtherReference}) {
    const Generations& generations = get_generations(kind);
    if (!generations.contains_node(id) || generations.contains_node(location.parent)) continue;
    for (const Credentials& credentials : users)
      watch_directory(location.parent, credentials, kind);
  }
  // As in a local file system, a working directory follows a move that its users cannot look up.
  if (std::ranges::count(users, kRootUser, &Credentials::user) == 0)
    users.push_back(Credentials{kRootUser});
  for (const Credentials& credentials : users) {
    const Result<Attributes> found = co_await (*session)->lookup_entry(
        credentials, name, client::LookupDetail::kDirectoryIdentity);
    if (has_error(found, ErrorCode::kAccessDenied)) continue;
    directory = state_.nodes.find_directory_state(id);
    if (directory == nullptr) co_return true;
    if (found && found->inode == inode && directory->former_locations.empty()) {
      co_return directory->location == location &&
          (*session)->get_cache().get_values().find_lookup(name, LeaseScope::kPath);
    }
    if (co_await state_.relocator.relocate_directory(inode, credentials).get_value() ==
        RelocationOutcome::kRelocated) {
      checked_nodes_.at(id) = 0;
      co_return false;
    }
  }
  const Result<Attributes> attributes = co_await (*session)->get_attributes(inode);
  co_return !attributes || attributes->link_count == 0;
}

}  // namespace reelfs::fuse
