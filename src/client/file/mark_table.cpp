#include "client/file/mark_table.h"

#include "client/session/session.h"
#include "runtime/concurrency_limit.h"

namespace reelfs::client {
namespace {

// A session that is not closed expires.
constexpr Duration kMarkSessionCloseTimeout = 1s;

// Nobody could receive an error.
Task<> store_mark_record(Session& session, MarkRecord record) {
  session.get_client().get_capabilities().record_capabilities(
      Attributes{.inode = record.inode, .capability = record.capability});
  static_cast<void>(
      co_await session.call(SetAttributesRequest{.credentials = {record.user, record.group},
                                                 .inode = record.inode,
                                                 .token = record.token,
                                                 .loss_mark = record.mark}));
}

}  // namespace

std::optional<uint32_t> MarkTable::add_entry(const MarkRecord& record) {
  const uint32_t index = first_free_index_;
  if (index == kCapacity) return std::nullopt;
  Entry& entry = entries_.at(index);
  first_free_index_ = index == used_index_end_ ? index + 1 : entry.next_free_index;
  entry = {.capability = record.capability.value,
           .user = record.user.value,
           .group = record.group.value,
           .token_session = record.token.session.value,
           .token_signature = record.token.signature,
           .token_access_mask = record.token.access_mask,
           .begin = record.mark.range.begin,
           .end = record.mark.range.end,
           .change_counter = record.mark.change_counter};
  if (index == used_index_end_) used_index_end_ = index + 1;
  ++entry_count_;
  std::atomic_ref(entry.inode) = record.inode.value;
  return index;
}

void MarkTable::extend_entry(uint32_t index, LossMark mark) {
  Entry& entry = entries_.at(index);
  entry.begin = std::min(entry.begin, mark.range.begin);
  entry.end = std::max(entry.end, mark.range.end);
  entry.change_counter = std::max(entry.change_counter, mark.change_counter);
}

void MarkTable::remove_entry(uint32_t index) {
  Entry& entry = entries_.at(index);
  std::atomic_ref(entry.inode) = 0;
  --entry_count_;
  entry.next_free_index = std::exchange(first_free_index_, index);
}

std::vector<MarkRecord> MarkTable::list_records() const {
  std::vector<MarkRecord> records;
  for (const Entry& entry : std::span(entries_).first(used_index_end_)) {
    if (entry.inode == 0) continue;
    records.push_back(
        {InodeId(entry.inode), Capability(entry.capability), UserId(entry.user),
         GroupId(entry.group),
         OpenToken{SessionId(entry.token_session), entry.token_access_mask, entry.token_signature},
         LossMark{{entry.begin, entry.end}, entry.change_counter}});
  }
  return records;
}

void MarkRegistration::add_range(LostRange range, const Attributes& file,
                                 const FileAuthority& writer) {
  FenceTable* const table = client_.get_fence_table();
  if (table == nullptr || range.is_empty()) return;
  const LossMark mark{range, file.change_counter};
  if (index_) return table->get_marks().extend_entry(*index_, mark);
  index_ = table->get_marks().add_entry(
      {file.inode, client_.get_capabilities().find_inode(file.inode), writer.credentials.user,
       writer.credentials.group, writer.token, mark});
  has_omitted_range_ |= !index_;
}

void MarkRegistration::remove_entry() {
  has_omitted_range_ = false;
  const std::optional<uint32_t> index = std::exchange(index_, std::nullopt);
  if (!index) return;
  if (FenceTable* const table = client_.get_fence_table()) table->get_marks().remove_entry(*index);
}

Task<Status> store_mark_records(Client& client, std::vector<MarkRecord> records) {
  // Both come with feature version 5.
  if (records.empty() || !co_await client.confirm_acl_support()) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto session, co_await Session::create_session(client));
  std::vector<Task<>> calls;
  calls.reserve(records.size());
  for (const MarkRecord& record : records) calls.push_back(store_mark_record(*session, record));
  co_await wait_for_all_with_limit(std::move(calls), kMaximumSlotCount);
  co_return co_await session->close_session(kMarkSessionCloseTimeout);
}

}  // namespace reelfs::client
