// An in-memory file system with injectable defects, for testing that the workloads detect them.
#pragma once

#include <map>

#include "bench/protocol.h"
#include "runtime/wait_list.h"

namespace reelfs::bench {

enum class Defect : uint8_t {
  kNone,
  kLostCreate,
  kLostRename,
  kCorruptWrite,
  kAcceptedLoop,
  kPhantomEntry,
  kRepeatedAppend,
  kLostLock,
  kLostHandle,
  kLostRemoval,
};

struct MemoryFileSystem {
  struct File {
    FileType type = FileType::kDirectory;
    InodeId parent = kRootInode;
    std::vector<Bytes> blocks;
    uint64_t size = 0;
    std::map<std::string, InodeId> entries;
  };

  // Returns true for one in 50 calls that name the planted defect.
  bool should_fail(Defect candidate) {
    return candidate == defect && ++opportunity_count % 50 == 0;
  }

  std::map<InodeId, File> files = {{kRootInode, {}}};
  Defect defect = Defect::kNone;
  uint64_t opportunity_count = 0;
  Duration latency = 1ms;
  // Calls that start in this interval finish at its end.
  TimePoint outage_start;
  TimePoint outage_end;
};

class MemoryHeldFile final : public HeldFile {
 public:
  explicit MemoryHeldFile(MemoryFileSystem& state) : state_(state) {}

  Task<Result<uint64_t>> append_data(Bytes data) override {
    if (state_.should_fail(Defect::kLostHandle)) co_return make_error(ErrorCode::kStaleInode);
    const uint64_t offset = content_.size();
    content_.append(data.get_view());
    if (state_.should_fail(Defect::kRepeatedAppend)) content_.append(data.get_view());
    co_return offset;
  }
  Task<Result<Bytes>> read_prefix(size_t length) override {
    co_return Bytes(content_.substr(0, length));
  }
  Task<Result<bool>> try_lock(FileLock lock) override {
    if (state_.should_fail(Defect::kLostLock)) owners_.clear();
    co_return owners_.try_emplace(lock.first_byte, lock.owner).first->second == lock.owner;
  }

 private:
  MemoryFileSystem& state_;
  std::string content_;
  // By first byte.
  std::map<uint64_t, LockOwnerId> owners_;
};

class MemorySession final : public ProtocolSession {
 public:
  explicit MemorySession(MemoryFileSystem& state) : state_(state) {}

  Task<Result<FileInfo>> look_up_entry(const EntryName& entry) override {
    co_await wait_for_reply();
    const auto& entries = state_.files[entry.directory].entries;
    if (entries.contains(entry.name)) co_return describe_inode(entries.at(entry.name));
    if (state_.should_fail(Defect::kPhantomEntry)) co_return describe_inode(kRootInode);
    co_return make_error(ErrorCode::kNotFound);
  }

  Task<Result<FileInfo>> get_attributes(InodeId inode) override {
    co_await wait_for_reply();
    co_return describe_inode(inode);
  }

  Task<Result<InodeId>> create_entry(const EntryName& entry, FileType type,
                                     std::string_view symlink_target) override {
    co_await wait_for_reply();
    const InodeId inode = state_.files.rbegin()->first.get_next();
    state_.files[inode] = {type, entry.directory, {}, symlink_target.size()};
    if (type == FileType::kSymlink) state_.files[inode].blocks = {Bytes::copy_from(symlink_target)};
    if (state_.should_fail(Defect::kLostCreate)) co_return inode;
    if (!state_.files[entry.directory].entries.emplace(entry.name, inode).second) {
      co_return make_error(ErrorCode::kAlreadyExists);
    }
    co_return inode;
  }

  Task<Result<WrittenFile>> write_new_file(const EntryName& entry, const ContentPattern& pattern,
                                           FileContent content) override {
    CO_ASSIGN_OR_RETURN(const InodeId inode, co_await create_entry(entry, FileType::kRegular, {}));
    const TimePoint creation_time = get_loop().get_time();
    if (state_.should_fail(Defect::kCorruptWrite)) ++content.seed;
    state_.files[inode].size = content.size;
    for (uint64_t offset = 0; offset < content.size; offset += ContentPattern::kBlockSize) {
      state_.files[inode].blocks.push_back(pattern.get_block(content, offset));
    }
    co_return WrittenFile{inode, creation_time};
  }

  Task<Status> read_file(InodeId inode, DataVisitor visitor) override {
    co_await wait_for_reply();
    uint64_t offset = 0;
    for (const Bytes& block : state_.files[inode].blocks) {
      visitor(offset, block.get_view());
      offset += block.size();
    }
    co_return Status();
  }

  Task<Status> read_ranges(InodeId inode, std::span<const FileRange> ranges,
                           DataVisitor visitor) override {
    co_await wait_for_reply();
    for (const auto& [offset, length] : ranges) {
      const Bytes& block = state_.files[inode].blocks.at(offset / ContentPattern::kBlockSize);
      visitor(offset, block.get_view().substr(offset % ContentPattern::kBlockSize, length));
    }
    co_return Status();
  }

  Task<Result<std::string>> read_symlink(InodeId inode) override {
    co_await wait_for_reply();
    co_return std::string(state_.files[inode].blocks.at(0).get_view());
  }

  Task<Status> rename_entry(const EntryName& source, const EntryName& destination) override {
    co_await wait_for_reply();
    auto& source_entries = state_.files[source.directory].entries;
    if (!source_entries.contains(source.name)) co_return make_error(ErrorCode::kNotFound);
    const InodeId inode = source_entries.at(source.name);
    if (state_.defect != Defect::kAcceptedLoop && is_ancestor(inode, destination.directory)) {
      co_return make_error(ErrorCode::kInvalidArgument);
    }
    if (state_.should_fail(Defect::kLostRename)) co_return Status();
    source_entries.erase(source.name);
    state_.files[destination.directory].entries[destination.name] = inode;
    state_.files[inode].parent = destination.directory;
    co_return Status();
  }

  Task<Status> remove_file(const EntryName& entry) override {
    co_await wait_for_reply();
    if (state_.should_fail(Defect::kLostRemoval) ||
        state_.files[entry.directory].entries.erase(entry.name) == 1)
      co_return Status();
    co_return make_error(ErrorCode::kNotFound);
  }

  Task<Status> list_directory(InodeId directory, EntryVisitor visitor) override {
    co_await wait_for_reply();
    for (const auto& [name, inode] : state_.files[directory].entries) visitor(name, inode);
    co_return Status();
  }

  Task<Result<std::unique_ptr<HeldFile>>> create_unlinked_file(
      const EntryName& /*entry*/) override {
    co_return std::make_unique<MemoryHeldFile>(state_);
  }

  Task<Status> close_session() override { co_return Status(); }

 private:
  Waiter wait_for_reply() {
    const TimePoint now = get_loop().get_time();
    const bool is_in_outage = now >= state_.outage_start && now < state_.outage_end;
    return sleep_for(is_in_outage ? state_.outage_end - now : state_.latency);
  }
  FileInfo describe_inode(InodeId inode) {
    return {inode, state_.files[inode].type, state_.files[inode].size};
  }
  bool is_ancestor(InodeId ancestor, InodeId inode) {
    while (inode != kRootInode && inode != ancestor) inode = state_.files[inode].parent;
    return inode == ancestor;
  }

  MemoryFileSystem& state_;
};

class MemoryConnector final : public Connector {
 public:
  explicit MemoryConnector(MemoryFileSystem& state) : state_(state) {}

  Task<Result<std::unique_ptr<ProtocolSession>>> open_session(size_t /*mount_index*/) override {
    co_return std::make_unique<MemorySession>(state_);
  }

 private:
  MemoryFileSystem& state_;
};

}  // namespace reelfs::bench
