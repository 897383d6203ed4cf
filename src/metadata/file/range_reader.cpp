#include "metadata/file/range_reader.h"

#include "runtime/wait_for_all.h"

namespace reelfs::metadata::file {

Task<Result<Bytes>> read_range(chunk::ChunkClient& chunk_client, ByteRange range,
                               const RangeLayout& layout) {
  if (layout.inline_data.size() == range.get_length()) co_return layout.inline_data;
  std::vector<Task<Result<Bytes>>> reads;
  reads.reserve(layout.extents.size());
  for (const Extent& extent : layout.extents) {
    reads.push_back(chunk_client.read_chunk(extent.chunk, extent.chunk_offset, extent.length));
  }
  if (reads.size() == 1 && layout.extents.front().length == range.get_length()) {
    co_return co_await reads.front();
  }

  const std::vector<Result<Bytes>> parts = co_await wait_for_all(std::move(reads));
  std::string content;
  content.reserve(range.get_length());
  content.append(layout.inline_data.get_view());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!parts[index]) co_return make_error(parts[index].error());
    content.resize(layout.extents[index].offset - range.begin);
    content.append(parts[index]->get_view());
  }
  content.resize(range.get_length());
  co_return Bytes(std::move(content));
}

}  // namespace reelfs::metadata::file
