#include "bench/mount_protocol.h"

#include <absl/cleanup/cleanup.h>

#include "bench/mount_process.h"
#include "bench/system_calls.h"
#include "runtime/semaphore.h"

namespace reelfs::bench {
namespace {

constexpr size_t kMountConcurrency = 8;
constexpr size_t kSharedThreadCount = 32;
// Each miss needs another move of the shot between two calls of the worker.
constexpr int kShotSearchLimit = 32;

class MountedFile final : public HeldFile {
 public:
  MountedFile(WorkerPool& thread, std::shared_ptr<UnlinkedFile> file)
      : thread_(thread), file_(std::move(file)) {}

  Task<Result<uint64_t>> append_data(Bytes data) override {
    return run_blocking(thread_, [file = file_, data] { return file->append_data(data); });
  }
  Task<Result<Bytes>> read_prefix(size_t length) override {
    return run_blocking(thread_, [file = file_, length] { return file->read_prefix(length); });
  }
  Task<Result<bool>> try_lock(FileLock lock) override {
    return run_blocking(thread_, [file = file_, lock] { return file->try_lock(lock); });
  }

 private:
  WorkerPool& thread_;
  std::shared_ptr<UnlinkedFile> file_;
};

class MountSession final : public ProtocolSession {
 public:
  // A worker makes one call at a time, on `thread`. The concurrent calls that create the dataset
  // also use `shared_threads`.
  MountSession(PathTable& paths, WorkerPool& thread, WorkerPool& shared_threads,
               std::unique_ptr<MountProcess> mount)
      : paths_(paths), thread_(thread), shared_threads_(shared_threads), mount_(std::move(mount)) {}

  Task<Status> walk_through_entry(const EntryName& /*entry*/) override { co_return Status(); }

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    return call_with_path<FileInfo>(entry, stat_path);
  }

  Task<Result<FileInfo>> get_attributes(InodeId inode) override {
    return call_with_path<FileInfo>({inode}, stat_path);
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    const auto create = [type, target = std::string(symlink_target)](const std::string& path) {
      return create_path(path, type, target);
    };
    const Result<InodeId> inode = co_await call_with_path<InodeId>(entry, create);
    // No workload uses an empty file again.
    if (inode && type != FileType::kRegular) paths_.add_entry(entry, *inode);
    co_return inode;
  }

  Task<Result<WrittenFile>> write_new_file(const EntryName& entry, const ContentPattern& pattern,
                                           FileContent content) override {
    const auto write = [pattern, content](const std::string& path) {
      return write_path(path, pattern, content);
    };
    CO_ASSIGN_OR_RETURN(const WrittenPath file, co_await call_with_path<WrittenPath>(entry, write));
    paths_.add_entry(entry, file.inode);
    co_return WrittenFile{file.inode, get_loop().get_time() - file.write_duration};
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    const auto reader = std::make_shared<BlockReader>();
    const auto read = [reader](const std::string& path) { return reader->read_next_block(path); };
    for (uint64_t offset = 0; !reader->is_finished();) {
      CO_ASSIGN_OR_RETURN(const std::string block,
                          co_await call_with_path<std::string>({inode}, read));
      visitor(std::exchange(offset, offset + block.size()), block);
    }
    co_return Status();
  }

  Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                           DataVisitor visitor) override {
    const auto reader = std::make_shared<RangeReader>();
    const auto open = [reader](const std::string& path) { return reader->open_uncached(path); };
    CO_RETURN_IF_ERROR(co_await call_with_path<void>({inode}, open));
    for (const FileRange& range : ranges) {
      const auto read = [reader, range] { return reader->read_range(range); };
      CO_ASSIGN_OR_RETURN(const Bytes data, co_await run_blocking(thread_, read));
      visitor(range.offset, data.get_view());
    }
    co_return co_await run_blocking(thread_, [reader] { return reader->close_file(); });
  }

  Task<Result<std::string>> read_symlink(InodeId inode) override {
    return call_with_path<std::string>({inode}, read_link_target);
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    const auto rename = [&] {
      return run_blocking(thread_, [from = get_path(source), to = get_path(destination)] {
        return rename_path(from, to);
      });
    };
    CO_RETURN_IF_ERROR(co_await follow_shot<void>(source.directory, rename));
    paths_.rename_entry(source, destination);
    co_return Status();
  }

  Task<Status> list_directory(InodeId directory, EntryVisitor visitor) override {
    const auto reader = std::make_shared<ListingReader>();
    const auto read = [reader](const std::string& path) { return reader->read_next_page(path); };
    while (!reader->is_finished()) {
      CO_ASSIGN_OR_RETURN(const ListingReader::Page page,
                          co_await call_with_path<ListingReader::Page>({directory}, read));
      for (const auto& [name, inode] : page) visitor(name, inode);
    }
    co_return Status();
  }

  Task<Result<std::unique_ptr<HeldFile>>> create_unlinked_file(const EntryName& entry) override {
    const auto file = std::make_shared<UnlinkedFile>();
    const auto create = [file](const std::string& path) { return file->create_and_unlink(path); };
    CO_RETURN_IF_ERROR(co_await call_with_path<void>(entry, create));
    co_return std::make_unique<MountedFile>(thread_, file);
  }

  Task<Status> close_session() override {
    return run_blocking(thread_, [mount = std::move(mount_)]() mutable {
      mount.reset();
      return Status();
    });
  }

 private:
  // An entry without a name stands for the inode in entry.directory.
  [[nodiscard]] std::string get_path(const EntryName& entry) const {
    return mount_->get_mount_point() + paths_.get_path(entry.directory, moved_shots_) +
           (entry.name.empty() ? "" : "/") + entry.name;
  }

  template <typename T>
  Task<Result<T>> call_with_path(EntryName entry,
                                 std::function<Result<T>(const std::string&)> function) {
    WorkerPool& pool = pending_call_count_++ == 0 ? thread_ : shared_threads_;
    const absl::Cleanup finish_call = [this] { --pending_call_count_; };
    const auto call = [&] {
      return run_blocking(pool, [function, path = get_path(entry)] { return function(path); });
    };
    co_return co_await follow_shot<T>(entry.directory, call);
  }

  // Repeats `call` with the shot's other path while it fails with ENOENT, if `inode` is in a shot.
  template <typename T>
  Task<Result<T>> follow_shot(InodeId inode, absl::FunctionRef<Task<Result<T>>()> call) {
    for (int attempt = 1;; ++attempt) {
      Result<T> result = co_await call();
      if (!has_error(result, ErrorCode::kNotFound) || attempt == kShotSearchLimit) co_return result;
      const std::optional<InodeId> shot = paths_.find_shot(inode);
      if (!shot) co_return result;
      if (moved_shots_.erase(*shot) == 0) moved_shots_.insert(*shot);
    }
  }

  PathTable& paths_;
  WorkerPool& thread_;
  WorkerPool& shared_threads_;
  size_t pending_call_count_ = 0;
  std::unique_ptr<MountProcess> mount_;
  PathTable::MovedShots moved_shots_;
};

class MountConnector final : public Connector {
 public:
  explicit MountConnector(MountContext& context) : context_(context) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session() override {
    const Semaphore::Permit permit = co_await mount_slots_.acquire();
    WorkerPool& thread = context_.process.create_worker_pool("worker", 1);
    const auto start = [command = context_.mount_command] {
      return MountProcess::start_mount(command);
    };
    CO_ASSIGN_OR_RETURN(std::unique_ptr<MountProcess> mount, co_await run_blocking(thread, start));
    {
      const std::scoped_lock lock(context_.daemon_mutex);
      context_.daemon_ids.push_back(mount->get_process_id());
    }
    co_return std::make_unique<MountSession>(context_.paths, thread, shared_threads_,
                                             std::move(mount));
  }

 private:
  MountContext& context_;
  WorkerPool& shared_threads_ = context_.process.create_worker_pool("setup", kSharedThreadCount);
  Semaphore mount_slots_{kMountConcurrency};
};

}  // namespace

ConnectorFactory make_mount_connector_factory(MountContext& context) {
  return [&context](size_t /*loop_index*/) { return std::make_unique<MountConnector>(context); };
}

}  // namespace reelfs::bench
