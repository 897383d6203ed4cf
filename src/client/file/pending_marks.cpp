#include "client/file/pending_marks.h"

#include <absl/cleanup/cleanup.h>

#include "client/session/session.h"
#include "runtime/test_hooks.h"

namespace reelfs::client {

void PendingMarks::add_mark(Client& client, const Attributes& file, LostRange range,
                            const FileAuthority& authority) {
  if (range.is_empty()) return;
  PendingMark& pending = marks_[file.inode];
  pending.mark.range.add_range(range);
  pending.mark.change_counter = std::max(pending.mark.change_counter, file.change_counter);
  pending.authority = authority;
  registrations_.try_emplace(file.inode, client)
      .first->second.add_range(pending.mark.range, file, authority);
}

void PendingMarks::raise_change_counter(const Attributes& file) {
  const auto entry = marks_.find(file.inode);
  if (entry == marks_.end()) return;
  PendingMark& pending = entry->second;
  pending.mark.change_counter = std::max(pending.mark.change_counter, file.change_counter);
  if (const auto registration = registrations_.find(file.inode);
      registration != registrations_.end())
    registration->second.add_range(pending.mark.range, file, pending.authority);
}

Task<Status> PendingMarks::store_mark(Session& session, InodeId inode) {
  while (has_mark(inode)) {
    if (sending_inodes_.contains(inode)) {
      co_await reply_waiters_.wait();
      continue;
    }
    sending_inodes_.insert(inode);
    const absl::Cleanup end_sending = [this, inode] {
      sending_inodes_.erase(inode);
      reply_waiters_.notify_all();
    };
    const PendingMark pending = marks_.at(inode);
    CO_RETURN_IF_ERROR(co_await send_mark(session, inode, pending));
    if (has_mark(inode) && marks_.at(inode).mark == pending.mark) discard_mark(inode);
  }
  co_return Status();
}

std::vector<InodeId> PendingMarks::list_inodes() const {
  std::vector<InodeId> inodes;
  inodes.reserve(marks_.size());
  for (const auto& [inode, pending] : marks_) inodes.push_back(inode);
  return inodes;
}

Task<Status> PendingMarks::send_mark(Session& session, InodeId inode, PendingMark pending) {
  // Both come with feature version 5.
  if (!co_await session.get_client().confirm_acl_support()) co_return Status();
  SetAttributesRequest request{.credentials = pending.authority.credentials,
                               .inode = inode,
                               .token = pending.authority.token,
                               .loss_mark = pending.mark};
  const Result<Attributes> reply = co_await session.call(std::move(request));
  if (!reply && !has_error(reply, ErrorCode::kStaleInode)) co_return make_error(reply.error());
  record_coverage("client.loss_mark_stored");
  co_return Status();
}

}  // namespace reelfs::client
