#include "metadata/content/range_reader.h"

#include <map>

#include "runtime/wait_for_all.h"

namespace reelfs::metadata::file {
namespace {

// One read spans overwritten parts of a chunk up to this size. It is below the size of a
// checksummed block, so that damage in a block that was overwritten as a whole has no effect.
constexpr uint32_t kMaximumSkippedLength = 32U << 10;

// One read of a chunk, and the extents that it serves.
struct ChunkRead {
  uint32_t begin = 0;
  uint32_t end = 0;
  std::vector<const Extent*> extents;
};

std::vector<ChunkRead> plan_chunk_reads(const ExtentList& extents) {
  std::vector<ChunkRead> reads;
  std::map<chunk::ChunkId, size_t> last_read_indexes;
  for (const Extent& extent : extents) {
    size_t& index = last_read_indexes.try_emplace(extent.chunk.id, reads.size()).first->second;
    if (index == reads.size() || extent.chunk_offset < reads[index].end ||
        extent.chunk_offset - reads[index].end > kMaximumSkippedLength) {
      index = reads.size();
      reads.push_back({.begin = extent.chunk_offset});
    }
    reads[index].end = extent.chunk_offset + extent.length;
    reads[index].extents.push_back(&extent);
  }
  return reads;
}

}  // namespace

Task<Result<Bytes>> read_range(chunk::ChunkClient& chunk_client, ByteRange range,
                               const RangeLayout& layout) {
  if (layout.inline_data.size() == range.get_length()) co_return layout.inline_data;
  const std::vector<ChunkRead> plan = plan_chunk_reads(layout.extents);
  std::vector<Task<Result<Bytes>>> reads;
  reads.reserve(plan.size());
  for (const ChunkRead& read : plan) {
    reads.push_back(
        chunk_client.read_chunk(read.extents.front()->chunk, read.begin, read.end - read.begin));
  }
  if (reads.size() == 1 && layout.extents.front().length == range.get_length() &&
      layout.tail.data.empty()) {
    co_return co_await reads.front();
  }

  const std::vector<Result<Bytes>> parts = co_await wait_for_all(std::move(reads));
  std::string content(range.get_length(), '\0');
  const auto copy_part = [&](uint64_t offset, std::string_view data) {
    if (!data.empty()) content.replace(offset - range.begin, data.size(), data);
  };
  copy_part(range.begin, layout.inline_data.get_view());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!parts[index]) co_return make_error(parts[index].error());
    for (const Extent* extent : plan[index].extents) {
      copy_part(extent->offset, parts[index]->get_view().substr(
                                    extent->chunk_offset - plan[index].begin, extent->length));
    }
  }
  copy_part(layout.tail.offset, layout.tail.data.get_view());
  co_return Bytes(std::move(content));
}

}  // namespace reelfs::metadata::file
