#include "fuse/directory_relocator.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/directory_attributes.h"
#include "fuse/directory_path.h"
#include "fuse/mount_walk.h"
#include "fuse/request.h"

namespace reelfs::fuse {
namespace {

// A relocation that fails is started again by the next lookup of the directory.
constexpr int kMaximumWalkCount = 32;
constexpr int kMaximumWalkCountDuringLookup = 8;
constexpr Duration kWalkRetryDelay = 1ms;
// How long a request waits if its caller may hold a lock, and if it holds none.
constexpr Duration kLockedRelocationTimeout = 1s;
constexpr Duration kUnlockedRelocationTimeout = 10s;
constexpr Duration kDeadlockPollInterval = 2ms;
constexpr int kDeadlockPollCount = 2;

std::string make_temporary_name(KernelNodeId id) { return fmt::format(".reelfs-moving-{}", id); }

// The only error of a lookup after which every kernel keeps its dentry.
Status abort_walk(Request& request) {
  fuse_reply_err(request.take_handle(), ENOMEM);
  return {};
}

}  // namespace

struct DirectoryRelocator::Walk {
  // The lookup of `name` finds `node`, unless its parent has changed since `version`.
  struct Substitution {
    KernelName name;
    KernelNodeId node;
    LocationVersion version;
  };

  // Returns the substituted directory, if it can still be moved to its location.
  [[nodiscard]] const KernelDirectory* find_substitute(const NodeTable& nodes) const {
    if (!substitution) return nullptr;
    const KernelDirectory* directory = nodes.find_directory_state(substitution->node);
    const bool is_movable = directory != nullptr && directory->version == substitution->version &&
                            !nodes.may_be_ancestor(substitution->node, directory->location.parent);
    return is_movable ? directory : nullptr;
  }
  // Called when the walk has passed the node that it found last.
  void confirm_last_node(NodeTable& nodes) const {
    const auto version = confirmable_versions.find(last_node);
    if (version != confirmable_versions.end()) nodes.confirm_location(last_node, version->second);
  }

  MountWalk calls;
  Credentials credentials;
  // The nodes that the walk will probably find. It appends those that it does find.
  std::vector<KernelNodeId> nodes;
  std::optional<Substitution> substitution;
  // No reply from before these versions can still move the node.
  absl::flat_hash_map<KernelNodeId, LocationVersion> confirmable_versions;
  KernelNodeId last_node;
};

Future<RelocationOutcome> DirectoryRelocator::relocate_directory(InodeId inode,
                                                                 Credentials credentials) {
  const auto [relocation, is_new] = relocations_.try_emplace(inode);
  relocation->second.needs_another_walk = true;
  Future<RelocationOutcome> outcome = relocation->second.outcome;
  if (is_new) state_.requests.spawn_task(run_relocation(inode, std::move(credentials)));
  return outcome;
}

Task<> DirectoryRelocator::run_relocation(InodeId inode, Credentials credentials) {
  const RelocationOutcome outcome = co_await walk_until_relocated(inode, credentials);
  relocations_.extract(inode).mapped().outcome.set_value(outcome);
}

Task<RelocationOutcome> DirectoryRelocator::walk_until_relocated(InodeId inode,
                                                                 const Credentials& credentials) {
  std::vector<std::string> wrong_path;
  std::vector<KernelNodeId> found_nodes;
  for (int walk_count = 0; walk_count < kMaximumWalkCount && !state_.is_stopping; ++walk_count) {
    const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode);
    if (!id || id == kRootNode) co_return RelocationOutcome::kRelocated;
    std::optional<KernelPath> path = state_.nodes.find_path(*id);
    if (!path || path->names == wrong_path) {
      const auto session = co_await state_.sessions.obtain_session();
      if (!session) break;
      auto names = co_await read_directory_path(**session, state_.nodes, credentials, inode);
      if (has_error(names, ErrorCode::kNotFound)) continue;
      if (!names) break;
      found_nodes.push_back(*id);
      path = {std::move(*names), found_nodes};
    }
    const auto walk = std::make_shared<Walk>();
    walk->calls.path = std::move(path->names);
    walk->nodes = std::move(path->nodes);
    walk->credentials = credentials;
    relocations_.at(inode).needs_another_walk = false;
    const int error_number = co_await run_walk(walk);
    found_nodes = walk->nodes;
    if (error_number == EXDEV) co_return RelocationOutcome::kUnreachable;
    if (error_number == ESTALE) {
      if (!co_await rename_to_expected_parent(walk->last_node, credentials))
        co_await sleep_for(kWalkRetryDelay);
    } else if (error_number != 0 || walk->last_node != *id) {
      wrong_path = walk->calls.path;
    } else if (const KernelDirectory* directory = state_.nodes.find_directory_state(*id);
               directory != nullptr && directory->former_locations.empty() &&
               !relocations_.at(inode).needs_another_walk) {
      co_return RelocationOutcome::kRelocated;
    }
  }
  co_return RelocationOutcome::kFailed;
}

Task<bool> DirectoryRelocator::rename_to_expected_parent(KernelNodeId id,
                                                         const Credentials& credentials) {
  if (state_.nodes.find_node(id) == nullptr) co_return false;
  const KernelDirectory directory = state_.nodes.get_directory(id);
  // The kernel refuses the lookup of the source in every former parent but the right one.
  for (KernelName source : directory.former_locations) {
    std::optional<KernelPath> source_path = state_.nodes.find_path(source.parent);
    std::optional<KernelPath> path = state_.nodes.find_path(id);
    if (!source_path || !path) continue;
    // The lookup would detach a directory that has taken the old name.
    if (state_.nodes.find_directory(source).value_or(id) != id)
      source.name = make_temporary_name(id);
    const auto walk = std::make_shared<Walk>();
    walk->calls.path = std::move(path->names);
    walk->calls.source_path = std::move(source_path->names);
    walk->calls.source_path.push_back(source.name);
    walk->credentials = credentials;
    walk->substitution = {std::move(source), id, directory.version};
    if (co_await run_walk(walk) == 0) co_return true;
  }
  co_return false;
}

Task<RelocationOutcome> DirectoryRelocator::move_to_parent(KernelNodeId id,
                                                           Credentials credentials) {
  const KernelDirectory& directory = state_.nodes.get_directory(id);
  std::optional<KernelPath> path = state_.nodes.find_path(directory.location.parent);
  if (!path) co_return RelocationOutcome::kFailed;
  const auto walk = std::make_shared<Walk>();
  walk->calls.path = std::move(path->names);
  walk->calls.path.push_back(make_temporary_name(id));
  walk->nodes = std::move(path->nodes);
  walk->nodes.push_back(id);
  walk->credentials = std::move(credentials);
  walk->substitution = {
      {directory.location.parent, walk->calls.path.back()}, id, directory.version};
  const absl::Cleanup end_substitution = [walk] { walk->substitution.reset(); };
  const Future<RelocationOutcome> outcome;
  state_.requests.spawn_task(run_move_to_parent(walk, outcome));
  co_return co_await wait_for_outcome(outcome, /*may_hold_lock=*/true);
}

Task<RelocationOutcome> DirectoryRelocator::wait_for_outcome(Future<RelocationOutcome> outcome,
                                                             bool may_hold_lock) {
  ++waiting_request_count_;
  const absl::Cleanup end_wait = [this] { --waiting_request_count_; };
  const TimePoint deadline = get_loop().get_time() + (may_hold_lock ? kLockedRelocationTimeout
                                                                    : kUnlockedRelocationTimeout);
  int deadlocked_poll_count = 0;
  while (!co_await outcome.wait_for(kDeadlockPollInterval)) {
    deadlocked_poll_count = may_hold_lock && may_be_deadlocked() ? deadlocked_poll_count + 1 : 0;
    if (deadlocked_poll_count == kDeadlockPollCount || get_loop().get_time() >= deadline)
      co_return RelocationOutcome::kFailed;
  }
  co_return co_await outcome.get_value();
}

// A thread that holds one of these locks nearly always waits for a reply.
bool DirectoryRelocator::may_be_deadlocked() const {
  return state_.request_count == waiting_request_count_ &&
         std::ranges::any_of(walks_, [](const auto& walk) { return walk->calls.is_blocked(); });
}

Task<> DirectoryRelocator::run_move_to_parent(std::shared_ptr<Walk> walk,
                                              Future<RelocationOutcome> outcome) {
  int error_number = co_await run_walk(walk);
  for (int walk_count = 1;
       walk_count < kMaximumWalkCountDuringLookup && error_number == ESTALE && walk->substitution;
       ++walk_count) {
    co_await sleep_for(kWalkRetryDelay);
    error_number = co_await run_walk(walk);
  }
  if (error_number == 0) outcome.set_value(RelocationOutcome::kRelocated);
  if (error_number == EXDEV) outcome.set_value(RelocationOutcome::kUnreachable);
  outcome.set_value(RelocationOutcome::kFailed);
}

Task<int> DirectoryRelocator::run_walk(std::shared_ptr<Walk> walk) {
  // A thread that was preempted with the reply to a lookup would move the dentry back later.
  std::vector<pid_t> thread_ids;
  walk->confirmable_versions.clear();
  for (const KernelNodeId id : walk->nodes) {
    const KernelDirectory* directory = state_.nodes.find_directory_state(id);
    if (directory == nullptr || (directory->former_locations.empty() && id != walk->nodes.back()))
      continue;
    if (walk->confirmable_versions.emplace(id, directory->version).second)
      std::ranges::copy(directory->recent_threads, std::back_inserter(thread_ids));
  }
  co_await wait_for_thread_progress(state_.inspection_pool, std::move(thread_ids));

  walks_.push_back(walk);
  const int error_number = co_await state_.kernel.call_own_mount(
      [walk, mount_point = state_.options.mount_point, device = state_.device] {
        return perform_mount_walk(mount_point, device, walk->calls);
      });
  std::erase(walks_, walk);
  if (error_number == 0) walk->confirm_last_node(state_.nodes);
  co_return error_number;
}

bool DirectoryRelocator::is_walking_thread(pid_t thread_id) const {
  return find_walk(thread_id) != nullptr;
}

std::shared_ptr<DirectoryRelocator::Walk> DirectoryRelocator::find_walk(pid_t thread_id) const {
  const auto position = std::ranges::find_if(
      walks_, [thread_id](const auto& walk) { return walk->calls.thread_id == thread_id; });
  return position == walks_.end() ? nullptr : *position;
}

Task<Status> DirectoryRelocator::serve_lookup(Request& request, KernelName name) {
  NodeTable& nodes = request.get_state().nodes;
  const auto walk = request.get_state().relocator.find_walk(request.get_thread_id());
  if (name.parent == walk->last_node) walk->confirm_last_node(nodes);

  Result<Attributes> attributes;
  if (walk->substitution && walk->calls.has_opened_parents) {
    const KernelDirectory* substitute = walk->find_substitute(nodes);
    if (substitute == nullptr) co_return abort_walk(request);
    // The destination of the rename.
    if (name == substitute->location) co_return make_error(ErrorCode::kNotFound);
    if (name != walk->substitution->name) co_return abort_walk(request);
    attributes = co_await read_directory_permissions(request, walk->substitution->node);
    substitute = walk->find_substitute(nodes);
    if (substitute == nullptr) co_return abort_walk(request);
    name = substitute->location;
  } else {
    attributes = co_await request.get_session()->lookup_entry(
        walk->credentials, request.get_entry(name), client::LookupDetail::kDirectoryPermissions);
    // A process needs no right to the ancestors of its working directory.
    if (const auto id = nodes.find_directory(name);
        id && has_error(attributes, ErrorCode::kAccessDenied)) {
      attributes = co_await read_directory_permissions(request, *id);
    }
  }
  if (!attributes || attributes->type != FileType::kDirectory ||
      nodes.find_node(name.parent) == nullptr ||
      request.get_state().entry_cache.follow_directory(name, attributes->inode)) {
    co_return abort_walk(request);
  }
  if (const auto id = nodes.expect_location(attributes->inode, name)) {
    if (nodes.may_be_ancestor(*id, name.parent)) co_return abort_walk(request);
    walk->nodes.push_back(*id);
  }
  request.reply_with_unlisted_entry(name, *attributes);
  walk->last_node = nodes.find_directory(attributes->inode).value_or(KernelNodeId());
  co_return Status();
}

Task<Status> DirectoryRelocator::serve_rename(Request& request, KernelName source,
                                              KernelName destination) {
  const auto walk = request.get_state().relocator.find_walk(request.get_thread_id());
  const KernelDirectory* substitute = walk->find_substitute(request.get_state().nodes);
  if (!walk->substitution || source != walk->substitution->name || substitute == nullptr ||
      destination != substitute->location) {
    co_return abort_walk(request);
  }
  co_return Status();
}

}  // namespace reelfs::fuse
