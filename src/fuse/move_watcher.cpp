#include "fuse/move_watcher.h"

#include "fuse/mount_state.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kWatchesPerGeneration = 1024;
constexpr Duration kIdleRenewalInterval = 5s;
// A recall precedes its move, and a name is not leased again until it has been stable for up to 8
// s.
constexpr Duration kLocationCheckInterval = 400ms;
constexpr int kMaximumLocationCheckCount = 30;

}  // namespace

void MoveWatcher::watch_directory(KernelNodeId id, const Credentials& credentials) {
  if (current_watches_.size() >= kWatchesPerGeneration)
    older_watches_ = std::exchange(current_watches_, {});
  for (const KernelNodeId ancestor : state_.nodes.list_possible_ancestors(id)) {
    if (current_watches_.try_emplace(ancestor, credentials).second &&
        older_watches_.erase(ancestor) == 0) {
      start_checks(ancestor);
    }
  }
}

Task<> MoveWatcher::renew_lease_periodically() {
  while (true) {
    co_await sleep_for(kIdleRenewalInterval);
    for (auto* watches : {&current_watches_, &older_watches_}) {
      absl::erase_if(*watches, [this](const auto& watch) {
        return state_.nodes.find_node(watch.first) == nullptr;
      });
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

const Credentials* MoveWatcher::find_credentials(KernelNodeId id) const {
  for (const auto* watches : {&current_watches_, &older_watches_}) {
    if (const auto watch = watches->find(id); watch != watches->end()) return &watch->second;
  }
  return nullptr;
}

std::vector<KernelNodeId> MoveWatcher::list_watched_nodes() const {
  std::vector<KernelNodeId> ids;
  for (const auto* watches : {&current_watches_, &older_watches_}) {
    for (const auto& [id, credentials] : *watches) ids.push_back(id);
  }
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
  if (id != kRootNode && !state_.is_stopping && checked_nodes_.insert(id).second)
    state_.requests.spawn_task(check_until_leased(id));
}

Task<> MoveWatcher::check_until_leased(KernelNodeId id) {
  for (int check_count = 0; check_count < kMaximumLocationCheckCount; ++check_count) {
    co_await sleep_for(kLocationCheckInterval);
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
  const Credentials credentials = *find_credentials(id);
  const InodeId inode = directory->attributes.inode;
  const KernelName location = directory->location;
  const EntryName name{directory->parent_inode, location.name};
  if (find_credentials(location.parent) == nullptr) watch_directory(location.parent, credentials);

  const Result<Attributes> found = co_await (*session)->lookup_entry(
      credentials, name, client::LookupDetail::kDirectoryIdentity);
  if (has_error(found, ErrorCode::kAccessDenied)) co_return true;
  directory = state_.nodes.find_directory_state(id);
  if (directory == nullptr) co_return true;
  if (found && found->inode == inode && directory->former_locations.empty()) {
    co_return directory->location == location &&
        (*session)->get_cache().get_values().find_lookup(name, LeaseScope::kPath);
  }
  if (co_await state_.relocator.relocate_directory(inode, credentials).get_value() ==
      RelocationOutcome::kRelocated) {
    co_return false;
  }
  const Result<Attributes> attributes = co_await (*session)->get_attributes(inode);
  co_return !attributes || attributes->link_count == 0;
}

}  // namespace reelfs::fuse
