// Operations on file content. Without a token, the file's current mode decides and its owner is
// always allowed, as NFS requires. Send reads and writes of more than a few KiB to a data lane.
#pragma once

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs {

struct OpenResponse {
  Attributes attributes;
  OpenToken token;
  // The whole content, if read access was requested and the file is empty or inline.
  std::optional<Bytes> content;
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
  RequestProofs proofs;

  [[nodiscard]] static size_t estimate_response_size() { return kMaximumInlineResponseSize; }
};

struct ReadResponse {
  // Shorter than requested only at the end of the file.
  Bytes data;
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
  RequestProofs proofs;

  [[nodiscard]] size_t estimate_response_size() const {
    return std::min(length, kMaximumTransferSize);
  }
};

struct WriteResponse {
  Attributes attributes;
  uint64_t offset = 0;
};

// Atomic, and durable when answered. Writes in different slots may run in any order.
struct WriteRequest {
  static constexpr MethodId kMethod{322};
  using Response = WriteResponse;

  RequestId id;
  Credentials credentials;
  InodeId inode;
  std::optional<OpenToken> token;
  // Absent to append at the end of the file.
  std::optional<uint64_t> offset;
  // At most kMaximumTransferSize bytes.
  Bytes data;
  RequestProofs proofs;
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
  RequestProofs proofs;
};

// SEEK_DATA and SEEK_HOLE. Returns the offset, or kBeyondEndOfFile.
struct SeekRequest {
  static constexpr MethodId kMethod{324};
  using Response = uint64_t;

  InodeId inode;
  uint64_t offset = 0;
  bool seeks_hole = false;
  RequestProofs proofs;
};

}  // namespace reelfs
