#include "bench/nfs_protocol.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <mutex>

#include "bench/path_table.h"

namespace reelfs::bench {
namespace {

// The handles of the inodes that any session has seen. Thread-safe.
class HandleTable {
 public:
  void add_handle(InodeId inode, nfs_client::FileHandle handle) {
    Stripe& stripe = get_stripe(inode);
    const std::lock_guard lock(stripe.mutex);
    // Another server may reuse the number of a removed inode.
    std::string_view& current = stripe.handles[inode];
    if (current != handle) current = stripe.storage.emplace_back(std::move(handle));
  }
  // The view is valid for the life of the table. It is empty for an unknown inode.
  std::string_view get_handle(InodeId inode) {
    Stripe& stripe = get_stripe(inode);
    const std::lock_guard lock(stripe.mutex);
    const auto found = stripe.handles.find(inode);
    return found == stripe.handles.end() ? std::string_view() : found->second;
  }

 private:
  static constexpr size_t kStripeCount = 251;
  struct Stripe {
    std::mutex mutex;
    std::deque<nfs_client::FileHandle> storage;
    absl::flat_hash_map<InodeId, std::string_view> handles;
  };
  Stripe& get_stripe(InodeId inode) { return stripes_[inode.value % kStripeCount]; }

  std::array<Stripe, kStripeCount> stripes_;
};

FileInfo convert_to_file_info(const nfs_client::FileAttributes& attributes) {
  return {attributes.inode, attributes.type, attributes.size};
}

class NfsSession : public ProtocolSession {
 public:
  NfsSession(std::unique_ptr<nfs_client::Session> session, HandleTable& handles)
      : session_(std::move(session)), handles_(handles) {}

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    CO_ASSIGN_OR_RETURN(nfs_client::Object object,
                        co_await nfs_client::look_up_entry(*session_, get_entry(entry)));
    co_return record_object(std::move(object));
  }

  Task<Result<FileInfo>> get_attributes(InodeId inode) override {
    co_return (co_await nfs_client::get_attributes(*session_, handles_.get_handle(inode)))
        .map(convert_to_file_info);
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    const uint16_t mode = type == FileType::kRegular ? kFileMode : kDirectoryMode;
    CO_ASSIGN_OR_RETURN(nfs_client::Object object,
                        co_await nfs_client::create_object(*session_, get_entry(entry), type, mode,
                                                           symlink_target));
    co_return record_object(std::move(object)).inode;
  }

  Task<Result<WrittenFile>> write_new_file(const EntryName& entry, const ContentPattern& pattern,
                                           FileContent content) override {
    CO_ASSIGN_OR_RETURN(nfs_client::OpenFile file, co_await create_file(entry));
    const TimePoint creation_time = get_loop().get_time();
    for (uint64_t offset = 0; offset < content.size; offset += ContentPattern::kBlockSize) {
      const Bytes block = pattern.get_block(content, offset);
      CO_RETURN_IF_ERROR(co_await nfs_client::write_data(*session_, file, offset, block.get_view(),
                                                         offset + block.size() == content.size));
    }
    CO_RETURN_IF_ERROR(co_await close_file(file));
    co_return WrittenFile{record_object(std::move(file.object)).inode, creation_time};
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(const nfs_client::OpenFile file, co_await open_for_reading(inode));
    const uint64_t size = file.object.attributes.size;
    for (uint64_t offset = 0; offset < size;) {
      const uint32_t length = std::min<uint64_t>(kMaximumTransferSize, size - offset);
      CO_ASSIGN_OR_RETURN(const Bytes data,
                          co_await nfs_client::read_data(*session_, file, offset, length));
      if (data.empty()) break;
      visitor(offset, data.get_view());
      offset += data.size();
    }
    co_return co_await close_file(file);
  }

  Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                           DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(const nfs_client::OpenFile file, co_await open_for_reading(inode));
    for (const auto& [offset, length] : ranges) {
      CO_ASSIGN_OR_RETURN(const Bytes data,
                          co_await nfs_client::read_data(*session_, file, offset, length));
      visitor(offset, data.get_view());
    }
    co_return co_await close_file(file);
  }

  Task<Result<std::string>> read_symlink(InodeId inode) override {
    return nfs_client::read_symlink(*session_, handles_.get_handle(inode));
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    return nfs_client::rename_entry(*session_, get_entry(source), get_entry(destination));
  }

  Task<Status> list_directory(InodeId directory, EntryVisitor visitor) override {
    return nfs_client::list_directory(*session_, handles_.get_handle(directory), visitor);
  }

  Task<Status> close_session() override { return session_->close_session(); }

 protected:
  static constexpr uint16_t kFileMode = 0644;
  static constexpr uint16_t kDirectoryMode = 0755;

  virtual Task<Result<nfs_client::OpenFile>> create_file(const EntryName& entry) {
    return nfs_client::create_file(*session_, get_entry(entry), kFileMode);
  }
  virtual Task<Result<nfs_client::OpenFile>> open_for_reading(InodeId inode) {
    return nfs_client::open_file(*session_, handles_.get_handle(inode), kNfsShareRead);
  }
  virtual Task<Status> close_file(const nfs_client::OpenFile& file) {
    return nfs_client::close_file(*session_, file);
  }

  nfs_client::Entry get_entry(const EntryName& entry) {
    return {handles_.get_handle(entry.directory), entry.name};
  }
  FileInfo record_object(nfs_client::Object object) {
    handles_.add_handle(object.attributes.inode, std::move(object.handle));
    return convert_to_file_info(object.attributes);
  }

  std::unique_ptr<nfs_client::Session> session_;
  HandleTable& handles_;
};

// Directories and symbolic links are created only by the setup, which needs no cache.
class CachingNfsSession final : public NfsSession {
 public:
  CachingNfsSession(std::unique_ptr<nfs_client::Session> session, HandleTable& handles,
                    PathTable& paths, nfs_client::CacheOptions options)
      : NfsSession(std::move(session), handles), paths_(paths), cache_(*session_, options) {}

  Task<Status> walk_through_entry(const EntryName& /*entry*/) override { co_return Status(); }

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    CO_RETURN_IF_ERROR(co_await walk_path(entry.directory));
    CO_ASSIGN_OR_RETURN(nfs_client::Object object, co_await cache_.look_up_entry(get_entry(entry)));
    CO_ASSIGN_OR_RETURN(object.attributes, co_await cache_.get_attributes(object.handle));
    if (!paths_.find_entry(object.attributes.inode))
      paths_.add_entry(entry, object.attributes.inode);
    co_return record_object(std::move(object));
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    if (type == FileType::kRegular) {
      CO_ASSIGN_OR_RETURN(const nfs_client::OpenFile file, co_await create_by_path(entry));
      CO_RETURN_IF_ERROR(co_await close_file(file));
      co_return file.object.attributes.inode;
    }
    CO_ASSIGN_OR_RETURN(const InodeId inode,
                        co_await NfsSession::create_entry(entry, type, symlink_target));
    paths_.add_entry(entry, inode);
    co_return inode;
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    CO_RETURN_IF_ERROR(co_await NfsSession::read_file(inode, visitor));
    cache_.record_content(handles_.get_handle(inode));
    co_return Status();
  }

  Task<Result<bool>> reopen_cached_file(InodeId inode) override {
    if (!cache_.has_content(handles_.get_handle(inode))) co_return false;
    CO_ASSIGN_OR_RETURN(const nfs_client::OpenFile file, co_await open_for_reading(inode));
    CO_RETURN_IF_ERROR(co_await close_file(file));
    co_return cache_.has_content(file.object.handle);
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    CO_RETURN_IF_ERROR(co_await walk_path(source.directory));
    CO_RETURN_IF_ERROR(co_await walk_path(destination.directory));
    CO_RETURN_IF_ERROR(co_await cache_.rename_entry(get_entry(source), get_entry(destination)));
    paths_.rename_entry(source, destination);
    co_return Status();
  }

 private:
  Task<Result<nfs_client::OpenFile>> create_by_path(const EntryName& entry) {
    CO_RETURN_IF_ERROR(co_await walk_path(entry.directory));
    co_return co_await cache_.create_file(get_entry(entry), kFileMode);
  }
  Task<Result<nfs_client::OpenFile>> create_file(const EntryName& entry) override {
    CO_ASSIGN_OR_RETURN(nfs_client::OpenFile file, co_await create_by_path(entry));
    paths_.add_entry(entry, file.object.attributes.inode);
    co_return file;
  }
  Task<Result<nfs_client::OpenFile>> open_for_reading(InodeId inode) override {
    CO_ASSIGN_OR_RETURN(const EntryName entry, paths_.find_entry(inode));
    CO_RETURN_IF_ERROR(co_await walk_path(entry.directory));
    co_return co_await cache_.open_for_reading(get_entry(entry));
  }
  Task<Status> close_file(const nfs_client::OpenFile& file) override {
    return cache_.close_file(file);
  }

  // The walk continues in a shot that has moved, where a worker would use its new path.
  Task<Status> walk_path(InodeId directory) {
    if (directory == kRootInode) co_return Status();
    CO_ASSIGN_OR_RETURN(const EntryName entry, paths_.find_entry(directory));
    CO_RETURN_IF_ERROR(co_await walk_path(entry.directory));
    const Result<nfs_client::Object> object = co_await cache_.look_up_entry(get_entry(entry));
    if (!has_error(object, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(object);
    co_return Status();
  }

  PathTable& paths_;
  nfs_client::KernelCache cache_;
};

// What the sessions of all event loops share.
struct NfsContext {
  RecordNetwork& network;
  nfs_client::Options options;
  std::optional<nfs_client::CacheOptions> cache_options;
  HandleTable handles;
  PathTable paths;
};

class NfsConnector final : public Connector {
 public:
  explicit NfsConnector(std::shared_ptr<NfsContext> context) : context_(std::move(context)) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session(size_t /*mount_index*/) override {
    CO_ASSIGN_OR_RETURN(auto session, co_await nfs_client::Session::create_session(
                                          context_->network, context_->options));
    CO_ASSIGN_OR_RETURN(nfs_client::Object root, co_await nfs_client::look_up_root(*session));
    context_->handles.add_handle(kRootInode, std::move(root.handle));
    if (!context_->cache_options)
      co_return std::make_unique<NfsSession>(std::move(session), context_->handles);
    co_return std::make_unique<CachingNfsSession>(std::move(session), context_->handles,
                                                  context_->paths, *context_->cache_options);
  }

 private:
  std::shared_ptr<NfsContext> context_;
};

}  // namespace

ConnectorFactory make_nfs_connector_factory(RecordNetwork& network,
                                            std::vector<std::string> addresses,
                                            std::optional<nfs_client::CacheOptions> cache_options) {
  return [context = std::make_shared<NfsContext>(network, nfs_client::Options{std::move(addresses)},
                                                 cache_options)](size_t /*loop_index*/) {
    return std::make_unique<NfsConnector>(context);
  };
}

}  // namespace reelfs::bench
