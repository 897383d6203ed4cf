#include "bench/mount_protocol.h"

#include <absl/cleanup/cleanup.h>

#include "bench/ordinary_users.h"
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

struct SessionThreads {
  // A worker makes one call at a time, on this thread.
  UserWorkerPool worker;
  // For the concurrent calls that create the dataset.
  UserWorkerPool setup;
  // Keeps the identity of the process.
  WorkerPool& privileged;
};

class MountSession final : public ProtocolSession {
 public:
  // `mount` is null for an existing mount.
  MountSession(MountContext& context, SessionThreads threads, std::string mount_point,
               std::shared_ptr<MountProcess> mount)
      : context_(context),
        threads_(std::move(threads)),
        mount_point_(std::move(mount_point)),
        mount_(std::move(mount)) {}

  Task<Status> walk_through_entry(const EntryName& /*entry*/) override { co_return Status(); }

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    return call_with_path<FileInfo>(entry, stat_path);
  }

  Task<Result<FileInfo>> get_attributes(InodeId inode) override {
    return call_with_path<FileInfo>({inode}, stat_path);
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    if (context_.uses_ordinary_users && entry.directory == kRootInode)
      co_return co_await create_top_directory(entry);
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
    const auto write = [pattern, content, mode = context_.create_mode](const std::string& path) {
      return write_path(path, pattern, content, mode);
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
      CO_ASSIGN_OR_RETURN(const Bytes data, co_await run_blocking(threads_.worker, read));
      visitor(range.offset, data.get_view());
    }
    co_return co_await run_blocking(threads_.worker, [reader] { return reader->close_file(); });
  }

  Task<Result<std::string>> read_symlink(InodeId inode) override {
    return call_with_path<std::string>({inode}, read_link_target);
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    const auto rename = [&] {
      return run_blocking(threads_.worker,
                          [from = get_path(source), to = get_path(destination)]() -> Status {
                            RETURN_IF_ERROR(from);
                            RETURN_IF_ERROR(to);
                            return rename_path(*from, *to);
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
    co_return std::make_unique<MountedFile>(threads_.worker, file);
  }

  Task<Status> remove_file(const EntryName& entry) override {
    // The file system may reuse the inode number as soon as the file is gone.
    paths_.remove_entry(entry);
    return call_with_path<void>(entry, unlink_path);
  }

  Task<Status> run_on_mount(const MountFunction& function) override {
    return run_blocking(threads_.worker, std::bind_front(function, mount_point_));
  }

  Task<Status> close_session() override {
    return run_blocking(threads_.privileged, [mount = std::move(mount_)]() mutable {
      mount.reset();
      return Status();
    });
  }

 private:
  // Only root can write to the root of a new file system, and an export squashes root.
  Task<Result<InodeId>> create_top_directory(const EntryName& entry) {
    CO_ASSIGN_OR_RETURN(const std::string path, get_path(entry));
    const auto create = std::bind_front(create_group_directory, path);
    Status status = co_await run_blocking(threads_.setup, create);
    if (has_error(status, ErrorCode::kAccessDenied))
      status = co_await run_blocking(threads_.privileged, create);
    CO_RETURN_IF_ERROR(status);
    CO_ASSIGN_OR_RETURN(const FileInfo info, co_await look_up_entry(entry));
    paths_.add_entry(entry, info.inode);
    co_return info.inode;
  }

  // An entry without a name stands for the inode in entry.directory.
  [[nodiscard]] Result<std::string> get_path(const EntryName& entry) const {
    ASSIGN_OR_RETURN(const std::string directory, paths_.get_path(entry.directory, moved_shots_));
    return mount_point_ + directory + (entry.name.empty() ? "" : "/") + entry.name;
  }

  template <typename T>
  Task<Result<T>> call_with_path(EntryName entry,
                                 std::function<Result<T>(const std::string&)> function) {
    WorkerPool& pool = pending_call_count_++ == 0 ? threads_.worker : threads_.setup;
    const absl::Cleanup finish_call = [this] { --pending_call_count_; };
    const auto call = [&] {
      return run_blocking(pool, [function, path = get_path(entry)]() -> Result<T> {
        RETURN_IF_ERROR(path);
        return function(*path);
      });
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

  MountContext& context_;
  PathTable& paths_ = context_.paths;
  SessionThreads threads_;
  size_t pending_call_count_ = 0;
  std::string mount_point_;
  std::shared_ptr<MountProcess> mount_;
  PathTable::MovedShots moved_shots_;
};

Result<std::shared_ptr<MountProcess>> find_or_start_mount(MountContext& context,
                                                          size_t mount_index) {
  std::unique_lock context_lock(context.daemon_mutex);
  SharedMount& shared = context.mounts[mount_index];
  context_lock.unlock();
  const std::scoped_lock mount_lock(shared.mutex);
  std::shared_ptr<MountProcess> mount = shared.process.lock();
  if (mount) return mount;
  ASSIGN_OR_RETURN(mount, MountProcess::start_mount(context.mount_command));
  shared.process = mount;
  context_lock.lock();
  context.daemon_ids.push_back(mount->get_process_id());
  return mount;
}

class MountConnector final : public Connector {
 public:
  explicit MountConnector(MountContext& context) : context_(context) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session(size_t mount_index) override {
    const Semaphore::Permit permit = co_await mount_slots_.acquire();
    const std::vector<std::string>& existing = context_.existing_mounts;
    std::shared_ptr<MountProcess> mount;
    if (existing.empty()) {
      const auto start = std::bind_front(find_or_start_mount, std::ref(context_), mount_index);
      CO_ASSIGN_OR_RETURN(mount, co_await run_blocking(mount_threads_, start));
    }
    const SessionThreads threads{
        {context_.process.create_worker_pool("worker", 1), choose_user(1 + mount_index)},
        {shared_threads_, choose_user(0)},
        mount_threads_};
    co_return std::make_unique<MountSession>(
        context_, threads,
        mount ? mount->get_mount_point() : existing[mount_index % existing.size()], mount);
  }

 private:
  [[nodiscard]] std::optional<uid_t> choose_user(size_t index) const {
    if (!context_.uses_ordinary_users) return std::nullopt;
    return kOwnerUserId + index;
  }

  MountContext& context_;
  WorkerPool& mount_threads_ = context_.process.create_worker_pool("mount", kMountConcurrency);
  WorkerPool& shared_threads_ = context_.process.create_worker_pool("setup", kSharedThreadCount);
  Semaphore mount_slots_{kMountConcurrency};
};

}  // namespace

ConnectorFactory make_mount_connector_factory(MountContext& context) {
  return [&context](size_t /*loop_index*/) { return std::make_unique<MountConnector>(context); };
}

}  // namespace reelfs::bench
