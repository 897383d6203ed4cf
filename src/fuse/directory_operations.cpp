// The FUSE operations that list a directory. Offsets 1 and 2 follow "." and ".."; the others are
// the server's cookies.
#include "fuse/conversions.h"
#include "fuse/dispatch.h"

namespace reelfs::fuse {
namespace {

constexpr off_t kOffsetAfterSelf = 1;
constexpr off_t kOffsetAfterParent = 2;

// The reply to one readdir or readdirplus request.
class ListingReply {
 public:
  ListingReply(Request& request, KernelNodeId directory, size_t capacity, bool is_plus)
      : request_(request), directory_(directory), buffer_(capacity, '\0'), is_plus_(is_plus) {}

  // Returns false if the entry does not fit.
  bool add_entry(const DirectoryEntry& entry) {
    // Without a node id, the kernel lists the entry and ignores its attributes.
    fuse_entry_param parameters = {};
    parameters.attr.st_ino = entry.inode.value;
    parameters.attr.st_mode = convert_to_mode(entry.type);
    if (encode_entry(entry, parameters, 0) > buffer_.size() - size_) return false;
    if (is_plus_ && entry.attributes && may_pass_attributes(entry)) {
      parameters = request_.register_entry({directory_, entry.name}, *entry.attributes);
      registered_nodes_.emplace_back(parameters.ino);
    }
    size_ += encode_entry(entry, parameters, buffer_.size() - size_);
    return true;
  }

  void send_reply() {
    if (fuse_reply_buf(request_.take_handle(), buffer_.data(), size_) == 0) return;
    for (const KernelNodeId node : registered_nodes_) {
      request_.get_state().nodes.forget_lookups(node, 1);
    }
  }

 private:
  // The page can be older than this request. Old attributes would shrink an open file in the
  // kernel, and an old name would detach the dentry of a directory that is in use.
  [[nodiscard]] bool may_pass_attributes(const DirectoryEntry& entry) const {
    return entry.type != FileType::kDirectory &&
           !request_.get_session()->is_inode_open(entry.inode);
  }

  // Returns the encoded size, and writes the entry if that is at most `capacity`.
  size_t encode_entry(const DirectoryEntry& entry, const fuse_entry_param& parameters,
                      size_t capacity) {
    char* output = buffer_.data() + size_;
    const auto next_offset = static_cast<off_t>(entry.cookie.value);
    return is_plus_ ? fuse_add_direntry_plus(request_.get_handle(), output, capacity,
                                             entry.name.c_str(), &parameters, next_offset)
                    : fuse_add_direntry(request_.get_handle(), output, capacity, entry.name.c_str(),
                                        &parameters.attr, next_offset);
  }

  Request& request_;
  KernelNodeId directory_;
  std::string buffer_;
  size_t size_ = 0;
  bool is_plus_;
  std::vector<KernelNodeId> registered_nodes_;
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
  const HandleId id = state.directories.add_handle(
      {session, {*session, std::move(credentials), inode, state.options.uses_readdirplus}});
  file.fh = id.value;
  if (fuse_reply_open(request.take_handle(), &file) != 0) state.directories.take_handle(id);
  co_return Status();
}

Task<Status> serve_read_directory(Request& request, KernelNodeId node, HandleId id, size_t capacity,
                                  off_t offset, bool is_plus) {
  DirectoryHandle& handle = request.get_state().directories.get_handle(id);
  handle.session = request.get_session();
  handle.reader.set_session(*handle.session);
  const DirectoryCookie cookie(offset > kOffsetAfterParent ? offset : 0);
  CO_ASSIGN_OR_RETURN(const auto entries, convert_stale_to_not_found(
                                              co_await handle.reader.read_entries_after(cookie)));

  // The kernel's buffer is at least a page, so these two entries fit.
  ListingReply reply(request, node, capacity, is_plus);
  const KernelNode& directory = request.get_state().nodes.get_node(node);
  if (offset < kOffsetAfterSelf) {
    reply.add_entry(make_dot_entry(".", directory.inode, kOffsetAfterSelf));
  }
  if (offset < kOffsetAfterParent) {
    reply.add_entry(make_dot_entry("..", directory.parent_inode, kOffsetAfterParent));
  }
  for (const DirectoryEntry& entry : entries) {
    if (!reply.add_entry(entry)) break;
  }
  reply.send_reply();
  co_return Status();
}

template <bool kIsPlus>
void dispatch_read_directory(fuse_req_t handle, fuse_ino_t node, size_t capacity, off_t offset,
                             fuse_file_info* file) {
  dispatch_request(handle, serve_read_directory, KernelNodeId(node), HandleId(file->fh), capacity,
                   offset, kIsPlus);
}

}  // namespace

// fsyncdir is absent, which the kernel treats as success: a change is durable when it is answered.
void add_directory_operations(fuse_lowlevel_ops& operations) {
  operations.opendir = [](fuse_req_t handle, fuse_ino_t node, fuse_file_info* file) {
    dispatch_request(handle, serve_open_directory, KernelNodeId(node), *file);
  };
  operations.readdir = dispatch_read_directory<false>;
  operations.readdirplus = dispatch_read_directory<true>;
  operations.releasedir = [](fuse_req_t handle, fuse_ino_t /*node*/, fuse_file_info* file) {
    get_mount_state(handle).directories.take_handle(HandleId(file->fh));
    fuse_reply_err(handle, 0);
  };
}

}  // namespace reelfs::fuse
