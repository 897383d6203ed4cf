#include "bench/native_protocol.h"

#include "client/session/session.h"

namespace reelfs::bench {
namespace {

constexpr Duration kSessionCreationTimeout = 30s;

Result<FileInfo> convert_attributes(const Result<Attributes>& attributes) {
  return attributes.map(
      [](const Attributes& value) { return FileInfo{value.inode, value.type, value.size}; });
}

class NativeHeldFile final : public HeldFile {
 public:
  explicit NativeHeldFile(std::unique_ptr<client::OpenFile> file) : file_(std::move(file)) {}

  Task<Result<uint64_t>> append_data(Bytes data) override {
    return file_->append_data(std::move(data));
  }
  Task<Result<Bytes>> read_prefix(size_t length) override { return file_->read_at(0, length); }
  Task<Result<bool>> try_lock(FileLock lock) override {
    CO_ASSIGN_OR_RETURN(const std::optional<FileLock> conflict, co_await file_->set_lock(lock));
    co_return !conflict;
  }

 private:
  std::unique_ptr<client::OpenFile> file_;
};

// Acts as root, which needs no preparation of the root directory.
class NativeSession final : public ProtocolSession {
 public:
  explicit NativeSession(std::unique_ptr<client::Session> session) : session_(std::move(session)) {}

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    co_return convert_attributes(
        co_await session_->lookup_entry({}, entry, client::LookupDetail::kDirectoryIdentity));
  }

  Task<Status> walk_through_entry(const EntryName& entry) override {
    CO_RETURN_IF_ERROR(
        co_await session_->lookup_entry({}, entry, client::LookupDetail::kDirectoryIdentity));
    co_return Status();
  }

  Task<Result<FileInfo>> get_attributes(InodeId inode) override {
    co_return convert_attributes(co_await session_->get_attributes(inode));
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    const uint16_t mode = type == FileType::kRegular ? 0644 : 0755;
    CO_ASSIGN_OR_RETURN(
        const Attributes attributes,
        co_await session_->create_entry({.entry = entry,
                                         .type = type,
                                         .mode = mode,
                                         .symlink_target = std::string(symlink_target)}));
    co_return attributes.inode;
  }

  Task<Result<WrittenFile>> write_new_file(const EntryName& entry, const ContentPattern& pattern,
                                           FileContent content) override {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->create_file({}, entry));
    const TimePoint creation_time = get_loop().get_time();
    for (uint64_t offset = 0; offset < content.size; offset += ContentPattern::kBlockSize) {
      CO_RETURN_IF_ERROR(co_await file->write_at(offset, pattern.get_block(content, offset)));
    }
    CO_RETURN_IF_ERROR(co_await file->close_file());
    co_return WrittenFile{file->get_inode(), creation_time};
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->open_file({}, inode));
    const uint64_t size = file->get_opened_attributes().size;
    for (uint64_t offset = 0; offset < size; offset += kMaximumTransferSize) {
      const size_t length = std::min<uint64_t>(kMaximumTransferSize, size - offset);
      CO_ASSIGN_OR_RETURN(const Bytes data, co_await file->read_at(offset, length));
      visitor(offset, data.get_view());
    }
    co_return co_await file->close_file();
  }

  Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                           DataVisitor visitor) override {
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->open_file({}, inode));
    for (const auto& [offset, length] : ranges) {
      CO_ASSIGN_OR_RETURN(const Bytes data, co_await file->read_at(offset, length));
      visitor(offset, data.get_view());
    }
    co_return co_await file->close_file();
  }

  Task<Result<std::string>> read_symlink(InodeId inode) override {
    return session_->read_symlink(inode);
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    return session_->rename_entry({}, source, destination);
  }

  Task<Status> remove_file(const EntryName& entry) override {
    return session_->remove_entry({}, entry);
  }

  // Uses the server's pages directly, because DirectoryReader would hide a duplicate entry.
  Task<Status> list_directory(InodeId directory, EntryVisitor visitor) override {
    ReadDirectoryRequest request{.directory = directory};
    while (true) {
      CO_ASSIGN_OR_RETURN(const ReadDirectoryResponse page, co_await session_->call(request));
      for (const DirectoryEntry& entry : page.entries) visitor(entry.name, entry.inode);
      if (page.is_last_page || page.entries.empty()) co_return Status();
      request.cookie = page.entries.back().cookie;
    }
  }

  Task<Result<std::unique_ptr<HeldFile>>> create_unlinked_file(const EntryName& entry) override {
    client::CreateFileOptions options;
    options.open.is_direct = true;
    CO_ASSIGN_OR_RETURN(auto file, co_await session_->create_file({}, entry, options));
    CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, entry));
    co_return std::make_unique<NativeHeldFile>(std::move(file));
  }

  Task<Status> close_session() override { return session_->close_session(); }

 private:
  std::unique_ptr<client::Session> session_;
};

class NativeConnector final : public Connector {
 public:
  NativeConnector(Network& network, client::ClientOptions options, size_t sessions_per_client)
      : network_(network),
        options_(std::move(options)),
        sessions_per_client_(sessions_per_client) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session(size_t /*mount_index*/) override {
    if (session_count_++ % sessions_per_client_ == 0) {
      clients_.push_back(std::make_unique<client::Client>(network_, options_));
    }
    CO_ASSIGN_OR_RETURN(auto session, co_await client::Session::create_session(
                                          *clients_.back(), kSessionCreationTimeout));
    co_return std::make_unique<NativeSession>(std::move(session));
  }

 private:
  Network& network_;
  client::ClientOptions options_;
  size_t sessions_per_client_;
  size_t session_count_ = 0;
  std::vector<std::unique_ptr<client::Client>> clients_;
};

}  // namespace

ConnectorFactory make_native_connector_factory(Network& network, client::ClientOptions options,
                                               size_t sessions_per_client) {
  return [&network, options = std::move(options), sessions_per_client](size_t /*loop_index*/) {
    return std::make_unique<NativeConnector>(network, options, sessions_per_client);
  };
}

}  // namespace reelfs::bench
