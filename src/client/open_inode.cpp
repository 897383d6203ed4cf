#include "client/open_inode.h"

#include <algorithm>

#include "client/session.h"

namespace reelfs::client {
namespace {

// The longest time for which a write waits to be coalesced with later ones.
constexpr Duration kWriteBackDelay = 500ms;

}  // namespace

OpenInode::OpenInode(Session& session, InodeId inode)
    : session_(session),
      inode_(inode),
      write_buffer_(session.get_client().get_write_budget(), [this](WriteRequest request) {
        return send_buffered_write(std::move(request));
      }) {
  session_.open_inodes_.emplace(inode_, this);
}

OpenInode::~OpenInode() { session_.open_inodes_.erase(inode_); }

void OpenInode::buffer_write(const std::shared_ptr<const FileAuthority>& authority, uint64_t offset,
                             Bytes data) {
  write_buffer_.add_write(authority, offset, std::move(data));
  if (!std::exchange(has_write_back_task_, true)) {
    session_.scope_.spawn_task(write_back_periodically(shared_from_this()));
  }
}

Task<Result<uint64_t>> OpenInode::send_write(WriteRequest request) {
  request.inode = inode_;
  CO_ASSIGN_OR_RETURN(const WriteResponse response, co_await session_.call(std::move(request)));
  observe_attributes(response.attributes);
  co_return response.offset;
}

void OpenInode::observe_attributes(const Attributes& attributes) {
  if (attributes.change_counter > attributes_.change_counter) invalidate_content();
  if (attributes.change_counter >= attributes_.change_counter) attributes_ = attributes;
}

Attributes OpenInode::get_merged_attributes() const {
  Attributes merged = attributes_;
  const uint64_t buffered_end = write_buffer_.get_end_offset();
  merged.size = std::max(merged.size, buffered_end);
  return merged;
}

Task<Status> OpenInode::send_buffered_write(WriteRequest request) {
  CO_RETURN_IF_ERROR(co_await send_write(std::move(request)));
  co_return Status();
}

// Also keeps the inode held until its last write has a reply.
Task<> OpenInode::write_back_periodically(std::shared_ptr<OpenInode> self) {
  WriteBuffer& buffer = self->write_buffer_;
  while (!buffer.is_empty()) {
    if (!co_await buffer.wait_until_empty(kWriteBackDelay)) buffer.seal_last_segment();
  }
  self->has_write_back_task_ = false;
}

}  // namespace reelfs::client
