#include "storage/shard_image.h"

#include "base/hash.h"
#include "runtime/test_hooks.h"
#include "storage/row_command.h"

namespace reelfs::storage {
namespace {

constexpr size_t kImageChunkBytes = size_t{1} << 20;
constexpr size_t kForcedImageChunkBytes = 64;

struct ImageChunk {
  Bytes content;
  // std::nullopt after the last chunk.
  std::optional<std::string> next_key;
};

Result<ImageChunk> read_image_chunk(const ShardImage& image, size_t prefix_size) {
  ASSIGN_OR_RETURN(const ScanPage page, image.snapshot->scan_rows(image.range));
  std::string content = start_command(CommandKind::kRowWrites);
  for (const Row& row : page.rows) {
    const std::string_view key = std::string_view(row.key).substr(prefix_size);
    append_row_write(content, {WriteKind::kPut, key, row.value.get_view()});
  }
  ImageChunk chunk{Bytes(std::move(content))};
  if (!page.is_last) chunk.next_key = get_successor_key(page.rows.back().key);
  return chunk;
}

// Each row's key is hashed into the hash key of its value, and the results are summed, so the
// digest does not depend on the chunk boundaries.
Result<RowDigest> add_chunk_to_digest(RowDigest digest, const Bytes& chunk) {
  const bool is_valid = visit_row_writes(chunk.get_view(), [&](const RowWrite& row) {
    const std::array<uint64_t, 2> hash_key{compute_keyed_hash({}, row.key), 0};
    digest.checksum += compute_keyed_hash(std::bit_cast<HashKey>(hash_key), row.value);
    digest.byte_count += row.key.size() + row.value.size();
    ++digest.row_count;
  });
  if (!is_valid) return make_error(ErrorCode::kCorruptData, "malformed image chunk");
  return digest;
}

}  // namespace

ImageReader::ImageReader(LaneContext& lane, ShardImage image)
    : lane_(lane), image_(std::move(image)), prefix_size_(image_.range.begin.size()) {}

Task<Result<std::optional<Bytes>>> ImageReader::read_chunk() {
  if (is_finished_) co_return std::nullopt;
  image_.range.byte_limit =
      should_force_path("storage.small_image_chunk") ? kForcedImageChunkBytes : kImageChunkBytes;
  auto read = [image = image_, size = prefix_size_] { return read_image_chunk(image, size); };
  Result<ImageChunk> chunk = co_await run_blocking(lane_.get_reader_pool(), std::move(read));
  if (!chunk) co_return make_error(lane_.report_store_failure(chunk.error()));
  is_finished_ = !chunk->next_key;
  if (chunk->next_key) image_.range.begin = std::move(*chunk->next_key);
  co_return std::move(chunk->content);
}

Task<Result<RowDigest>> ImageReader::compute_digest() {
  RowDigest digest;
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<Bytes> chunk, co_await read_chunk());
    if (!chunk) co_return digest;
    auto add = [digest, content = *chunk] { return add_chunk_to_digest(digest, content); };
    CO_ASSIGN_OR_RETURN(digest, co_await run_blocking(lane_.get_reader_pool(), std::move(add)));
  }
}

}  // namespace reelfs::storage
