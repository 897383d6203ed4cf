#include "metadata/content/data_operations.h"

#include "metadata/attributes/attribute_rules.h"
#include "metadata/content/append_queue.h"
#include "metadata/content/edit_file.h"
#include "metadata/space_admission.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

Result<ByteRange> make_writable_range(uint64_t offset, uint64_t length) {
  if (offset > kMaximumFileSize || length > kMaximumFileSize - offset) {
    return make_error(ErrorCode::kFileTooLarge);
  }
  return ByteRange{offset, offset + length};
}

// The write and its times are one step of the change counter, which a client can recognize as its
// own. But clients take one step that keeps the modification time for a change of other attributes.
bool try_set_times(const WriteRequest& write, const ChangeContext& context, FileTime previous_time,
                   InodeRow& row) {
  const WriteTimes times = write.times.value_or(WriteTimes());
  SetAttributesRequest changes{.credentials = write.credentials,
                               .modification_time = TimeUpdate{times.modification_time}};
  if (times.access_time) changes.access_time = TimeUpdate{times.access_time};
  const auto change_counter = row.change_counter;
  const Status status = apply_attribute_changes(changes, context, row);
  if (row.modification_time != previous_time) row.change_counter = change_counter;
  return status.has_value();
}

// A lower bound, for which the file's data is assumed to lie in `range` as far as possible.
uint64_t count_unallocated_bytes(const InodeRow& row, ByteRange range) {
  const uint64_t bytes_within_file = std::clamp(row.size, range.begin, range.end) - range.begin;
  return range.end - range.begin - std::min(bytes_within_file, row.allocated_bytes);
}

Status store_data(const CommitWriteRequest& request, ByteRange range, storage::View& view,
                  ContentEditor& editor) {
  if (!request.write.data.empty() && editor.can_write_tail(range)) {
    editor.write_tail(range.begin, request.write.data);
    return {};
  }
  if (!request.write.data.empty() && editor.can_write_inline(range)) {
    editor.write_inline(range.begin, request.write.data);
    return {};
  }
  const WriteEpochs epochs = load_write_epochs(view);
  if (request.chunk) {
    ASSIGN_OR_RETURN(const chunk::ChunkReference chunk,
                     Result<chunk::ChunkReference>(*request.chunk));
    if (!is_chunk_committable(epochs, chunk.id)) {
      record_coverage("file.stale_epoch_refused");
    } else if (editor.can_write_extent(range)) {
      return editor.write_extents({Extent{range.begin, chunk.size, 0, chunk}});
    }
  }
  return make_error(Error{.code = ErrorCode::kConflict, .detail = epochs.current.value});
}

Status store_uploads(const std::vector<Extent>& extents, storage::View& view,
                     ContentEditor& editor) {
  const WriteEpochs epochs = load_write_epochs(view);
  for (const Extent& extent : extents) {
    if (!is_chunk_committable(epochs, extent.chunk.id)) {
      record_coverage("file.stale_upload_refused");
      return make_error(ErrorCode::kOutOfRange, "an upload has epoch {}, but the minimum is {}",
                        extent.chunk.id.epoch, epochs.minimum);
    }
    if (!editor.can_write_extent(extent.get_range())) {
      return make_error(ErrorCode::kOutOfRange,
                        "the upload at offset {} lies within data that the shard stores",
                        extent.offset);
    }
  }
  return editor.write_extents(extents);
}

// True if `hole` splits an extent of a block that has Options::maximum_extent_count extents.
bool would_exceed_extent_limit(const ContentReader& reader, ByteRange hole,
                               const Options& options) {
  const ExtentList extents = reader.load_block(hole.begin / kBlockSize);
  return extents.size() >= options.maximum_extent_count &&
         std::ranges::any_of(extents, [&](const Extent& extent) {
           return extent.offset < hole.begin && hole.end < extent.get_end();
         });
}

}  // namespace
Task<Result<FileLayout>> read_layout(ShardLeader& leader, ReadLayoutRequest request) {
  return leader.read_inode(
      request.inode, [&leader, request](storage::View& view) -> Result<FileLayout> {
        ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, request.inode));
        RETURN_IF_ERROR(check_regular_file(row.type));
        FileLayout layout{make_attributes(request.inode, row)};
        if (request.is_inline_only &&
            leader.get_router().get_map().feature_version >= kFeatureVersion5) {
          layout.link_directory = row.link_directory;
          layout.lacks_extended_attributes = !row.has_extended_attributes;
        }
        const bool is_inline = row.size == row.inline_size + row.tail.data.size() &&
                               row.size <= kMaximumInlineResponseSize;
        if (request.offset < row.size && (!request.is_inline_only || is_inline)) {
          const uint32_t length = std::min(request.length, LocateDataRequest::kWindowSize);
          layout.range = ContentReader(view, request.inode, row)
                             .load_range({request.offset, request.offset + length});
        }
        return layout;
      });
}

Task<Result<WriteResponse>> commit_write(ShardLeader& leader, CommitWriteRequest request) {
  // Space may have returned since the gateway's chunk was refused.
  if (request.chunk && has_error(*request.chunk, ErrorCode::kNoSpace) &&
      leader.get_router().can_bypass_full_disks()) {
    request.chunk->error().code = ErrorCode::kUnavailable;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_tail_space(leader, request));
  const WriteRequest& write = request.write;
  const uint64_t length =
      request.chunk && *request.chunk ? (*request.chunk)->size : write.data.size();
  co_return co_await edit_file(
      leader, write.id, write.inode,
      [&](storage::View& view, InodeRow& row, ContentEditor& editor) -> Result<WriteResponse> {
        RETURN_IF_ERROR(check_regular_file(row.type));
        RETURN_IF_ERROR(
            check_data_access(write.credentials, write.token, row.permissions, kAccessWrite));
        ASSIGN_OR_RETURN(const ByteRange range,
                         make_writable_range(write.offset.value_or(row.size), length));
        bool has_set_times = false;
        if (!range.is_empty() || request.chunk || !request.uploaded_extents.empty()) {
          RETURN_IF_ERROR(leader.get_space().admit_change(SpaceUse::kNewData, write.inode));
          RETURN_IF_ERROR(request.uploaded_extents.empty()
                              ? store_data(request, range, view, editor)
                              : store_uploads(request.uploaded_extents, view, editor));
          // An append reaches the lost range only because that is missing.
          if (write.offset && !range.is_empty())
            row.lost_range.remove_range({range.begin, range.end});
          for (const Extent& extent : request.uploaded_extents)
            row.lost_range.remove_range({extent.offset, extent.get_end()});
          const ChangeContext context = leader.make_change_context();
          const FileTime previous_time = row.modification_time;
          record_content_change(row, write.credentials, context);
          has_set_times = write.times && try_set_times(write, context, previous_time, row);
        }
        return WriteResponse{make_attributes(write.inode, row), range.begin, has_set_times};
      });
}

Task<Result<WriteEpoch>> get_write_epoch(ShardLeader& leader, GetWriteEpochRequest /*request*/) {
  return leader.get_leadership().evaluate_step(
      [](storage::View& view) -> Result<WriteEpoch> { return load_write_epochs(view).current; });
}

Task<Result<Attributes>> allocate_range(ShardLeader& leader, AllocateRequest request) {
  if (request.length == 0) co_return make_error(ErrorCode::kInvalidArgument, "length is 0");
  CO_ASSIGN_OR_RETURN(const ByteRange range, make_writable_range(request.offset, request.length));
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& view, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        RETURN_IF_ERROR(check_regular_file(row.type));
        RETURN_IF_ERROR(
            check_data_access(request.credentials, request.token, row.permissions, kAccessWrite));
        if (request.zeroes_range) {
          // Only a compaction limits the extents that holes create, and it writes a chunk.
          const bool needs_compaction = would_exceed_extent_limit(
              ContentReader(view, request.inode, row), range, leader.get_options().files);
          RETURN_IF_ERROR(leader.get_space().admit_change(
              needs_compaction ? SpaceUse::kNewData : SpaceUse::kGrowth, request.inode,
              needs_compaction ? 1 : row.inline_size));
          RETURN_IF_ERROR(editor.erase_range(range));
        } else {
          RETURN_IF_ERROR(leader.get_space().admit_change(SpaceUse::kNewData, request.inode,
                                                          count_unallocated_bytes(row, range)));
        }
        if (!request.keeps_size) row.size = std::max(row.size, range.end);
        record_content_change(row, request.credentials, leader.make_change_context());
        return make_attributes(request.inode, row);
      });
}

Task<Result<uint64_t>> seek_offset(ShardLeader& leader, SeekRequest request) {
  ContentReader::SeekProgress progress{request.offset};
  const auto continue_search = [&](storage::View& view) -> Result<ContentReader::SeekProgress> {
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, request.inode));
    RETURN_IF_ERROR(check_regular_file(row.type));
    return ContentReader(view, request.inode, row).seek_offset(progress.offset, request.seeks_hole);
  };
  while (!progress.is_found) {
    CO_ASSIGN_OR_RETURN(progress, co_await leader.read_inode(request.inode, continue_search));
  }
  co_return progress.offset;
}

Task<Result<std::string>> read_symlink(ShardLeader& leader, ReadSymlinkRequest request) {
  return leader.read_inode(request.inode, [request](storage::View& view) -> Result<std::string> {
    ASSIGN_OR_RETURN(InodeRow row, load_inode(view, request.inode));
    if (row.type == FileType::kSymlink) return std::move(row.symlink_target);
    return make_error(ErrorCode::kInvalidArgument, "inode {} is not a symbolic link",
                      request.inode);
  });
}

}  // namespace reelfs::metadata::file
