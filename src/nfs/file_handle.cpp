#include "nfs/file_handle.h"

#include "nfs/wire/xdr.h"
#include "protocol/nfs_types.h"

namespace reelfs::nfs {
namespace {

constexpr int kHandleTypeBits = 8;
// With or without the snapshot fields, it differs from the size of an open token's message, which
// is signed with the same key.
constexpr size_t kSignedHandleSize = 20;
constexpr size_t kHandleSize = kSignedHandleSize + sizeof(uint64_t);

}  // namespace

// The links of an inode in an older snapshot are not recorded, so it keeps its export root.
void FileHandle::assign_version(HandleVersion new_version) {
  version = new_version;
  if (version == HandleVersion::kPerInode && !is_pseudo_directory() &&
      (!is_snapshot_inode(inode) || is_snapshot_directory(inode))) {
    export_root = kAnyExportRoot;
  }
}

std::string encode_file_handle(const HashKey& key, const FileHandle& handle) {
  std::string bytes;
  bytes.reserve(kHandleSize);
  XdrEncoder encoder(bytes);
  encoder.write_values((static_cast<uint32_t>(handle.version) << kHandleTypeBits) |
                           static_cast<uint32_t>(handle.type),
                       handle.export_root, handle.inode);
  if (handle.snapshot_epoch != SnapshotEpoch()) {
    encoder.write_values(handle.snapshot_origin, handle.snapshot_epoch);
  } else if (handle.snapshot_origin != InodeId()) {
    encoder.write_values(handle.snapshot_origin);
  }
  encoder.write_values(compute_keyed_hash(key, bytes));
  return bytes;
}

Result<FileHandle> decode_file_handle(const HashKey& key, std::string_view bytes) {
  XdrDecoder decoder(bytes);
  uint32_t header = 0;
  FileHandle handle;
  uint64_t signature = 0;
  decoder.transfer_values(header, handle.export_root, handle.inode);
  if (bytes.size() > kHandleSize) decoder.transfer_values(handle.snapshot_origin);
  if (bytes.size() > kHandleSize + sizeof(InodeId)) decoder.transfer_values(handle.snapshot_epoch);
  decoder.transfer_values(signature);
  const uint32_t version = header >> kHandleTypeBits;
  if (!decoder.is_valid() || !decoder.get_remaining_input().empty() || version == 0 ||
      version > static_cast<uint32_t>(HandleVersion::kPerInode)) {
    return make_error(NfsStatus::kBadHandle);
  }
  if (signature != compute_keyed_hash(key, bytes.substr(0, bytes.size() - sizeof(signature)))) {
    return make_error(NfsStatus::kStale);
  }
  handle.type = static_cast<FileType>(static_cast<uint8_t>(header));
  handle.version = static_cast<HandleVersion>(version);
  return handle;
}

}  // namespace reelfs::nfs
