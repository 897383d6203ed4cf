#include "history/system_calls.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <cstdio>

#include "base/check.h"
#include "checker/workloads/worker.h"

namespace reelfs::history {
namespace {

using namespace checker;

Status check_return_value(int64_t value) {
  return value < 0 ? make_system_error("make", "the system call") : Status();
}

Outcome convert_return_value(int64_t value) {
  return convert_to_outcome(check_return_value(value));
}

// With AT_STATX_DONT_SYNC, the kernel reports what the call that returned `descriptor` found.
Outcome observe_descriptor(int descriptor, int flags) {
  struct statx status{};
  if (descriptor < 0 ||
      statx(descriptor, "", AT_EMPTY_PATH | flags, STATX_BASIC_STATS, &status) < 0) {
    return convert_return_value(-1);
  }
  return {.inode =
              ObservedInode{InodeId(status.stx_ino),
                            S_ISDIR(status.stx_mode) ? FileType::kDirectory : FileType::kRegular,
                            static_cast<uint16_t>(status.stx_mode & ALLPERMS), status.stx_nlink,
                            kUnobservedParent}};
}

std::string get_descriptor_path(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

// Opening "." would need search permission, which a listing does not.
Outcome list_entries(int directory) {
  const int descriptor = open(get_descriptor_path(directory).c_str(), O_RDONLY | O_DIRECTORY);
  DIR* stream = descriptor < 0 ? nullptr : fdopendir(descriptor);
  Outcome outcome{.is_read_ahead = true};
  while (stream != nullptr) {
    errno = 0;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses `stream`.
    const dirent* entry = readdir(stream);
    if (entry == nullptr) break;
    outcome.add_listed_entry({entry->d_name, InodeId(entry->d_ino), kUnobservedLink});
  }
  // The kernel reports ENOENT for a directory that it knows to be removed.
  if (errno == ENOENT) errno = ESTALE;
  if (errno != 0) outcome = convert_return_value(-1);
  if (stream != nullptr) closedir(stream);
  return outcome;
}

struct RequiredInodes {
  using List = std::vector<InodeId>;

  List operator()(const auto& /*call*/) const { return {}; }
  List operator()(const LookupCall& call) const { return {call.entry.directory}; }
  // mkdir does not return the inode, and O_CREAT without O_EXCL does not say whether it created.
  List operator()(const CreateCall& call) const {
    return call.is_exclusive && call.type == FileType::kRegular ? List{call.entry.directory}
                                                                : List();
  }
  List operator()(const LinkCall& call) const { return {call.entry.directory, call.inode}; }
  List operator()(const RemoveCall& call) const {
    return call.kind == RemoveKind::kAny ? List() : List{call.entry.directory};
  }
  List operator()(const RenameCall& call) const {
    return {call.source.directory, call.destination.directory};
  }
  List operator()(const ChangeModeCall& call) const { return {call.inode}; }
  List operator()(const GetAttributesCall& call) const { return {call.inode}; }
  List operator()(const ListCall& call) const { return {call.directory}; }
};

struct NamespaceSystemCall {
  Outcome operator()(const auto& call) const {
    REELFS_CHECK(false, "{} is not a namespace call", call.kName);
  }
  Outcome operator()(const LookupCall& call) const { return open_entry(call.entry, O_PATH, 0); }
  Outcome operator()(const CreateCall& call) const {
    return open_entry(call.entry, O_WRONLY | O_CREAT | O_EXCL, call.mode);
  }
  Outcome operator()(const LinkCall& call) const {
    return convert_return_value(linkat(AT_FDCWD, get_handle_path(call.inode).c_str(),
                                       get_handle(call.entry.directory), call.entry.name.c_str(),
                                       AT_SYMLINK_FOLLOW));
  }
  Outcome operator()(const RemoveCall& call) const {
    return convert_return_value(unlinkat(get_handle(call.entry.directory), call.entry.name.c_str(),
                                         call.kind == RemoveKind::kDirectory ? AT_REMOVEDIR : 0));
  }
  Outcome operator()(const RenameCall& call) const {
    const unsigned flags = (call.mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0) |
                           (call.mode == RenameMode::kExchange ? RENAME_EXCHANGE : 0);
    return convert_return_value(
        renameat2(get_handle(call.source.directory), call.source.name.c_str(),
                  get_handle(call.destination.directory), call.destination.name.c_str(), flags));
  }
  Outcome operator()(const ChangeModeCall& call) const {
    return convert_return_value(chmod(get_handle_path(call.inode).c_str(), call.mode));
  }
  Outcome operator()(const GetAttributesCall& call) const {
    return observe_descriptor(get_handle(call.inode), AT_STATX_SYNC_AS_STAT);
  }
  Outcome operator()(const ListCall& call) const {
    return list_entries(get_handle(call.directory));
  }

  [[nodiscard]] Outcome open_entry(const EntryName& entry, int flags, mode_t mode) const {
    const FileDescriptor file(openat(get_handle(entry.directory), entry.name.c_str(), flags, mode));
    return observe_descriptor(file.get_value(), AT_STATX_DONT_SYNC);
  }
  [[nodiscard]] int get_handle(InodeId inode) const { return handles.at(inode)->get_value(); }
  [[nodiscard]] std::string get_handle_path(InodeId inode) const {
    return get_descriptor_path(get_handle(inode));
  }

  const InodeHandles& handles;
};

// Reads from offset 0 until the content includes `record`, or else to the end of the file.
Result<Bytes> read_until_record(const FileDescriptor& file,
                                std::optional<std::string_view> record) {
  constexpr size_t kReadLength = size_t{128} << 10;
  std::string content;
  while (!record || content.find(*record) == std::string::npos) {
    ASSIGN_OR_RETURN(const Bytes piece, read_range(file, content.size(), kReadLength));
    if (piece.empty()) break;
    content += piece.get_view();
  }
  return Bytes(std::move(content));
}

// The kernel computes the position after an append from its cached size, so the record is searched.
Result<uint64_t> append_record(const std::string& path, const Bytes& data) {
  ASSIGN_OR_RETURN(const SharedDescriptor file, open_path(path, O_WRONLY | O_APPEND));
  RETURN_IF_ERROR(write_range(*file, 0, data));
  ASSIGN_OR_RETURN(const SharedDescriptor reader, open_path(path, O_RDONLY));
  // A reader that is slower than the appends of other clients never reaches the end of the file.
  ASSIGN_OR_RETURN(const Bytes content, read_until_record(*reader, data.get_view()));
  return content.get_view().rfind(data.get_view());
}

}  // namespace

void assume_worker_credentials() {
  const Credentials credentials = Worker::get_credentials();
  setfsgid(credentials.group.value);
  setfsuid(credentials.user.value);
}

std::vector<InodeId> list_required_inodes(const Call& call) {
  return std::visit(RequiredInodes(), call);
}

InodeHandles open_tree(const std::string& path) {
  InodeHandles handles;
  std::vector<int> directories;
  const auto open_handle = [&](int directory, const std::string& name) {
    auto handle = std::make_shared<FileDescriptor>(openat(directory, name.c_str(), O_PATH));
    const auto inode = observe_descriptor(handle->get_value(), AT_STATX_DONT_SYNC).inode;
    if (inode && handles.emplace(inode->inode, handle).second &&
        inode->type == FileType::kDirectory) {
      directories.push_back(handle->get_value());
    }
  };
  open_handle(AT_FDCWD, path);
  while (!directories.empty()) {
    const int directory = directories.back();
    directories.pop_back();
    for (const ListedEntry& entry : list_entries(directory).entries)
      open_handle(directory, entry.name);
  }
  return handles;
}

Outcome make_namespace_call(const InodeHandles& handles, const Call& call) {
  return std::visit(NamespaceSystemCall{handles}, call);
}

Result<SharedDescriptor> open_path(const std::string& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_system_error("open", path);
  return std::make_shared<FileDescriptor>(std::move(file));
}

Status close_descriptor(FileDescriptor& file) {
  // Every close of a duplicate flushes, and unlike the destructor this one reports errors.
  Status status = check_return_value(close(dup(file.get_value())));
  file = FileDescriptor();
  return status;
}

Result<Bytes> read_range(const FileDescriptor& file, uint64_t offset, size_t length) {
  std::string data(length, '\0');
  const ssize_t read_length =
      pread(file.get_value(), data.data(), length, static_cast<off_t>(offset));
  RETURN_IF_ERROR(check_return_value(read_length));
  return Bytes::copy_from(std::string_view(data).substr(0, read_length));
}

Result<Bytes> read_whole_file(const FileDescriptor& file) {
  return read_until_record(file, std::nullopt);
}

Status write_range(const FileDescriptor& file, uint64_t offset, const Bytes& data) {
  const ssize_t length =
      pwrite(file.get_value(), data.get_view().data(), data.size(), static_cast<off_t>(offset));
  RETURN_IF_ERROR(check_return_value(length));
  if (static_cast<size_t>(length) == data.size()) return {};
  return write_range(file, offset + length, data.get_slice(length));
}

Status set_range_lock(const FileDescriptor& file, int command, const LockCall& call) {
  struct flock lock{};
  lock.l_type = F_UNLCK;
  if (call.type != LockType::kUnlock)
    lock.l_type = call.type == LockType::kShared ? F_RDLCK : F_WRLCK;
  lock.l_start = static_cast<off_t>(call.first_byte);
  lock.l_len = static_cast<off_t>(call.last_byte - call.first_byte + 1);
  return check_return_value(fcntl(file.get_value(), command, &lock));
}

Outcome make_file_call(const std::string& path, const FileDescriptor& file, const Call& call) {
  if (const auto* read = std::get_if<ReadCall>(&call)) {
    const Result<Bytes> data = read_range(file, read->offset, read->length);
    return data ? Outcome{.data = *data} : convert_to_outcome(data);
  }
  const auto* write = std::get_if<WriteCall>(&call);
  if (write == nullptr)
    return convert_to_outcome(set_range_lock(file, F_OFD_SETLK, std::get<LockCall>(call)));
  if (!write->offset) {
    const Result<uint64_t> offset = append_record(path, write->data);
    return offset ? Outcome{.value = *offset} : convert_to_outcome(offset);
  }
  const Status status = write_range(file, *write->offset, write->data);
  return status ? convert_return_value(fsync(file.get_value())) : convert_to_outcome(status);
}

}  // namespace reelfs::history
