#include "checker/workloads/file_workload.h"

#include "checker/workloads/nfs_file.h"

namespace reelfs::checker {

Task<> FileWorkload::read_final_state(Worker& worker) {
  constexpr uint64_t kReadLength = kMaximumTransferSize;
  for (uint64_t offset = 0;; offset += kReadLength) {
    const Outcome outcome = co_await record_call_with_open(worker, ReadCall{offset, kReadLength});
    if (outcome.data.size() < kReadLength) break;
  }
}

Task<Status> FileWorkload::create_files(Worker& worker) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await worker.get_session().create_entry(
                                                       {.credentials = Worker::get_credentials(),
                                                        .entry = {get_root(), kFileName},
                                                        .mode = 0644}));
  inode_ = attributes.inode;
  co_return Status();
}

Task<FileWorkload::File> FileWorkload::open_file(Worker& worker, client::OpenOptions options) {
  auto file = co_await try_open_file(worker, options);
  if (file.has_value()) co_return std::move(*file);
  worker.get_recorder().finish_operation(worker.begin_operation(get_scope(), ReadCall()),
                                         convert_to_outcome(file));
  co_return nullptr;
}

Task<Outcome> FileWorkload::record_call(Worker& worker, WorkloadFile& file, Call call) {
  return worker.record_operation(get_scope(), call, file.perform_call(call));
}

Task<Outcome> FileWorkload::record_call_with_open(Worker& worker, Call call) {
  return worker.record_operation(get_scope(), call, perform_call_with_open(worker, call));
}

Task<Result<FileWorkload::File>> FileWorkload::try_open_file(Worker& worker,
                                                             client::OpenOptions options) {
  if (MountAccess* mount = worker.get_mount()) co_return co_await mount->open_file(kFileName);
  if (worker.get_nfs_session() != nullptr) {
    co_return co_await open_nfs_file(worker, {get_root(), kFileName}, options.access_mask);
  }
  CO_ASSIGN_OR_RETURN(auto file, co_await worker.get_session().open_file(Worker::get_credentials(),
                                                                         inode_, options));
  co_return wrap_library_file(std::move(file));
}

Task<Outcome> FileWorkload::perform_call_with_open(Worker& worker, Call call) {
  const uint8_t access_mask = std::holds_alternative<ReadCall>(call) ? kAccessRead : kReadAndWrite;
  const auto file = co_await try_open_file(worker, {.access_mask = access_mask});
  if (!file.has_value()) co_return convert_to_outcome(file);
  Outcome outcome = co_await (*file)->perform_call(std::move(call));
  const Status status = co_await (*file)->close_file();
  co_return status || outcome.error ? std::move(outcome) : convert_to_outcome(status);
}

}  // namespace reelfs::checker
