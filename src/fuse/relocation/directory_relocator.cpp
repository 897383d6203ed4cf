#include "fuse/relocation/directory_relocator.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include "fuse/kernel/request.h"
#include "fuse/nodes/directory_attributes.h"
#include "fuse/relocation/mount_walk.h"
#include "runtime/backoff.h"

namespace reelfs::fuse {
namespace {

// Bounds the search for a path that keeps changing. Walks that fail for a lock are free.
constexpr int kMaximumWrongPathCount = 32;
constexpr int kMaximumWalkCountDuringLookup = 8;
constexpr int kMaximumLookupCountBeforeRename = 500;
constexpr Duration kWalkPollInterval = 1ms;
constexpr Duration kMaximumWalkRetryDelay = 32ms;
// A thread also sleeps uninterruptibly for an instant on locks that no request holds.
constexpr int kBlockedWalkPollCount = 4;

// getcwd can show this name. It is too long for the servers, so no program can create it.
std::string make_temporary_name(KernelNodeId id) {
  return fmt::format(".reelfs-moving-{:0{}}", id.value, kMaximumNameLength);
}

WalkEntry make_walk_entry(const NodeTable& nodes, const KernelName& name) {
  WalkEntry entry{.parent = name.parent, .name = name.name};
  if (auto path = nodes.find_path(name.parent)) entry.parent_path = std::move(path->names);
  return entry;
}

std::vector<std::string> list_path_names(const DirectoryPath& path) {
  std::vector<std::string> names;
  names.reserve(path.size());
  for (const DirectoryLink& link : path) names.push_back(link.entry.name);
  return names;
}

bool is_unreachable(int error_number) { return error_number == EXDEV || error_number == EACCES; }

Status abort_walk(Request& request) {
  request.abort_lookup();
  return {};
}

}  // namespace

struct DirectoryRelocator::Walk {
  // The lookup of `name` finds `node`, in order to move it into the parent of `destination`.
  struct Substitution {
    KernelName name;
    KernelNodeId node;
    KernelName destination;
  };

  [[nodiscard]] bool is_rename() const { return calls.source.has_value(); }
  // Returns the substituted directory, if the move is still valid. A rename stays valid after
  // another move in the cluster: otherwise frequent moves could overtake every rename that waits.
  [[nodiscard]] const KernelDirectory* find_substitute(const NodeTable& nodes) const {
    if (!substitution) return nullptr;
    const KernelNodeId id = substitution->node;
    const KernelDirectory* directory = nodes.find_directory_state(id);
    if (directory == nullptr) return nullptr;
    if (!is_rename()) return directory->location == substitution->destination ? directory : nullptr;
    const bool is_valid = std::ranges::count(directory->former_locations, substitution->name.parent,
                                             &KernelName::parent) > 0 &&
                          nodes.find_directory(substitution->name).value_or(id) == id &&
                          nodes.find_directory(substitution->destination).value_or(id) == id;
    return is_valid ? directory : nullptr;
  }
  void set_path(DirectoryPath destination) {
    path = std::move(destination);
    calls.destination = {.parent_path = list_path_names(path), .name = path.back().entry.name};
    calls.destination.parent_path->pop_back();
  }
  Task<Result<Attributes>> look_up_component(Request& request, const KernelName& name) const {
    const NodeTable& nodes = request.get_state().nodes;
    const std::optional<KernelNodeId> id = nodes.find_directory(name);
    if (substitution) {
      if (!id) co_return make_error(ErrorCode::kNotFound);
      co_return co_await refresh_known_attributes(request, *id);
    }
    DirectoryLink link{request.get_entry(name), id ? request.get_inode(*id) : InodeId()};
    for (const DirectoryLink& component : path) {
      if (component.entry.directory == link.entry.directory) link.inode = component.inode;
    }
    const LocationVersion version =
        id ? nodes.find_directory_state(*id)->version : LocationVersion();
    Result<Attributes> attributes = co_await look_up_link(*request.get_session(), link);
    // Another lookup has found the directory elsewhere, and its result may be newer.
    const KernelDirectory* directory = nodes.find_directory_state(id.value_or(KernelNodeId()));
    if (directory != nullptr && directory->version != version && directory->location != name)
      co_return make_error(ErrorCode::kNotFound);
    co_return attributes;
  }
  // A lookup also succeeds with a dentry that a concurrent rename moves to another parent.
  void confirm_last_node(NodeTable& nodes) const {
    if (!nodes.has_rename_since(last_node, start_rename_count))
      nodes.confirm_location(last_node, last_version);
  }

  MountWalk calls;
  // Empty unless the walk begins at the root.
  DirectoryPath path;
  // With it the node table answers the lookups.
  std::optional<Substitution> substitution;
  // The lookup of the destination finds this node.
  std::optional<KernelNodeId> alias;
  KernelNodeId last_node;
  // No reply from before this version can still move `last_node`.
  LocationVersion last_version;
  RenameCount start_rename_count;
};

Future<RelocationOutcome> DirectoryRelocator::relocate_directory(InodeId inode,
                                                                 RelocationScope scope) {
  if (const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode))
    return relocate_node(*id, scope);
  Future<RelocationOutcome> outcome;
  outcome.set_value(RelocationOutcome::kRelocated);
  return outcome;
}

Future<RelocationOutcome> DirectoryRelocator::relocate_node(KernelNodeId id,
                                                            RelocationScope scope) {
  const auto [position, is_idle] = queued_relocations_.try_emplace(id);
  std::optional<Relocation>& relocation = position->second;
  if (!relocation) relocation = Relocation();
  relocation->scope = std::max(relocation->scope, scope);
  Future<RelocationOutcome> outcome = relocation->outcome;
  if (is_idle) state_.requests.spawn_task(run_relocations(id));
  return outcome;
}

Task<> DirectoryRelocator::run_relocations(KernelNodeId id) {
  const NodePin pin(state_.nodes, id);
  const InodeId inode = state_.nodes.get_node(id).inode;
  while (const auto relocation = std::exchange(queued_relocations_.at(id), std::nullopt)) {
    if (state_.nodes.is_alias(id)) {
      relocation->outcome.set_value(co_await move_alias(id));
      continue;
    }
    const RelocationOutcome outcome = co_await walk_until_relocated(inode, relocation->scope);
    if (const std::optional<KernelNodeId> node = state_.nodes.find_directory(inode))
      state_.nodes.get_directory(*node).last_relocation = outcome;
    if (outcome == RelocationOutcome::kRelocated && state_.nodes.has_former_location(inode))
      relocate_directory(inode, RelocationScope::kDirectory);
    relocation->outcome.set_value(outcome);
  }
  queued_relocations_.erase(id);
}

Task<RelocationOutcome> DirectoryRelocator::walk_until_relocated(InodeId inode,
                                                                 RelocationScope scope) {
  std::vector<std::string> wrong_path;
  KernelName wrong_location;
  Backoff backoff(kWalkPollInterval, kMaximumWalkRetryDelay);
  bool was_renamed = false;
  int repeated_lookup_count = 0;
  for (int wrong_path_count = 0;
       wrong_path_count < kMaximumWrongPathCount && !state_.is_stopping;) {
    const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode);
    if (!id || id == kRootNode) co_return RelocationOutcome::kRelocated;
    // A thread that was preempted with the reply to a lookup could detach the dentry later.
    co_await wait_for_thread_progress(state_.inspection_pool,
                                      state_.nodes.get_directory(*id).recent_threads);
    if (state_.nodes.find_directory(inode) != id) continue;
    const KernelName location = state_.nodes.get_directory(*id).location;
    const auto walk = std::make_shared<Walk>();
    const bool is_location_known =
        scope == RelocationScope::kDirectory || state_.nodes.has_former_location(inode);
    // A walk from the root must also move each ancestor, which other clients can move again.
    if (is_location_known && location != wrong_location &&
        !state_.nodes.may_be_ancestor(*id, location.parent)) {
      walk->calls.destination = make_walk_entry(state_.nodes, location);
    } else if (auto path = co_await obtain_path(*id, wrong_path)) {
      walk->set_path(std::move(*path));
    } else {
      if (!has_error(path, ErrorCode::kNotFound)) break;
      ++wrong_path_count;
      continue;
    }
    const int error_number = co_await run_walk(walk);
    if (is_unreachable(error_number)) co_return RelocationOutcome::kUnreachable;
    if (error_number == 0 && state_.nodes.has_former_location(inode) &&
        state_.nodes.has_rename_since(*id, walk->start_rename_count)) {
      was_renamed = false;
      co_await sleep_for(backoff.take_delay());
      continue;
    }
    if (was_renamed || (error_number == 0 && walk->last_node == *id))
      co_return RelocationOutcome::kRelocated;
    // A rename also needs the directory's own lock, and waits for that with the rename mutex.
    if (error_number == ESTALE && state_.parent_verifier.has_waiting_lock_holder() &&
        ++repeated_lookup_count <= kMaximumLookupCountBeforeRename) {
      co_await sleep_for(kWalkPollInterval);
    } else if (error_number == ESTALE &&
               co_await rename_to_expected_parent(walk->last_node, walk->last_version)) {
      was_renamed = walk->last_node == *id;
    } else if (error_number == ESTALE) {
      co_await sleep_for(backoff.take_delay());
    } else {
      wrong_path = list_path_names(walk->path);
      if (walk->calls.destination.parent) wrong_location = location;
      ++wrong_path_count;
    }
  }
  co_return RelocationOutcome::kFailed;
}

Task<RelocationOutcome> DirectoryRelocator::move_alias(KernelNodeId id) {
  NodeTable& nodes = state_.nodes;
  Backoff backoff(kWalkPollInterval, kMaximumWalkRetryDelay);
  for (int wrong_path_count = 0; wrong_path_count < kMaximumWrongPathCount; ++wrong_path_count) {
    const auto session = co_await state_.sessions.obtain_session();
    if (!session) break;
    const auto path = co_await read_directory_path(**session, nodes, nodes.get_node(id).inode);
    if (has_error(path, ErrorCode::kNotFound)) continue;
    if (!path) break;
    const Result<KernelNodeId> parent = co_await walk_to_directory(path->back().entry.directory);
    if (has_error(parent, ErrorCode::kNotFound)) continue;
    if (!parent) break;
    const NodePin parent_pin(nodes, *parent);
    const KernelName name{*parent, make_temporary_name(id)};
    nodes.expect_alias_location(id, name);
    int error_number = ESTALE;
    // The lookup does not wait for the locks.
    for (bool is_first = true; error_number == ESTALE && !state_.is_stopping; is_first = false) {
      if (!is_first) co_await sleep_for(backoff.take_delay());
      const auto walk = std::make_shared<Walk>();
      walk->calls.destination = make_walk_entry(nodes, name);
      walk->alias = id;
      error_number = co_await run_walk(walk);
    }
    if (is_unreachable(error_number)) co_return RelocationOutcome::kUnreachable;
    if (error_number != 0) continue;
    nodes.record_dentry_location(id, name);
    // Detaches the dentry, so that getcwd fails instead of returning the temporary name.
    state_.kernel.invalidate_names({name});
    co_return RelocationOutcome::kRelocated;
  }
  co_return RelocationOutcome::kFailed;
}

Future<Result<KernelNodeId>> DirectoryRelocator::connect_directory(InodeId inode) {
  Future<Result<KernelNodeId>> result;
  state_.requests.spawn_task(run_connection(inode, result));
  return result;
}

Task<> DirectoryRelocator::run_connection(InodeId inode, Future<Result<KernelNodeId>> result) {
  Result<KernelNodeId> id = make_error(ErrorCode::kNotFound);
  for (int count = 0; count < kMaximumWrongPathCount && has_error(id, ErrorCode::kNotFound);
       ++count)
    id = co_await walk_to_directory(inode);
  result.set_value(std::move(id));
}

Task<Result<KernelNodeId>> DirectoryRelocator::walk_to_directory(InodeId inode) {
  if (inode == kRootInode) co_return kRootNode;
  CO_ASSIGN_OR_RETURN(const auto session, co_await state_.sessions.obtain_session());
  CO_ASSIGN_OR_RETURN(DirectoryPath path,
                      co_await read_directory_path(*session, state_.nodes, inode));
  const auto walk = std::make_shared<Walk>();
  walk->set_path(std::move(path));
  const int error_number = co_await run_walk(walk);
  if (is_unreachable(error_number)) co_return make_error(ErrorCode::kStaleInode);
  if (error_number == 0 && state_.nodes.find_directory(inode) == walk->last_node)
    co_return walk->last_node;
  if (error_number == ESTALE)
    co_await rename_to_expected_parent(walk->last_node, walk->last_version);
  co_return make_error(ErrorCode::kNotFound);
}

Task<Result<DirectoryPath>> DirectoryRelocator::obtain_path(
    KernelNodeId id, const std::vector<std::string>& wrong_path) {
  if (const auto path = state_.nodes.find_path(id); path && path->names != wrong_path) {
    DirectoryPath links;
    for (const KernelNodeId node : path->nodes)
      links.push_back(get_known_link(state_.nodes.get_directory(node)));
    co_return links;
  }
  const InodeId inode = state_.nodes.get_node(id).inode;
  CO_ASSIGN_OR_RETURN(const auto session, co_await state_.sessions.obtain_session());
  co_return co_await read_directory_path(*session, state_.nodes, inode);
}

Task<bool> DirectoryRelocator::rename_to_expected_parent(KernelNodeId id,
                                                         LocationVersion verified_version) {
  const KernelDirectory* directory = state_.nodes.find_directory_state(id);
  if (directory == nullptr || directory->version != verified_version) co_return false;
  const KernelName destination = directory->location;
  std::vector<KernelName> sources = directory->former_locations;
  // The kernel refuses the lookup of the source in every former parent but the right one.
  for (KernelName& source : sources) {
    // The lookup would detach a directory that has taken the old name.
    if (state_.nodes.find_directory(source).value_or(id) != id)
      source.name = make_temporary_name(id);
    const auto walk = std::make_shared<Walk>();
    walk->calls.source = make_walk_entry(state_.nodes, source);
    walk->calls.destination = make_walk_entry(state_.nodes, destination);
    walk->substitution = {source, id, destination};
    if (walk->find_substitute(state_.nodes) == nullptr) continue;
    if (co_await run_walk(walk) == 0) co_return true;
  }
  co_return false;
}

Task<bool> DirectoryRelocator::try_move_to_parent(KernelNodeId id) {
  const KernelName location = state_.nodes.get_directory(id).location;
  const KernelName temporary_name{location.parent, make_temporary_name(id)};
  const auto walk = std::make_shared<Walk>();
  walk->calls.destination = make_walk_entry(state_.nodes, temporary_name);
  walk->substitution = {temporary_name, id, location};
  const absl::Cleanup end_substitution = [walk] { walk->substitution.reset(); };
  const Future<int> error_number;
  state_.requests.spawn_task(run_move_to_parent(walk, error_number));
  for (int blocked_poll_count = 0; !co_await error_number.wait_for(kWalkPollInterval);) {
    blocked_poll_count = walk->calls.is_blocked() ? blocked_poll_count + 1 : 0;
    if (blocked_poll_count == kBlockedWalkPollCount) co_return false;
  }
  const int result = error_number.take_ready_value();
  if (result == EXDEV && state_.nodes.find_node(id) != nullptr)
    state_.nodes.get_directory(id).last_relocation = RelocationOutcome::kUnreachable;
  co_return result == 0;
}

Task<> DirectoryRelocator::run_move_to_parent(std::shared_ptr<Walk> walk,
                                              Future<int> error_number) {
  int result = co_await run_walk(walk);
  for (int walk_count = 1;
       walk_count < kMaximumWalkCountDuringLookup && result == ESTALE && walk->substitution;
       ++walk_count) {
    co_await sleep_for(kWalkPollInterval);
    result = co_await run_walk(walk);
  }
  error_number.set_value(result);
}

Task<> DirectoryRelocator::wait_for_confirmation(InodeId inode) {
  const auto may_confirm = [&](const auto& walk) {
    return walk->last_node == state_.nodes.find_directory(inode) && !walk->calls.is_blocked();
  };
  while (state_.nodes.has_former_location(inode) && std::ranges::any_of(walks_, may_confirm))
    co_await sleep_for(kWalkPollInterval);
}

Task<int> DirectoryRelocator::run_walk(std::shared_ptr<Walk> walk) {
  walks_.push_back(walk);
  // The kernel would send no lookup for the former name of a moved directory.
  co_await state_.kernel_cache.wait_for_invalidations();
  walk->start_rename_count = state_.nodes.get_rename_count();
  const int error_number =
      co_await state_.kernel.call_own_mount([walk, mount = state_.kernel_cache.get_own_mount()] {
        return perform_mount_walk(mount, walk->calls);
      });
  std::erase(walks_, walk);
  if (error_number == ESTALE) last_lock_failure_time_ = get_loop().get_time();
  if (error_number != 0 || walk->is_rename()) co_return error_number;
  walk->confirm_last_node(state_.nodes);
  // The kernel has taken the last component from its cache.
  if (walk->calls.found_node) walk->last_node = *walk->calls.found_node;
  co_return error_number;
}

void DirectoryRelocator::reply_to_rename(Request& request, std::vector<KernelNodeId> ids) {
  const pid_t thread_id = request.get_thread_id();
  // wait_for_thread_progress would not wait for a thread that still sleeps.
  request.reply_with_status(FUSE_RENAME, Status());
  if (ids.empty()) return;
  for (const KernelNodeId id : ids) state_.nodes.begin_rename(id);
  state_.requests.spawn_task(wait_for_kernel_rename(thread_id, std::move(ids)));
}

Task<> DirectoryRelocator::wait_for_kernel_rename(pid_t thread_id, std::vector<KernelNodeId> ids) {
  co_await wait_for_thread_progress(state_.inspection_pool, {thread_id});
  for (const KernelNodeId id : ids) state_.nodes.finish_rename(id);
}

void DirectoryRelocator::record_getattr(pid_t thread_id, KernelNodeId id) {
  const auto walk = find_walk(thread_id);
  if (walk == nullptr || is_renaming_thread(thread_id)) return;
  if (id == walk->last_node) walk->confirm_last_node(state_.nodes);
}

bool DirectoryRelocator::may_be_renamed(KernelNodeId id) const {
  // wait_for_kernel_rename cannot observe a thread that /proc does not show.
  return state_.nodes.has_rename_since(id, state_.nodes.get_rename_count()) ||
         std::ranges::any_of(walks_, [id](const auto& walk) {
           return walk->is_rename() && walk->substitution->node == id;
         });
}

bool DirectoryRelocator::may_wait_for_lock() const {
  return !walks_.empty() ||
         get_loop().get_time() - last_lock_failure_time_ < 2 * kMaximumWalkRetryDelay;
}

bool DirectoryRelocator::is_renaming_thread(pid_t thread_id) const {
  const auto walk = find_walk(thread_id);
  return walk != nullptr && walk->is_rename() && walk->calls.has_opened_parents;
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
  MountState& state = request.get_state();
  NodeTable& nodes = state.nodes;
  const auto walk = state.relocator.find_walk(request.get_thread_id());
  if (name.parent == walk->last_node) walk->confirm_last_node(nodes);
  walk->last_node = KernelNodeId();

  Result<Attributes> attributes;
  if (walk->alias && walk->calls.has_opened_parents) {
    attributes = co_await refresh_known_attributes(request, *walk->alias);
    if (!attributes || name != nodes.get_directory(*walk->alias).location)
      co_return abort_walk(request);
    request.reply_with_node(*walk->alias, *attributes);
    co_return Status();
  }
  const bool is_substituted = walk->substitution && walk->calls.has_opened_parents;
  if (is_substituted) {
    if (walk->find_substitute(nodes) == nullptr) co_return abort_walk(request);
    if (name == walk->substitution->destination) co_return make_error(ErrorCode::kNotFound);
    if (name != walk->substitution->name) co_return abort_walk(request);
    attributes = co_await refresh_known_attributes(request, walk->substitution->node);
    const KernelDirectory* substitute = walk->find_substitute(nodes);
    if (substitute == nullptr) co_return abort_walk(request);
    name = substitute->location;
  } else {
    attributes = co_await walk->look_up_component(request, name);
  }
  const auto has_parent = [&] {
    return nodes.find_node(name.parent) != nullptr && !nodes.is_alias(name.parent);
  };
  if (!attributes || attributes->type != FileType::kDirectory || !has_parent())
    co_return abort_walk(request);
  const std::optional<KernelNodeId> id = nodes.expect_location(attributes->inode, name);
  walk->last_version = id ? nodes.get_directory(*id).version : LocationVersion();
  if (id && nodes.has_former_location(attributes->inode)) {
    // A thread that was preempted with the reply to a lookup would move the dentry back later.
    co_await wait_for_thread_progress(state.inspection_pool,
                                      nodes.get_directory(*id).recent_threads);
    if (!has_parent() || nodes.find_directory(attributes->inode) != id ||
        nodes.get_directory(*id).location != name || nodes.may_be_ancestor(*id, name.parent)) {
      co_return abort_walk(request);
    }
  }
  request.reply_with_unlisted_entry(name, *attributes);
  walk->last_node = nodes.find_directory(attributes->inode).value_or(KernelNodeId());
  co_return Status();
}

Task<Status> DirectoryRelocator::serve_rename(Request& request, KernelName source,
                                              KernelName destination) {
  NodeTable& nodes = request.get_state().nodes;
  const auto walk = request.get_state().relocator.find_walk(request.get_thread_id());
  const KernelDirectory* substitute = walk->find_substitute(nodes);
  if (!walk->substitution || substitute == nullptr || substitute->version != walk->last_version ||
      source != walk->substitution->name || destination != walk->substitution->destination) {
    co_return abort_walk(request);
  }
  nodes.record_dentry_location(walk->substitution->node, destination);
  request.get_state().relocator.reply_to_rename(request, {walk->substitution->node});
  co_return Status();
}

}  // namespace reelfs::fuse
