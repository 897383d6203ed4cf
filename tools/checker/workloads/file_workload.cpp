#include "checker/workloads/file_workload.h"

namespace reelfs::checker {

Task<> FileWorkload::read_final_state(Worker& worker) {
  constexpr uint64_t kReadLength = kMaximumTransferSize;
  for (uint64_t offset = 0;; offset += kReadLength) {
    const Outcome outcome = co_await record_call_with_open(worker, ReadCall{offset, kReadLength});
    if (outcome.data.size() < kReadLength) break;
  }
}

Task<Status> FileWorkload::create_files(Worker& worker) {
  CO_ASSIGN_OR_RETURN(
      const Attributes attributes,
      co_await worker.get_session().create_entry(
          {.credentials = Worker::get_credentials(), .entry = {get_root(), "file"}, .mode = 0644}));
  inode_ = attributes.inode;
  co_return Status();
}

Task<FileWorkload::File> FileWorkload::open_file(Worker& worker, client::OpenOptions options) {
  auto file = co_await worker.get_session().open_file(Worker::get_credentials(), inode_, options);
  if (file.has_value()) co_return std::move(*file);
  worker.get_recorder().finish_operation(worker.begin_operation(get_scope(), ReadCall()),
                                         convert_to_outcome(file));
  co_return nullptr;
}

Task<Outcome> FileWorkload::record_call(Worker& worker, client::OpenFile& file, Call call) {
  return worker.record_operation(get_scope(), call, perform_call(file, call));
}

Task<Outcome> FileWorkload::record_call_with_open(Worker& worker, Call call) {
  return worker.record_operation(get_scope(), call, perform_call_with_open(worker, call));
}

FileLock FileWorkload::convert_to_lock(const LockCall& call) {
  return {.owner = LockOwnerId(1),
          .type = call.type,
          .first_byte = call.first_byte,
          .last_byte = call.last_byte};
}

Task<Outcome> FileWorkload::perform_call(client::OpenFile& file, Call call) {
  if (const auto* read = std::get_if<ReadCall>(&call)) {
    const Result<Bytes> data = co_await file.read_at(read->offset, read->length);
    co_return data ? Outcome{.data = Bytes::copy_from(data->get_view())} : convert_to_outcome(data);
  }
  if (const auto* write = std::get_if<WriteCall>(&call)) {
    if (!write->offset) {
      const Result<uint64_t> offset = co_await file.append_data(write->data);
      co_return offset ? Outcome{.value = *offset} : convert_to_outcome(offset);
    }
    const Status status = co_await file.write_at(*write->offset, write->data);
    co_return convert_to_outcome(status ? co_await file.flush_writes() : status);
  }
  if (const auto* truncate = std::get_if<TruncateCall>(&call)) {
    co_return convert_to_outcome(co_await file.truncate_file(truncate->size));
  }
  if (const auto* hole = std::get_if<PunchHoleCall>(&call)) {
    co_return convert_to_outcome(co_await file.allocate_range({.offset = hole->offset,
                                                               .length = hole->length,
                                                               .keeps_size = true,
                                                               .zeroes_range = true}));
  }
  const auto conflict = co_await file.set_lock(convert_to_lock(std::get<LockCall>(call)));
  if (conflict && conflict->has_value())
    co_return Outcome{.error = Error{ErrorCode::kLockConflict}};
  co_return convert_to_outcome(conflict);
}

Task<Outcome> FileWorkload::perform_call_with_open(Worker& worker, Call call) {
  const uint8_t access_mask = std::holds_alternative<ReadCall>(call) ? kAccessRead : kReadAndWrite;
  const auto file = co_await worker.get_session().open_file(Worker::get_credentials(), inode_,
                                                            {.access_mask = access_mask});
  if (!file.has_value()) co_return convert_to_outcome(file);
  Outcome outcome = co_await perform_call(**file, std::move(call));
  const Status status = co_await (*file)->close_file();
  co_return status || outcome.error ? std::move(outcome) : convert_to_outcome(status);
}

}  // namespace reelfs::checker
