#include "raft/log/log_identity.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/codec.h"
#include "base/hash.h"
#include "runtime/replace_file.h"

namespace reelfs::raft {
namespace {

constexpr uint32_t kLogFormatVersion = 1;
constexpr size_t kMaximumIdentityFileSize = 4096;
const std::string kIdentityName = "identity";
const std::string kTemporaryIdentityName = "identity.new";

// The layout of this envelope is the same in every format version.
struct IdentityFile {
  uint32_t checksum = 0;
  uint32_t format_version = 0;
  std::string identity;
};

uint32_t compute_identity_checksum(const IdentityFile& file) {
  return compute_crc32c(file.identity, file.format_version);
}

Result<LogIdentity> read_log_identity(Disk& disk) {
  const std::string path = kLogDirectory + "/" + kIdentityName;
  ASSIGN_OR_RETURN(const auto file, disk.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const Bytes content, file->read_at(0, kMaximumIdentityFileSize));
  const Result<IdentityFile> stored = decode_value<IdentityFile>(content);
  if (!stored || stored->checksum != compute_identity_checksum(*stored)) {
    return make_lost_disk_error(path + " is damaged");
  }
  if (stored->format_version != kLogFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "the Raft log has format version {}; this program reads version {}",
                      stored->format_version, kLogFormatVersion);
  }
  return decode_value<LogIdentity>(stored->identity);
}

Status write_log_identity(Disk& disk, const LogIdentity& identity) {
  IdentityFile stored{0, kLogFormatVersion, encode_value(identity)};
  stored.checksum = compute_identity_checksum(stored);
  return replace_file(disk, kLogDirectory + "/" + kIdentityName,
                      kLogDirectory + "/" + kTemporaryIdentityName, encode_value(stored));
}

}  // namespace

tl::unexpected<Error> make_lost_disk_error(std::string_view cause) {
  return make_error(ErrorCode::kCorruptData,
                    "the disk is lost: {}. Empty the data directory and start the node again; it "
                    "then copies its data from the other nodes",
                    cause);
}

Result<LogIdentity> open_log_identity(Process& process, DiskId initial_disk_id) {
  Disk& disk = process.get_data_disk();
  RETURN_IF_ERROR(disk.create_directory(kLogDirectory));
  RETURN_IF_ERROR(disk.sync_directory(""));
  ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_directory(kLogDirectory));
  std::erase(names, kTemporaryIdentityName);
  if (names.empty()) {
    const auto random = std::bit_cast<std::array<uint64_t, 2>>(process.generate_secret());
    const DiskId disk_id = initial_disk_id == DiskId() ? DiskId(random[0] | 1U) : initial_disk_id;
    RETURN_IF_ERROR(write_log_identity(disk, {disk_id, random[1]}));
  } else if (std::ranges::find(names, kIdentityName) == names.end()) {
    return make_lost_disk_error("the Raft log has no identity file");
  }
  RETURN_IF_ERROR(disk.sync_directory(kLogDirectory));
  return read_log_identity(disk);
}

}  // namespace reelfs::raft
