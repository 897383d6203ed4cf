// The FUSE operations that list a directory. Offsets 1 and 2 follow "." and ".."; the others are
// the server's cookies.
#include "fuse/kernel/conversions.h"
#include "fuse/operations/dispatch.h"
#include "fuse/permissions/export_membership.h"
#include "protocol/export_operations.h"

namespace reelfs::fuse {
namespace {

constexpr off_t kOffsetAfterSelf = 1;
constexpr off_t kOffsetAfterParent = 2;
// A handle whose entries are freed keeps the links of its last reply.
constexpr size_t kMaximumListingReplySize = 4096;
// For all handles together.
constexpr size_t kMaximumBufferedEntryCount = 4 * client::DirectoryReader::kMaximumReadAheadCount;

// The reply to one readdir request. readdirplus is not used: the kernel caches no names, so it
// would repeat each lookup anyway.
class ListingReply {
 public:
  ListingReply(Request& request, size_t capacity) : request_(request), buffer_(capacity, '\0') {}

  // Returns false if the entry does not fit.
  bool add_entry(const DirectoryEntry& entry) {
    struct stat attributes = {};
    attributes.st_ino = entry.inode.value;
    attributes.st_mode = convert_to_mode(entry.type);
    const size_t capacity = buffer_.size() - size_;
    const size_t entry_size =
        fuse_add_direntry(request_.get_handle(), buffer_.data() + size_, capacity,
                          entry.name.c_str(), &attributes, static_cast<off_t>(entry.cookie.value));
    if (entry_size > capacity) return false;
    size_ += entry_size;
    return true;
  }

  void send_reply() { request_.reply_with_data({buffer_.data(), size_}); }

 private:
  Request& request_;
  std::string buffer_;
  size_t size_ = 0;
};

DirectoryEntry make_dot_entry(const char* name, InodeId inode, off_t next_offset) {
  return {.name = name,
          .inode = inode,
          .type = FileType::kDirectory,
          .cookie = DirectoryCookie(next_offset)};
}

void forget_buffered_listing(MountState& state, HandleId id) {
  if (const auto listing = state.buffered_listings.extract(id))
    state.buffered_entry_count -= listing.mapped();
}

// Beyond the limit it frees the entries of the oldest handles.
void record_buffered_listing(MountState& state, HandleId id) {
  forget_buffered_listing(state, id);
  const size_t entry_count = state.directories.get_handle(id).reader.get_buffered_count();
  while (state.buffered_entry_count + entry_count > kMaximumBufferedEntryCount) {
    const HandleId oldest_id = state.buffered_listings.begin()->first;
    DirectoryHandle& oldest = state.directories.get_handle(oldest_id);
    oldest.reader.release_entries(oldest.last_cookie);
    forget_buffered_listing(state, oldest_id);
  }
  state.buffered_listings.emplace(id, entry_count);
  state.buffered_entry_count += entry_count;
}

// The right to list is checked at the open, but the servers check it for each page. So after a
// chmod the listing continues as root, or, if that is squashed, with `listing_capability`. Without
// one, it has the rights of the directory's owner.
Task<Result<std::span<const DirectoryEntry>>> read_open_directory(DirectoryHandle& handle,
                                                                  InodeId inode,
                                                                  Capability listing_capability,
                                                                  DirectoryCookie cookie) {
  auto entries = co_await handle.reader.read_entries_after(cookie);
  if (!has_error(entries, ErrorCode::kAccessDenied)) co_return entries;
  CO_ASSIGN_OR_RETURN(const Permissions permissions,
                      co_await handle.session->get_directory_permissions(inode));
  handle.reader.set_credentials(
      {handle.session->squashes_root() ? permissions.user : kRootUser, permissions.group});
  handle.reader.set_listing_capability(listing_capability);
  co_return co_await handle.reader.read_entries_after(cookie);
}

// True if the name of the directory `id`, or that of a stale ancestor, no longer refers to it. The
// names of the directories of an abandoned shard remain.
Task<bool> is_directory_unlinked(Request& request, KernelNodeId id) {
  const NodeTable& nodes = request.get_state().nodes;
  for (const KernelNodeId ancestor : nodes.list_possible_ancestors(id)) {
    const KernelDirectory* directory = nodes.find_directory_state(ancestor);
    if (directory == nullptr || ancestor == kRootNode) continue;
    const InodeId inode = directory->attributes.inode;
    const EntryName entry{directory->parent_inode, directory->location.name};
    const Result<Attributes> found = co_await request.get_session()->lookup_entry(
        request.get_session()->squashes_root() ? request.read_credentials()
                                               : Credentials{kRootUser},
        entry, client::LookupDetail::kDirectoryIdentity);
    if (has_error(found, ErrorCode::kStaleInode)) continue;
    co_return found ? found->inode != inode : has_error(found, ErrorCode::kNotFound);
  }
  co_return false;
}

Task<Result<bool>> is_directory_removed(Request& request, KernelNodeId id) {
  const InodeId inode = request.get_inode(id);
  const Result<Attributes> attributes = co_await request.get_session()->get_attributes(inode);
  if (attributes) co_return attributes->link_count == 0;
  // A shard reports a missing inode without a message. The refusal of an export has one.
  if (!has_error(attributes, ErrorCode::kStaleInode) || !attributes.error().message.empty() ||
      is_snapshot_inode(inode)) {
    co_return make_error(attributes.error());
  }
  co_return co_await is_directory_unlinked(request, id);
}

Task<Status> check_listing_access(Request& request, KernelNodeId node, Credentials credentials) {
  client::Session& session = *request.get_session();
  const InodeId inode = request.get_inode(node);
  Capability& listing_capability = request.get_state().nodes.get_directory(node).listing_capability;
  if (session.squashes_root() && listing_capability == Capability() && node != kRootNode) {
    OpenDirectoryRequest open{credentials, inode};
    squash_root(open.credentials);
    const Capability prefetched =
        co_await session.get_cache().take_listing_capability(std::move(open));
    if (prefetched != Capability()) listing_capability = prefetched;
  }
  // Another directory can become the root.
  if (session.squashes_root() && (listing_capability == Capability() || node == kRootNode)) {
    const auto response = co_await session.call(OpenDirectoryRequest{credentials, inode});
    if (has_error(response, ErrorCode::kAccessDenied)) co_return make_error(response.error());
    if (response) {
      listing_capability = response->listing_capability;
      co_return Status();
    }
  }
  co_return co_await session.check_access(std::move(credentials), inode, kAccessRead);
}

Task<Status> check_open_access(Request& request, KernelNodeId node, Credentials credentials) {
  if (credentials.user == kRootUser && !request.get_session()->squashes_root()) co_return Status();
  const Status access = co_await check_listing_access(request, node, std::move(credentials));
  const bool is_removed = has_error(access, ErrorCode::kStaleInode) &&
                          (co_await is_directory_removed(request, node)).value_or(false);
  co_return is_removed ? Status() : access;
}

// No entries are fetched yet: programs open a directory, change it, and then list that descriptor.
Task<Status> serve_open_directory(Request& request, KernelNodeId node, fuse_file_info file) {
  MountState& state = request.get_state();
  const std::shared_ptr<client::Session>& session = request.get_session();
  const InodeId inode = request.get_inode(node);
  Credentials credentials = request.read_credentials();
  CO_RETURN_IF_ERROR(co_await check_open_access(request, node, credentials));
  const HandleId id = state.directories.add_handle(
      {session,
       {*session, std::move(credentials), inode, /*with_attributes=*/false,
        client::DirectoryReader::kMaximumReadAheadCount}});
  file.fh = id.value;
  if (fuse_reply_open(request.take_handle(), &file) == 0) {
    ++state.nodes.get_directory(node).handle_count;
  } else {
    state.directories.take_handle(id);
  }
  co_return Status();
}

Task<Status> serve_read_directory(Request& request, KernelNodeId node, HandleId id, size_t capacity,
                                  off_t offset) {
  DirectoryHandle& handle = request.get_state().directories.get_handle(id);
  // Like an open file, it keeps its rights only as long as its session.
  if (handle.session != request.get_session()) {
    CO_RETURN_IF_ERROR(co_await request.load_groups());
    CO_RETURN_IF_ERROR(co_await check_open_access(request, node, request.read_credentials()));
  }
  handle.session = request.get_session();
  handle.reader.set_session(*handle.session);
  if (offset == 0) CO_RETURN_IF_ERROR(co_await check_directory_is_exported(request, node));
  const DirectoryCookie cookie(offset > kOffsetAfterParent ? offset : 0);
  const KernelDirectory& directory = request.get_state().nodes.get_directory(node);
  const auto entries = co_await read_open_directory(handle, request.get_inode(node),
                                                    directory.listing_capability, cookie);
  // The C library takes ENOENT for the end of a listing. That is right only for a removed
  // directory, and not for one of a deleted snapshot or of a replaced export.
  if (has_error(entries, ErrorCode::kStaleInode)) {
    CO_ASSIGN_OR_RETURN(const bool is_removed, co_await is_directory_removed(request, node));
    if (is_removed) co_return make_error(ErrorCode::kNotFound);
  }
  CO_RETURN_IF_ERROR(entries);

  // The kernel's buffer is at least a page, so these two entries fit.
  ListingReply reply(request, std::min(capacity, kMaximumListingReplySize));
  if (offset < kOffsetAfterSelf) {
    reply.add_entry(make_dot_entry(".", directory.attributes.inode, kOffsetAfterSelf));
  }
  if (offset < kOffsetAfterParent) {
    reply.add_entry(make_dot_entry("..", directory.parent_inode, kOffsetAfterParent));
  }
  for (const DirectoryEntry& entry : *entries) {
    if (!reply.add_entry(entry)) break;
    handle.last_cookie = entry.cookie;
  }
  record_buffered_listing(request.get_state(), id);
  reply.send_reply();
  co_return Status();
}

}  // namespace

// fsyncdir is absent, which the kernel treats as success: a change is durable when it is answered.
void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(handle, serve_open_directory, KernelNodeId(node), *file);
  };
  operations.readdir = [](fuse_req_t handle, fuse_ino_t node, size_t capacity, off_t offset,
                          fuse_file_info* file) {
    dispatch_request(handle, serve_read_directory, KernelNodeId(node), HandleId(file->fh), capacity,
                     offset);
  };
  operations.releasedir = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    Request request(get_mount_state(handle), handle);
    --request.get_state().nodes.get_directory(KernelNodeId(node)).handle_count;
    forget_buffered_listing(request.get_state(), HandleId(file->fh));
    request.get_state().directories.take_handle(HandleId(file->fh));
    request.get_state().kernel_cache.record_listing(KernelNodeId(node));
    fuse_reply_err(request.take_handle(), 0);
  };
}

}  // namespace reelfs::fuse
