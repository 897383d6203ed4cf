// The FUSE operations that list a directory. Offsets 1 and 2 follow "." and ".."; the others are
// the server's cookies.
#include "fuse/conversions.h"
#include "fuse/dispatch.h"

namespace reelfs::fuse {
namespace {

constexpr off_t kOffsetAfterSelf = 1;
constexpr off_t kOffsetAfterParent = 2;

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

// No entries are fetched yet: programs open a directory, change it, and then list that descriptor.
Task<Status> serve_open_directory(Request& request, KernelNodeId node, fuse_file_info file) {
  MountState& state = request.get_state();
  const std::shared_ptr<client::Session>& session = request.get_session();
  const InodeId inode = request.get_inode(node);
  Credentials credentials = request.read_credentials();
  if (credentials.user != kRootUser) {
    CO_RETURN_IF_ERROR(co_await session->check_access(credentials, inode, kAccessRead));
  }
  const HandleId id =
      state.directories.add_handle({session, {*session, std::move(credentials), inode}});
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
  handle.session = request.get_session();
  handle.reader.set_session(*handle.session);
  const DirectoryCookie cookie(offset > kOffsetAfterParent ? offset : 0);
  const auto entries = co_await handle.reader.read_entries_after(cookie);
  // The C library takes ENOENT for the end of a listing. That is right only for a removed
  // directory, and not for one of a deleted snapshot or of a replaced export.
  if (has_error(entries, ErrorCode::kStaleInode)) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await handle.session->get_attributes(request.get_inode(node)));
    if (attributes.link_count == 0) co_return make_error(ErrorCode::kNotFound);
  }
  CO_RETURN_IF_ERROR(entries);

  // The kernel's buffer is at least a page, so these two entries fit.
  ListingReply reply(request, capacity);
  const KernelDirectory& directory = request.get_state().nodes.get_directory(node);
  if (offset < kOffsetAfterSelf) {
    reply.add_entry(make_dot_entry(".", directory.attributes.inode, kOffsetAfterSelf));
  }
  if (offset < kOffsetAfterParent) {
    reply.add_entry(make_dot_entry("..", directory.parent_inode, kOffsetAfterParent));
  }
  for (const DirectoryEntry& entry : *entries) {
    if (!reply.add_entry(entry)) break;
  }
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
    request.get_state().directories.take_handle(HandleId(file->fh));
    fuse_reply_err(request.take_handle(), 0);
  };
}

}  // namespace reelfs::fuse
