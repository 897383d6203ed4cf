#include "fuse/nodes/open_retry.h"

#include "fuse/permissions/export_membership.h"

namespace reelfs::fuse {

Task<Result<Attributes>> admit_repeated_open(Request& request, const KernelName& name,
                                             Result<Attributes> found) {
  client::Session& session = *request.get_session();
  LookupHistory& lookups = request.get_state().lookups;
  const pid_t thread_id = request.get_thread_id();
  lookups.exchange_admitted_file(thread_id, std::nullopt);
  const uint8_t access_mask = co_await lookups.find_repeated_open(thread_id);
  if (access_mask == 0) co_return found;
  CO_RETURN_IF_ERROR(co_await request.load_groups());
  const Credentials credentials = request.read_credentials();
  const EntryName entry = request.get_entry(name);
  while (found && found->type == FileType::kRegular) {
    OpenRequest open{session.get_id(), credentials, found->inode, access_mask};
    session.add_open_hints(open, {.found_entry = entry});
    const Result<OpenResponse> opened = co_await session.call(std::move(open));
    if (opened) lookups.exchange_admitted_file(thread_id, {{found->inode, opened->token}});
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

}  // namespace reelfs::fuse
