#include "fuse/permissions/search_check.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

#include "fuse/caller/kernel_stack.h"
#include "fuse/permissions/private_directory.h"
#include "fuse/relocation/directory_path.h"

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

bool has_thread_exited(pid_t thread_id) { return getpgid(thread_id) < 0 && errno == ESRCH; }

void add_denied_thread(KernelDirectory& directory, pid_t thread_id) {
  std::vector<pid_t>& thread_ids = directory.denied_threads;
  if (std::ranges::count(thread_ids, thread_id) > 0) return;
  if (std::has_single_bit(thread_ids.size())) std::erase_if(thread_ids, has_thread_exited);
  thread_ids.push_back(thread_id);
}

}  // namespace

Task<Status> check_search(Request& request, KernelNodeId id, SystemCall call,
                          Attributes attributes) {
  const Permissions permissions = get_permissions(attributes);
  if (!is_private_directory(permissions) || !may_override_search(request)) co_return Status();
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  Credentials credentials = request.read_credentials();
  if (request.get_session()->squashes_root()) squash_root(credentials);
  Status status = check_access(credentials, permissions, FileType::kDirectory, kAccessExecute);
  if (status) co_return status;
  const KernelStack stack(call.is_known() ? read_kernel_stack(request.get_thread_id()) : "");
  if (stack.is_search_check() && (is_root_request(request) || stack.is_path_walk()))
    co_return status;
  MountState& state = request.get_state();
  if (!state.kernel_cache.has_started()) co_return Status();
  add_denied_thread(state.nodes.get_directory(id), request.get_thread_id());
  co_await state.kernel_cache.invalidate_searches(id);
  co_return Status();
}

bool has_denied_thread(KernelDirectory& directory) {
  std::vector<pid_t>& thread_ids = directory.denied_threads;
  while (!thread_ids.empty() && has_thread_exited(thread_ids.back())) thread_ids.pop_back();
  return !thread_ids.empty();
}

Task<std::optional<Attributes>> find_continuing_directory(Request& request, KernelName name) {
  NodeTable& nodes = request.get_state().nodes;
  const std::optional<KernelNodeId> id = nodes.find_directory(name);
  // Without an attribute timeout of the parent, check_search has seen the caller.
  if (!id || !nodes.get_node(*id).has_had_entry_timeout ||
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
