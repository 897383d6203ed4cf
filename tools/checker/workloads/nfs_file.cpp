#include "checker/workloads/nfs_file.h"

#include "checker/workloads/nfs_calls.h"
#include "runtime/test_hooks.h"

namespace reelfs::checker {
namespace {

class NfsFile final : public WorkloadFile {
 public:
  NfsFile(nfs_client::Session& session, nfs_client::OpenFile file)
      : session_(session), file_(std::move(file)) {}

  Task<Outcome> perform_call(Call call) override {
    record_coverage("checker.nfs_file_call");
    if (const auto* read = std::get_if<ReadCall>(&call)) {
      co_return convert_data_to_outcome(
          co_await nfs_client::read_data(session_, file_, read->offset, read->length));
    }
    if (const auto* write = std::get_if<WriteCall>(&call)) {
      co_return convert_to_outcome(
          co_await nfs_client::write_data(session_, file_, *write->offset, write->data.get_view()));
    }
    if (const auto* truncate = std::get_if<TruncateCall>(&call)) {
      co_return convert_to_outcome(
          co_await nfs_client::truncate_file(session_, file_, truncate->size));
    }
    if (std::holds_alternative<GetSizeCall>(call)) {
      const auto attributes = co_await nfs_client::get_attributes(session_, file_.object.handle);
      co_return attributes ? Outcome{.value = attributes->size} : convert_to_outcome(attributes);
    }
    co_return convert_to_outcome(
        co_await nfs_client::set_lock(session_, file_, convert_to_lock(std::get<LockCall>(call))));
  }

  // The server makes an unstable write durable too, so no COMMIT follows.
  Task<Status> buffer_write(WriteCall call) override {
    co_return co_await nfs_client::write_data(session_, file_, *call.offset, call.data.get_view(),
                                              false);
  }
  Task<Outcome> wait_for_lock(LockCall call) override {
    while (true) {
      const Status status =
          co_await nfs_client::set_lock(session_, file_, convert_to_lock(call), true);
      if (!has_error(status, ErrorCode::kLockConflict)) co_return convert_to_outcome(status);
    }
  }
  Task<Status> close_file() override { return nfs_client::close_file(session_, file_); }

 private:
  nfs_client::Session& session_;
  nfs_client::OpenFile file_;
};

}  // namespace

Task<Result<std::unique_ptr<WorkloadFile>>> open_nfs_file(Worker& worker, EntryName entry,
                                                          uint8_t access_mask) {
  nfs_client::Session& session = *worker.get_nfs_session();
  // The opens of one owner would share a state id, which the first CLOSE ends.
  const std::string open_owner = std::to_string(worker.get_random().generate_bits());
  CO_ASSIGN_OR_RETURN(nfs_client::OpenFile file,
                      co_await nfs_client::open_entry(
                          session, get_nfs_entry(worker, entry),
                          access_mask == kAccessRead ? kNfsShareRead : kNfsShareBoth, open_owner));
  co_return std::make_unique<NfsFile>(session, std::move(file));
}

}  // namespace reelfs::checker
