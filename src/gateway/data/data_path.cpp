#include "gateway/data/data_path.h"

#include "gateway/access/open_token.h"
#include "metadata/attributes/attribute_rules.h"
#include "metadata/content/range_reader.h"
#include "runtime/test_hooks.h"

namespace reelfs::gateway {
namespace {

using metadata::file::CommitWriteRequest;
using metadata::file::FileLayout;
using metadata::file::ReadLayoutRequest;

// After this many refetches or rewrites, the client gets a transient error and resends.
constexpr int kMaximumDataAttemptCount = 4;

static_assert(kMaximumTransferSize <= chunk::kMaximumChunkSize);

Status check_transfer_size(size_t size) {
  if (size <= kMaximumTransferSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "a transfer of {} bytes exceeds the limit of {}",
                    size, kMaximumTransferSize);
}

// Returns the session of `token`, which must exist and grant `access` to `inode`.
Result<SessionId> check_required_token(const ClusterMap& map, InodeId inode,
                                       const std::optional<OpenToken>& token, uint8_t access) {
  if (!token) return make_error(ErrorCode::kBadHandle, "the request needs an open token");
  RETURN_IF_ERROR(verify_open_token(map, inode, token));
  RETURN_IF_ERROR(metadata::file::check_data_access({}, token, {}, access));
  return token->session;
}

}  // namespace

DataPath::DataPath(ShardRouter& router, chunk::ChunkClient& chunk_client,
                   const metadata::file::Options& options)
    : router_(router),
      chunk_client_(chunk_client),
      inline_limit_(options.inline_limit),
      tail_limit_(options.tail_limit),
      epochs_(router, options.epoch_cache_timeout),
      layouts_([&router](ReadLayoutRequest request) {
        return router.call_leader(get_home_shard(request.inode), request);
      }) {}

Task<Result<OpenResponse>> DataPath::open_file(OpenRequest request, InodeId* link_directory) {
  const bool is_readable = (request.access_mask & (kAccessRead | kAccessExecute)) != 0;
  const ReadLayoutRequest layout_request{.inode = request.inode,
                                         .length = is_readable ? kMaximumTransferSize : 0,
                                         .is_inline_only = true};
  CO_ASSIGN_OR_RETURN(FileLayout layout, co_await layouts_.read_value(layout_request));
  const Attributes& attributes = layout.attributes;
  if (link_directory != nullptr) *link_directory = layout.link_directory;
  if (attributes.link_count == 0 && !request.is_already_held) {
    co_return make_error(ErrorCode::kStaleInode);
  }
  CO_RETURN_IF_ERROR(check_access(request.credentials, get_permissions(attributes), attributes.type,
                                  request.access_mask));
  OpenResponse response{attributes, issue_open_token(router_.get_map(), request.session,
                                                     request.inode, request.access_mask)};
  response.lacks_extended_attributes = layout.lacks_extended_attributes;
  if (is_readable && layout.range.inline_data.size() == attributes.size) {
    response.content = std::move(layout.range.inline_data);
  }
  co_return response;
}

Task<Result<ReadResponse>> DataPath::read_file(ReadRequest request) {
  CO_RETURN_IF_ERROR(check_transfer_size(request.length));
  CO_RETURN_IF_ERROR(verify_open_token(router_.get_map(), request.inode, request.token));
  if (!request.ticket.empty()) {
    CO_ASSIGN_OR_RETURN(
        const SessionId session,
        check_required_token(router_.get_map(), request.inode, request.token, kAccessRead));
    CO_ASSIGN_OR_RETURN(const metadata::file::Extent extent,
                        verify_read_ticket(router_.get_map(), session, request));
    Result<Bytes> data =
        co_await chunk_client_.read_chunk(extent.chunk, extent.chunk_offset, extent.length);
    if (data) co_return ReadResponse{std::move(*data)};
    record_coverage("gateway.ticket_outdated");
  }
  const ReadLayoutRequest layout_request{request.inode, request.offset, request.length};
  metadata::file::ExtentList unreadable_extents;
  for (int attempt = 0; attempt < kMaximumDataAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(FileLayout layout, co_await layouts_.read_value(layout_request));
    const Attributes& attributes = layout.attributes;
    CO_RETURN_IF_ERROR(metadata::file::check_data_access(request.credentials, request.token,
                                                         get_permissions(attributes), kAccessRead));
    if (attempt > 0 && layout.range.extents == unreadable_extents) {
      co_return make_error(ErrorCode::kIoError, "no node has the data of inode {} at offset {}",
                           request.inode, request.offset);
    }
    const uint64_t begin = std::min(request.offset, attributes.size);
    Result<Bytes> data = co_await metadata::file::read_range(
        chunk_client_, {begin, std::min(begin + request.length, attributes.size)}, layout.range);
    if (data) co_return ReadResponse{std::move(*data), attributes.size, attributes.change_counter};
    if (!has_error(data, ErrorCode::kNotFound) && !has_error(data, ErrorCode::kCorruptData)) {
      co_return make_error(std::move(data.error()));
    }
    // The chunk may have been replaced since the layout was read, and its intact parts collected.
    record_coverage("gateway.extents_refetched");
    unreadable_extents = std::move(layout.range.extents);
  }
  co_return make_error(ErrorCode::kConflict, "inode {} changed during each read", request.inode);
}

Task<Result<DataLocations>> DataPath::locate_data(LocateDataRequest request) {
  constexpr uint32_t kWindowSize = LocateDataRequest::kWindowSize;
  CO_ASSIGN_OR_RETURN(
      const SessionId session,
      check_required_token(router_.get_map(), request.inode, request.token, kAccessRead));
  const ReadLayoutRequest window{request.inode, request.offset / kWindowSize * kWindowSize,
                                 kWindowSize};
  CO_ASSIGN_OR_RETURN(FileLayout layout, co_await layouts_.read_value(window));
  const bool is_hot = recent_readers_.record_reader(window.inode, window.offset, session);
  co_return make_data_locations(router_, session, std::move(layout), is_hot);
}

Task<Result<UploadResponse>> DataPath::upload_data(UploadRequest request) {
  CO_ASSIGN_OR_RETURN(
      const SessionId session,
      check_required_token(router_.get_map(), request.inode, request.token, kAccessWrite));
  CO_RETURN_IF_ERROR(check_upload(request));
  CO_ASSIGN_OR_RETURN(const metadata::file::ExtentList extents,
                      co_await store_upload(pending_writes_, request));
  reach_crash_point("gateway.upload_stored");
  co_return UploadResponse{issue_upload_receipt(router_.get_map(), session, request.inode, extents),
                           select_upload_size(router_.get_map())};
}

bool DataPath::may_fit_inline(const WriteRequest& request) const {
  return request.data.size() <= tail_limit_ ||
         (request.data.size() <= inline_limit_ &&
          request.offset.value_or(0) <= inline_limit_ - request.data.size());
}

Task<Status> DataPath::write_chunk(CommitWriteRequest& commit, Bytes data) {
  Result<chunk::ChunkReference> chunk =
      (co_await pending_writes_.write_data(make_pending_write_key(commit.write), commit.write.inode,
                                           std::nullopt, std::move(data)))
          .map([](const std::vector<chunk::ChunkReference>& chunks) { return chunks.front(); });
  if (has_error(chunk, ErrorCode::kNoSpace) && router_.can_bypass_full_disks()) {
    chunk.error().code = ErrorCode::kUnavailable;
  }
  if (!chunk && is_transient(chunk.error().code)) co_return make_error(std::move(chunk.error()));
  commit.chunk = std::move(chunk);
  reach_crash_point("gateway.chunk_written");
  co_return Status();
}

Task<Result<WriteResponse>> DataPath::write_file(WriteRequest request) {
  CO_RETURN_IF_ERROR(check_transfer_size(request.data.size()));
  CO_RETURN_IF_ERROR(verify_open_token(router_.get_map(), request.inode, request.token));
  const ShardId shard = get_home_shard(request.inode);
  const Bytes data = request.data;
  CommitWriteRequest commit{std::move(request)};
  if (!commit.write.upload_receipts.empty()) {
    CO_ASSIGN_OR_RETURN(commit.uploaded_extents,
                        verify_upload_receipts(router_.get_map(), commit.write));
    commit.write.upload_receipts.clear();
    co_return co_await router_.call_leader(shard, std::move(commit));
  }
  if (!may_fit_inline(commit.write)) {
    commit.write.data = {};
    CO_RETURN_IF_ERROR(co_await write_chunk(commit, data));
  }
  for (int attempt = 1;; ++attempt) {
    Result<WriteResponse> reply = co_await router_.call_leader(shard, commit);
    const bool needs_chunk = has_error(reply, ErrorCode::kConflict) && reply.error().detail != 0;
    if (!needs_chunk || attempt == kMaximumDataAttemptCount) co_return reply;
    epochs_.record_epoch(shard, WriteEpoch(reply.error().detail));
    // With both forms of the data, the commit succeeds however the file changes meanwhile.
    commit.write.data = data;
    CO_RETURN_IF_ERROR(co_await write_chunk(commit, data));
  }
}

}  // namespace reelfs::gateway
