#include "gateway/data/uploads.h"

#include <set>

#include "gateway/access/client_access.h"
#include "gateway/data/signed_extents.h"

namespace reelfs::gateway {
namespace {

using chunk::ChunkReference;
using metadata::file::Extent;
using metadata::file::ExtentList;

static_assert(UploadRequest::kWindowSize == chunk::kMaximumStripeSize);

// The boundaries between chunks add extents to those of the ranges.
constexpr size_t kMaximumCommittedExtentCount = 2 * UploadRequest::kMaximumRangeCount;

// `chunks` hold the concatenated content of `ranges`.
ExtentList map_ranges_to_chunks(const std::vector<FileRange>& ranges,
                                const std::vector<ChunkReference>& chunks) {
  ExtentList extents;
  auto chunk = chunks.begin();
  uint32_t chunk_offset = 0;
  for (FileRange range : ranges) {
    while (range.length > 0) {
      if (chunk_offset == chunk->size) {
        ++chunk;
        chunk_offset = 0;
      }
      const uint32_t length = std::min(range.length, chunk->size - chunk_offset);
      extents.push_back({range.offset, length, chunk_offset, *chunk});
      range = {range.offset + length, range.length - length};
      chunk_offset += length;
    }
  }
  return extents;
}

}  // namespace

// A gateway forwards a piece when it has all of it, so pieces are only as large as stripes need.
uint32_t select_upload_size(const ClusterMap& map) {
  const bool has_stripes = std::ranges::any_of(map.chunk_groups, [](const ChunkGroupInfo& group) {
    return group.storage_class == StorageClass::kBulkEncoded;
  });
  return has_stripes ? chunk::kMaximumStripeSize : chunk::kMaximumChunkSize;
}

Status check_upload(const UploadRequest& request) {
  constexpr uint64_t kWindowSize = UploadRequest::kWindowSize;
  if (request.ranges.empty()) return make_error(ErrorCode::kInvalidArgument, "ranges is empty");
  RETURN_IF_ERROR(check_count("ranges", request.ranges.size(), UploadRequest::kMaximumRangeCount));
  uint64_t previous_end = request.ranges.front().offset / kWindowSize * kWindowSize;
  const uint64_t window_end = previous_end + kWindowSize;
  uint64_t byte_count = 0;
  for (const FileRange& range : request.ranges) {
    if (range.offset > kMaximumFileSize - range.length) return make_error(ErrorCode::kFileTooLarge);
    if (range.length == 0 || range.offset < previous_end || range.get_end() > window_end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the range with offset={} length={} is empty, or not between {} and {}",
                        range.offset, range.length, previous_end, window_end);
    }
    previous_end = range.get_end();
    byte_count += range.length;
  }
  if (byte_count == request.data.size()) return {};
  return make_error(ErrorCode::kInvalidArgument, "the ranges have {} bytes, but the data has {}",
                    byte_count, request.data.size());
}

Task<Result<ExtentList>> store_upload(PendingWrites& writes, const UploadRequest& request) {
  // Scattered ranges are stored as copies, because compaction soon rewrites them.
  const std::optional<uint64_t> file_offset =
      request.ranges.size() == 1 ? std::optional(request.ranges.front().offset) : std::nullopt;
  CO_ASSIGN_OR_RETURN(const std::vector<ChunkReference> chunks,
                      co_await writes.write_data(make_pending_write_key(request), request.inode,
                                                 file_offset, request.data));
  co_return map_ranges_to_chunks(request.ranges, chunks);
}

std::string issue_upload_receipt(const ClusterMap& map, SessionId session, InodeId inode,
                                 const ExtentList& extents) {
  return sign_extents(map, {SignatureScope::Purpose::kUploadReceipt, session, inode}, extents);
}

Result<std::vector<Extent>> verify_upload_receipts(const ClusterMap& map,
                                                   const WriteRequest& request) {
  if (request.offset || !request.data.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "upload_receipts excludes offset and data");
  }
  RETURN_IF_ERROR(check_count("upload receipts", request.upload_receipts.size(),
                              WriteRequest::kMaximumReceiptCount));
  const SignatureScope scope{SignatureScope::Purpose::kUploadReceipt, request.id.session,
                             request.inode};
  std::vector<Extent> extents;
  std::set<uint64_t> window_indexes;
  for (const std::string& receipt : request.upload_receipts) {
    ASSIGN_OR_RETURN(const ExtentList uploaded, verify_extents(map, scope, receipt));
    extents.insert(extents.end(), uploaded.begin(), uploaded.end());
    window_indexes.insert(uploaded.front().offset / UploadRequest::kWindowSize);
    RETURN_IF_ERROR(check_count("uploaded extents", extents.size(), kMaximumCommittedExtentCount));
  }
  RETURN_IF_ERROR(check_count("upload windows", window_indexes.size(),
                              WriteRequest::kMaximumUploadWindowCount));
  return extents;
}

}  // namespace reelfs::gateway
