#include "fuse/nodes/open_retry.h"

#include "fuse/caller/calling_thread.h"
#include "fuse/permissions/export_membership.h"

namespace reelfs::fuse {

// Only a client below an export has capabilities.
bool is_file_below_export(const Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  const KernelNode& node = state.nodes.get_node(id);
  return !node.directory && !is_snapshot_inode(node.inode) &&
         state.client.get_capabilities().find_inode(node.inode) != Capability();
}

Task<Result<Attributes>> admit_repeated_open(Request& request, const KernelName& name,
                                             Result<Attributes> found) {
  client::Session& session = *request.get_session();
  LookupHistory& lookups = request.get_state().lookups;
  const pid_t thread_id = request.get_thread_id();
  lookups.exchange_admitted_file(thread_id, std::nullopt);
  const std::optional<uint8_t> access_mask = co_await lookups.find_repeated_open(thread_id);
  if (!access_mask) co_return found;
  const SystemCall call = co_await lookups.obtain_system_call(thread_id);
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  const Credentials credentials = request.read_credentials();
  const EntryName entry = request.get_entry(name);
  while (found && (found->type == FileType::kRegular ||
                   (*access_mask == 0 && found->type != FileType::kDirectory))) {
    OpenRequest open{session.get_id(), credentials, found->inode, *access_mask};
    session.add_open_hints(open, {.found_entry = entry});
    const Result<OpenResponse> opened = co_await session.call(std::move(open));
    if (opened) {
      lookups.exchange_admitted_file(thread_id,
                                     {{found->inode, opened->token, call.get_description()}});
    }
    // The kernel's open gets any other error itself.
    if (!has_error(opened, ErrorCode::kStaleInode)) break;
    const Attributes refused =
        *std::exchange(found, co_await session.lookup_entry(credentials, entry));
    // A cached name can be in a directory that has left the export.
    if (found && found->inode == refused.inode && found->change_counter == refused.change_counter)
      break;
  }
  co_return found;
}

Task<Result<std::unique_ptr<client::OpenFile>>> open_found_file(Request& request, KernelNodeId id,
                                                                Credentials credentials,
                                                                client::OpenOptions options) {
  MountState& state = request.get_state();
  client::Session& session = *request.get_session();
  const pid_t thread_id = request.get_thread_id();
  const InodeId inode = request.get_inode(id);
  const KernelName& name = state.nodes.get_node(id).last_file_name;
  client::OpenHints hints{.may_use_cache = is_known_to_be_exported(request, name.parent)};
  if (state.nodes.find_node(name.parent) != nullptr) hints.found_entry = request.get_entry(name);
  if (const auto admitted = state.lookups.exchange_admitted_file(thread_id, std::nullopt);
      admitted && admitted->inode == inode)
    hints.earlier_token = admitted->token;
  auto file = co_await session.open_file(std::move(credentials), inode, options, std::move(hints));
  if (has_error(file, ErrorCode::kStaleInode) && session.may_have_export())
    co_await state.lookups.begin_open_retry(thread_id, options.get_required_rights());
  co_return file;
}

Task<> record_special_file_open(Request& request, KernelNodeId id) {
  MountState& state = request.get_state();
  // The request keeps the node.
  KernelNode& node = state.nodes.get_node(id);
  if (!node.last_attributes || S_ISREG(node.last_attributes->st_mode) ||
      S_ISLNK(node.last_attributes->st_mode) || !is_file_below_export(request, id))
    co_return;
  const SystemCall call = co_await state.lookups.obtain_system_call(request.get_thread_id());
  if (!call.may_open_file() || !co_await state.client.confirm_acl_support()) co_return;
  client::Session& session = *request.get_session();
  OpenRequest open{session.get_id(), request.get_primary_credentials(), node.inode};
  if (state.nodes.find_node(node.last_file_name.parent) != nullptr)
    session.add_open_hints(open, {.found_entry = request.get_entry(node.last_file_name)});
  const Result<OpenResponse> opened = co_await session.call(std::move(open));
  // The kernel reports no close, so an open outside the export could use an earlier token.
  node.open_proof = opened ? std::make_unique<OpenToken>(opened->token) : nullptr;
}

Task<std::optional<OpenToken>> take_open_proof(Request& request, KernelNodeId id,
                                               uint8_t access_mask) {
  if (!is_file_below_export(request, id)) co_return std::nullopt;
  MountState& state = request.get_state();
  const pid_t thread_id = request.get_thread_id();
  const KernelNode& node = state.nodes.get_node(id);
  auto admitted = state.lookups.exchange_admitted_file(thread_id, std::nullopt);
  if (admitted && admitted->inode != node.inode) admitted.reset();
  if (!admitted && !node.open_proof) co_return std::nullopt;
  const SystemCall call(co_await read_system_call(thread_id));
  std::optional<OpenToken> proof;
  // The kernel can have ended the repeated call without a request.
  if (admitted && admitted->call_description == call.get_description()) {
    proof = admitted->token;
    state.lookups.end_retry(thread_id);
  } else if (node.open_proof && call.changes_open_file_attributes()) {
    proof = *node.open_proof;
  }
  // Without the call, the rights could be those of another caller.
  if (!proof || (proof->access_mask & access_mask) != access_mask ||
      (access_mask != 0 && !call.is_known()) || proof->session != request.get_session()->get_id() ||
      !co_await state.client.confirm_acl_support())
    co_return std::nullopt;
  co_return proof;
}

Task<> begin_attribute_retry(Request& request, KernelNodeId id, uint8_t access_mask) {
  if (is_file_below_export(request, id))
    co_await request.get_state().lookups.begin_open_retry(request.get_thread_id(), access_mask);
}

}  // namespace reelfs::fuse
