#include "history/posix_mount.h"

#include <fcntl.h>

#include <algorithm>

#include "checker/workloads/worker.h"
#include "history/system_calls.h"

namespace reelfs::history {
namespace {

using checker::Call;
using checker::Outcome;

template <typename Work>
auto run_as_worker(WorkerPool& pool, Work work) {
  return run_blocking(pool, [work = std::move(work)] {
    assume_worker_credentials();
    return work();
  });
}

class PosixFile final : public checker::WorkloadFile {
 public:
  PosixFile(WorkerPool& pool, std::string path, SharedDescriptor file)
      : pool_(pool), path_(std::move(path)), file_(std::move(file)) {}
  // close blocks while the mount is cut off.
  ~PosixFile() override {
    pool_.submit_work([file = std::move(file_)] { *file = FileDescriptor(); }, [] {});
  }

  Task<Outcome> perform_call(Call call) override {
    return run_as_worker(
        pool_, [path = path_, file = file_, call] { return make_file_call(path, *file, call); });
  }
  Task<Status> buffer_write(checker::WriteCall call) override {
    return run_as_worker(
        pool_, [file = file_, call] { return write_range(*file, *call.offset, call.data); });
  }
  Task<Outcome> wait_for_lock(checker::LockCall call) override {
    return run_as_worker(pool_, [file = file_, call] {
      return checker::convert_to_outcome(set_range_lock(*file, F_OFD_SETLKW, call));
    });
  }
  Task<Status> close_file() override {
    return run_as_worker(pool_, [file = file_] { return close_descriptor(*file); });
  }
  Task<Result<Bytes>> read_content() {
    return run_as_worker(pool_, [file = file_] { return read_whole_file(*file); });
  }

 private:
  WorkerPool& pool_;
  std::string path_;
  SharedDescriptor file_;
};

class PosixMount final : public checker::MountAccess {
 public:
  PosixMount(WorkerPool& pool, std::string scope_path)
      : pool_(pool), scope_path_(std::move(scope_path)) {}

  Task<bool> prepare_call(Call call) override {
    const std::vector<InodeId> inodes = list_required_inodes(call);
    const auto is_open = [this](InodeId inode) { return handles_.contains(inode); };
    if (!std::ranges::all_of(inodes, is_open)) {
      handles_.merge(
          co_await run_as_worker(pool_, [path = scope_path_] { return open_tree(path); }));
    }
    co_return !inodes.empty() && std::ranges::all_of(inodes, is_open);
  }
  Task<Outcome> perform_call(Call call) override {
    InodeHandles handles;
    for (const InodeId inode : list_required_inodes(call)) handles[inode] = handles_.at(inode);
    return run_as_worker(pool_, [handles, call] { return make_namespace_call(handles, call); });
  }

  Task<Result<std::unique_ptr<checker::WorkloadFile>>> open_file(std::string name) override {
    co_return co_await open_name(name, O_RDWR);
  }
  Task<Status> write_file(std::string name, Bytes content) override {
    CO_ASSIGN_OR_RETURN(const auto file, co_await open_name(name, O_WRONLY | O_CREAT | O_EXCL));
    CO_RETURN_IF_ERROR(co_await file->buffer_write({0, content}));
    co_return co_await file->close_file();
  }
  Task<Result<Bytes>> read_file(std::string name, Duration hold_time) override {
    CO_ASSIGN_OR_RETURN(const auto file, co_await open_name(name, O_RDONLY));
    co_await sleep_for(hold_time);
    co_return co_await file->read_content();
  }

 private:
  Task<Result<std::unique_ptr<PosixFile>>> open_name(std::string name, int flags) {
    const std::string path = scope_path_ + "/" + name;
    CO_ASSIGN_OR_RETURN(
        auto file, co_await run_as_worker(pool_, [path, flags] { return open_path(path, flags); }));
    co_return std::make_unique<PosixFile>(pool_, path, std::move(file));
  }

  WorkerPool& pool_;
  std::string scope_path_;
  InodeHandles handles_;
};

}  // namespace

std::unique_ptr<checker::MountAccess> create_mount_access(WorkerPool& pool,
                                                          std::string scope_path) {
  return std::make_unique<PosixMount>(pool, std::move(scope_path));
}

}  // namespace reelfs::history
