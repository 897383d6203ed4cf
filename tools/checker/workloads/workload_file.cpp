#include "checker/workloads/workload_file.h"

#include "checker/workloads/worker.h"

namespace reelfs::checker {
namespace {

class LibraryFile final : public WorkloadFile {
 public:
  explicit LibraryFile(std::unique_ptr<client::OpenFile> file) : file_(std::move(file)) {}

  Task<Outcome> perform_call(Call call) override {
    if (const auto* read = std::get_if<ReadCall>(&call)) {
      co_return convert_data_to_outcome(co_await file_->read_at(read->offset, read->length));
    }
    if (const auto* write = std::get_if<WriteCall>(&call)) {
      if (!write->offset) {
        const Result<uint64_t> offset = co_await file_->append_data(write->data);
        co_return offset ? Outcome{.value = *offset} : convert_to_outcome(offset);
      }
      const Status status = co_await file_->write_at(*write->offset, write->data);
      // flush_writes would also return the failure of an earlier file's write.
      co_return convert_to_outcome(status ? co_await file_->flush_for_descriptor_close() : status);
    }
    if (const auto* truncate = std::get_if<TruncateCall>(&call)) {
      co_return convert_to_outcome(co_await file_->truncate_file(truncate->size));
    }
    if (const auto* hole = std::get_if<PunchHoleCall>(&call)) {
      co_return convert_to_outcome(co_await file_->allocate_range({.offset = hole->offset,
                                                                   .length = hole->length,
                                                                   .keeps_size = true,
                                                                   .zeroes_range = true}));
    }
    const auto conflict = co_await file_->set_lock(convert_to_lock(std::get<LockCall>(call)));
    if (conflict && conflict->has_value())
      co_return Outcome{.error = Error{ErrorCode::kLockConflict}};
    co_return convert_to_outcome(conflict);
  }

  Task<Status> buffer_write(WriteCall call) override {
    return file_->write_at(*call.offset, call.data);
  }
  Task<Outcome> wait_for_lock(LockCall call) override {
    co_return convert_to_outcome(co_await file_->wait_for_lock(convert_to_lock(call)));
  }
  Task<Status> close_file() override { return file_->close_file(); }

 private:
  std::unique_ptr<client::OpenFile> file_;
};

}  // namespace

FileLock convert_to_lock(const LockCall& call) {
  return {.owner = LockOwnerId(1),
          .type = call.type,
          .first_byte = call.first_byte,
          .last_byte = call.last_byte};
}

Outcome convert_data_to_outcome(const Result<Bytes>& data) {
  return data ? Outcome{.data = Bytes::copy_from(data->get_view())} : convert_to_outcome(data);
}

std::unique_ptr<WorkloadFile> wrap_library_file(std::unique_ptr<client::OpenFile> file) {
  return std::make_unique<LibraryFile>(std::move(file));
}

}  // namespace reelfs::checker
