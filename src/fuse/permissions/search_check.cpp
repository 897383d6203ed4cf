#include "fuse/permissions/search_check.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

#include "fuse/caller/kernel_stack.h"
#include "fuse/permissions/private_directory.h"
#include "fuse/relocation/directory_path.h"
#include "fuse/relocation/required_getattr.h"

namespace reelfs::fuse {
namespace {

bool is_root_request(const Request& request) {
  return request.get_primary_credentials().user == kRootUser;
}

// False if the servers permit each search that the kernel permits to the caller.
bool may_override_search(const Request& request) {
  const bool is_privileged = is_root_request(request) ? request.get_session()->squashes_root()
                                                      : !request.lacks_search_capability();
  return is_privileged && !is_own_thread(request.get_thread_id());
}

bool may_be_privileged_worker(const Request& request, const SystemCall& call) {
  return !call.is_decoded() && !is_root_request(request) &&
         may_gain_search_capability(request.get_thread_id()) &&
         !is_own_thread(request.get_thread_id());
}

bool has_thread_exited(pid_t thread_id) { return getpgid(thread_id) < 0 && errno == ESRCH; }

bool has_live_thread(std::vector<pid_t>& thread_ids) {
  while (!thread_ids.empty() && has_thread_exited(thread_ids.back())) thread_ids.pop_back();
  return !thread_ids.empty();
}

// Returns false if `thread_ids` already has the thread.
bool add_thread(std::vector<pid_t>& thread_ids, pid_t thread_id) {
  if (std::ranges::count(thread_ids, thread_id) > 0) return false;
  if (std::has_single_bit(thread_ids.size())) std::erase_if(thread_ids, has_thread_exited);
  thread_ids.push_back(thread_id);
  return true;
}

Task<> uncache_names(Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  if (!state.kernel_cache.has_started()) co_return;
  add_thread(state.nodes.get_directory(id).denied_threads, request.get_thread_id());
  co_await state.kernel_cache.invalidate_searches(id);
}

// Returns true if `call` must fail with EACCES.
Task<Result<bool>> is_search_refused(Request& request, KernelNodeId id, const SystemCall& call,
                                     const Permissions& permissions) {
  if (!is_private_directory(permissions) ||
      !(may_override_search(request) || may_be_privileged_worker(request, call)))
    co_return false;
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  Credentials credentials = request.read_credentials();
  if (request.get_session()->squashes_root()) squash_root(credentials);
  if (check_access(credentials, permissions, FileType::kDirectory, kAccessExecute)) co_return false;
  const KernelStack stack(call.is_known() ? read_kernel_stack(request.get_thread_id()) : "");
  if (stack.is_search_check() && (is_root_request(request) || stack.is_path_walk())) co_return true;
  co_await uncache_names(request, id);
  co_return false;
}

}  // namespace

Task<Status> check_search(Request& request, KernelNodeId id, SystemCall call,
                          Attributes attributes) {
  std::erase(request.get_state().nodes.get_directory(id).retrying_threads, request.get_thread_id());
  const Permissions permissions = get_permissions(attributes);
  CO_ASSIGN_OR_RETURN(const bool is_refused,
                      co_await is_search_refused(request, id, call, permissions));
  co_return is_refused ? make_error(ErrorCode::kAccessDenied) : Status();
}

Task<Status> check_cached_search(Request& request, KernelNodeId id, SystemCall call,
                                 Permissions permissions) {
  CO_ASSIGN_OR_RETURN(const bool is_refused,
                      co_await is_search_refused(request, id, call, permissions));
  if (!is_refused) co_return Status();
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  // The kernel repeats a call only once, and only if it has a path.
  if (KernelStack(read_kernel_stack(thread_id)).is_in_fchdir() ||
      state.lookups.is_retried_call(thread_id, call) ||
      !add_thread(state.nodes.get_directory(id).retrying_threads, thread_id)) {
    co_await uncache_names(request, id);
    co_return Status();
  }
  co_await require_getattr(request, id);
  co_return make_error(ErrorCode::kStaleInode);
}

bool has_denied_thread(KernelDirectory& directory) {
  return has_live_thread(directory.denied_threads);
}

bool has_retrying_thread(KernelDirectory& directory) {
  return has_live_thread(directory.retrying_threads);
}

Task<std::optional<Attributes>> find_continuing_directory(Request& request, KernelName name) {
  NodeTable& nodes = request.get_state().nodes;
  const std::optional<KernelNodeId> id = nodes.find_directory(name);
  // Without an attribute timeout of the parent, or without its ACL, a check has seen the caller.
  if (!id || !nodes.get_node(*id).has_had_entry_timeout ||
      request.get_state().options.kernel_cache_mode != KernelCacheMode::kFull ||
      nodes.get_directory(name.parent).withholds_acl ||
      nodes.get_directory(name.parent).attribute_timeout_end <
          read_kernel_time() - kLeaseDuration ||
      !may_override_search(request)) {
    co_return std::nullopt;
  }
  client::Session& session = *request.get_session();
  const InodeId inode = request.get_inode(*id);
  const Result<Permissions> parent =
      co_await session.get_directory_permissions(request.get_inode(name.parent));
  const Result<Attributes> found = co_await look_up_as_reader(session, request.get_entry(name));
  if (!parent || !found || found->inode != inode ||
      !continues_private_parent(get_permissions(*found), *parent)) {
    co_return std::nullopt;
  }
  co_return *found;
}

}  // namespace reelfs::fuse
