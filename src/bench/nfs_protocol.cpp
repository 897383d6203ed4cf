#include "bench/nfs_protocol.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <mutex>

#include "nfs_client/operations.h"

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

class NfsSession final : public ProtocolSession {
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
    CO_ASSIGN_OR_RETURN(nfs_client::OpenFile file,
                        co_await nfs_client::create_file(*session_, get_entry(entry), kFileMode));
    const TimePoint creation_time = get_loop().get_time();
    for (uint64_t offset = 0; offset < content.size; offset += ContentPattern::kBlockSize) {
      const Bytes block = pattern.get_block(content, offset);
      CO_RETURN_IF_ERROR(co_await nfs_client::write_data(*session_, file, offset, block.get_view(),
                                                         offset + block.size() == content.size));
    }
    CO_RETURN_IF_ERROR(co_await nfs_client::close_file(*session_, file));
    co_return WrittenFile{record_object(std::move(file.object)).inode, creation_time};
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(
        const nfs_client::OpenFile file,
        co_await nfs_client::open_file(*session_, handles_.get_handle(inode), kNfsShareRead));
    const uint64_t size = file.object.attributes.size;
    for (uint64_t offset = 0; offset < size;) {
      const uint32_t length = std::min<uint64_t>(kMaximumTransferSize, size - offset);
      CO_ASSIGN_OR_RETURN(const Bytes data,
                          co_await nfs_client::read_data(*session_, file, offset, length));
      if (data.empty()) break;
      visitor(offset, data.get_view());
      offset += data.size();
    }
    co_return co_await nfs_client::close_file(*session_, file);
  }

  Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                           DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(
        const nfs_client::OpenFile file,
        co_await nfs_client::open_file(*session_, handles_.get_handle(inode), kNfsShareRead));
    for (const auto& [offset, length] : ranges) {
      CO_ASSIGN_OR_RETURN(const Bytes data,
                          co_await nfs_client::read_data(*session_, file, offset, length));
      visitor(offset, data.get_view());
    }
    co_return co_await nfs_client::close_file(*session_, file);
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

 private:
  static constexpr uint16_t kFileMode = 0644;
  static constexpr uint16_t kDirectoryMode = 0755;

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

class NfsConnector final : public Connector {
 public:
  NfsConnector(RecordNetwork& network, nfs_client::Options options,
               std::shared_ptr<HandleTable> handles)
      : network_(network), options_(std::move(options)), handles_(std::move(handles)) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session() override {
    CO_ASSIGN_OR_RETURN(auto session,
                        co_await nfs_client::Session::create_session(network_, options_));
    CO_ASSIGN_OR_RETURN(nfs_client::Object root, co_await nfs_client::look_up_root(*session));
    handles_->add_handle(kRootInode, std::move(root.handle));
    co_return std::make_unique<NfsSession>(std::move(session), *handles_);
  }

 private:
  RecordNetwork& network_;
  nfs_client::Options options_;
  std::shared_ptr<HandleTable> handles_;
};

}  // namespace

ConnectorFactory make_nfs_connector_factory(RecordNetwork& network,
                                            std::vector<std::string> addresses) {
  return [&network, options = nfs_client::Options{std::move(addresses)},
          handles = std::make_shared<HandleTable>()](size_t /*loop_index*/) {
    return std::make_unique<NfsConnector>(network, options, handles);
  };
}

}  // namespace reelfs::bench
