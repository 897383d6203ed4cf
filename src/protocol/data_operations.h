// Operations on file content. Without a token, the file's current mode decides and its owner is
// always allowed, as NFS requires. Send reads and writes of more than a few KiB to a data lane.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/namespace_operations.h"
#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

// A gateway finds the export of a file with at most this many links by one read of them.
inline constexpr uint32_t kMaximumUnhintedLinkCount = 16;

struct OpenResponse {
  Attributes attributes;
  OpenToken token;
  // The whole content, if read access was requested and the file is empty or inline.
  std::optional<Bytes> content;
  // At attributes.change_counter. False before feature version 5, and for earlier releases.
  bool lacks_extended_attributes = false;
};

// Checks permissions and logs nothing. The session keeps the inode from being reclaimed by
// reporting it in KeepAliveRequest, from before it sends this request. An inode without links gives
// kStaleInode unless is_already_held.
struct OpenRequest {
  static constexpr MethodId kMethod{320};
  using Response = OpenResponse;

  SessionId session;
  Credentials credentials;
  InodeId inode;
  uint8_t access_mask = 0;
  bool is_already_held = false;
  RequestCapabilities capabilities;
  // These two are for a client below an export, and need feature version 5. The gateway checks
  // this probable link of the file before it searches all others.
  std::optional<EntryName> found_entry;
  // With a token of the session that has the same rights, the file need not be in the export.
  std::optional<OpenToken> earlier_token;

  [[nodiscard]] static size_t estimate_response_size() { return kMaximumInlineResponseSize; }
};

// A range of a file that one disk stores.
struct LocatedRange {
  uint64_t offset = 0;
  uint32_t length = 0;
  // For ReadRequest::ticket.
  std::string ticket;
  // The index in DataLocations::holder_addresses of the node to read from. Absent if any node is as
  // good, as for data that many sessions read.
  std::optional<uint32_t> holder_index;
};

struct DataLocations {
  uint64_t file_size = 0;
  // Disjoint, and ordered by offset. Nothing is implied about the bytes between them.
  std::vector<LocatedRange> ranges;
  std::vector<std::string> holder_addresses;
};

// Requires a token with read access.
struct LocateDataRequest {
  static constexpr MethodId kMethod{325};
  using Response = DataLocations;
  static constexpr uint32_t kWindowSize = 64U << 20;

  InodeId inode;
  std::optional<OpenToken> token;
  // Selects the aligned kWindowSize bytes that contain it.
  uint64_t offset = 0;
  RequestCapabilities capabilities;

  [[nodiscard]] static size_t estimate_response_size() { return kMaximumInlineResponseSize; }
};

struct ReadResponse {
  // Shorter than requested only at the end of the file.
  Bytes data;
  // Both are 0 if the data was read by ReadRequest::ticket.
  uint64_t file_size = 0;
  uint64_t change_counter = 0;
};

struct ReadRequest {
  static constexpr MethodId kMethod{321};
  using Response = ReadResponse;

  Credentials credentials;
  InodeId inode;
  std::optional<OpenToken> token;
  uint64_t offset = 0;
  // At most kMaximumTransferSize.
  uint32_t length = 0;
  RequestCapabilities capabilities;
  // If set, the node returns the content that the range had when it was located, without a request
  // to the shard. If that content cannot be read, it returns the current one.
  std::string ticket;

  [[nodiscard]] size_t estimate_response_size() const {
    return std::min(length, kMaximumTransferSize);
  }
};

struct FileRange {
  [[nodiscard]] uint64_t get_end() const { return offset + length; }
  friend bool operator==(const FileRange&, const FileRange&) = default;

  uint64_t offset = 0;
  uint32_t length = 0;
};

struct UploadResponse {
  // For WriteRequest::upload_receipts.
  std::string receipt;
  // The current ClusterFeatures::upload_size.
  uint32_t upload_size = 0;
};

// Stores data durably without changing the file. Data that no WriteRequest commits within some
// seconds may be collected. Requires a token with write access.
struct UploadRequest {
  static constexpr MethodId kMethod{326};
  using Response = UploadResponse;
  static constexpr uint32_t kWindowSize = 8U << 20;
  static constexpr size_t kMaximumRangeCount = 2048;

  InodeId inode;
  std::optional<OpenToken> token;
  // Ascending, disjoint, and within one aligned range of kWindowSize bytes.
  std::vector<FileRange> ranges;
  // The concatenated content of `ranges`.
  Bytes data;
  RequestCapabilities capabilities;
};

struct WriteResponse {
  Attributes attributes;
  uint64_t offset = 0;
  // See WriteRequest::times.
  bool has_set_times = false;
};

// Explicit times, which only a file's owner may set.
struct WriteTimes {
  std::optional<FileTime> access_time;
  FileTime modification_time;
};

// Atomic, and durable when answered. Writes in different slots may run in any order.
struct WriteRequest {
  static constexpr MethodId kMethod{322};
  using Response = WriteResponse;
  // The limits of one commit of uploads. It also has at most UploadRequest::kMaximumRangeCount
  // ranges.
  static constexpr size_t kMaximumReceiptCount = 128;
  static constexpr size_t kMaximumUploadWindowCount = 16;

  RequestId id;
  Credentials credentials;
  InodeId inode;
  std::optional<OpenToken> token;
  // Absent to append at the end of the file.
  std::optional<uint64_t> offset;
  // At most kMaximumTransferSize bytes.
  Bytes data;
  RequestCapabilities capabilities;
  // Instead of `offset` and `data`: uploads of this session and inode, which are applied in order.
  // kOutOfRange means that one has expired or lies within data that the shard stores itself, so
  // the data must be sent in `data`.
  std::vector<std::string> upload_receipts;
  // Set in the same commit, after the data. The write does not depend on whether they are allowed.
  // Requires feature version 5.
  std::optional<WriteTimes> times;
};

// fallocate. Fails with kNoSpace if the range does not fit in the available space. No space is
// reserved, because every write goes to a new chunk.
struct AllocateRequest {
  static constexpr MethodId kMethod{323};
  using Response = Attributes;

  RequestId id;
  Credentials credentials;
  InodeId inode;
  std::optional<OpenToken> token;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool keeps_size = false;
  // Makes the range a hole.
  bool zeroes_range = false;
  RequestCapabilities capabilities;
};

// SEEK_DATA and SEEK_HOLE. Returns the offset, or kBeyondEndOfFile.
struct SeekRequest {
  static constexpr MethodId kMethod{324};
  using Response = uint64_t;

  InodeId inode;
  uint64_t offset = 0;
  bool seeks_hole = false;
  RequestCapabilities capabilities;
};

}  // namespace reelfs
