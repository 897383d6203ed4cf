#include "metadata/content/extents.h"

#include <utility>

#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {
namespace {

// Returns the first extent that ends after `offset`.
template <typename List>
auto find_first_after(List& extents, uint64_t offset) {
  return std::ranges::upper_bound(extents, offset, {}, &Extent::get_end);
}

bool is_continuation(const Extent& left, const Extent& right) {
  return left.get_end() == right.offset && left.chunk == right.chunk &&
         left.chunk_offset + left.length == right.chunk_offset;
}

}  // namespace

std::optional<Extent> Extent::clip_to(ByteRange range) const {
  const ByteRange overlap = range.intersect_with(get_range());
  if (overlap.is_empty()) return std::nullopt;
  return Extent{overlap.begin, static_cast<uint32_t>(overlap.get_length()),
                static_cast<uint32_t>(chunk_offset + (overlap.begin - offset)), chunk};
}

ExtentList clip_extents(const ExtentList& extents, ByteRange range) {
  ExtentList clipped;
  for (auto extent = find_first_after(extents, range.begin); extent != extents.end(); ++extent) {
    const std::optional<Extent> part = extent->clip_to(range);
    if (!part) break;
    clipped.push_back(*part);
  }
  return clipped;
}

void erase_extents(ExtentList& extents, ByteRange range) {
  const auto first = find_first_after(extents, range.begin);
  const auto end = std::ranges::lower_bound(extents, range.end, {}, &Extent::offset);
  if (range.is_empty() || first >= end) return;
  const std::optional<Extent> head = first->clip_to({0, range.begin});
  const std::optional<Extent> tail = std::prev(end)->clip_to({range.end, UINT64_MAX});
  auto position = extents.erase(first, end);
  if (tail) position = extents.insert(position, *tail);
  if (head) extents.insert(position, *head);
}

void insert_extent(ExtentList& extents, Extent extent) {
  erase_extents(extents, extent.get_range());
  auto next = find_first_after(extents, extent.offset);
  if (next != extents.end() && is_continuation(extent, *next)) {
    extent.length += next->length;
    next = extents.erase(next);
  }
  if (next != extents.begin() && is_continuation(*std::prev(next), extent)) {
    std::prev(next)->length += extent.length;
  } else {
    extents.insert(next, extent);
  }
}

uint64_t count_mapped_bytes(const ExtentList& extents) {
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += extent.length;
  return byte_count;
}

std::vector<chunk::ChunkReference> list_chunks(const ExtentList& extents) {
  std::vector<chunk::ChunkReference> chunks;
  chunks.reserve(extents.size());
  for (const Extent& extent : extents) chunks.push_back(extent.chunk);
  std::ranges::sort(chunks);
  chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
  return chunks;
}

bool has_mostly_unused_chunks(const ExtentList& extents) {
  constexpr uint64_t kMinimumUnusedBytes = 64U << 10;
  uint64_t chunk_bytes = 0;
  for (const chunk::ChunkReference& chunk : list_chunks(extents)) chunk_bytes += chunk.size;
  const uint64_t mapped_bytes = count_mapped_bytes(extents);
  return chunk_bytes > mapped_bytes + std::max(mapped_bytes, kMinimumUnusedBytes);
}

ExtentList select_compaction_source(const ExtentList& extents) {
  constexpr uint64_t kWindowSize = chunk::kMaximumChunkSize;
  ExtentList best;
  if (extents.empty()) return best;
  for (uint64_t begin = extents.front().offset / kWindowSize * kWindowSize;
       begin < extents.back().get_end(); begin += kWindowSize) {
    ExtentList window = clip_extents(extents, {begin, begin + kWindowSize});
    if (window.size() > best.size()) best = std::move(window);
  }
  return best;
}

void apply_compaction(ExtentList& extents, const ExtentList& source, const Extent& compacted) {
  // Starts from the zero-filled gaps, so that a range which was erased meanwhile stays a hole.
  ExtentList replacement = {compacted};
  for (const Extent& extent : source) erase_extents(replacement, extent.get_range());
  const std::vector<chunk::ChunkReference> source_chunks = list_chunks(source);
  for (const Extent& current : clip_extents(extents, compacted.get_range())) {
    const bool is_unchanged = std::ranges::binary_search(source_chunks, current.chunk);
    insert_extent(replacement, is_unchanged
                                   ? compacted.clip_to(current.get_range()).value_or(current)
                                   : current);
  }
  for (const Extent& extent : replacement) insert_extent(extents, extent);
}

void apply_rewrite(ExtentList& extents, const ExtentList& source,
                   const std::vector<chunk::ChunkReference>& chunks) {
  auto chunk = chunks.begin();
  uint32_t chunk_offset = 0;
  for (const Extent& original : source) {
    for (uint64_t offset = original.offset; offset < original.get_end() && chunk != chunks.end();) {
      const Extent replacement{
          offset, std::min<uint32_t>(original.get_end() - offset, chunk->size - chunk_offset),
          chunk_offset, *chunk};
      for (const Extent& current : clip_extents(extents, replacement.get_range())) {
        if (original.clip_to(current.get_range()) == current ||
            is_bug_planted("file.rewrite_replaces_changed_extent")) {
          insert_extent(extents, replacement.clip_to(current.get_range()).value_or(current));
        }
      }
      offset += replacement.length;
      chunk_offset += replacement.length;
      if (chunk_offset == chunk->size) {
        ++chunk;
        chunk_offset = 0;
      }
    }
  }
}

}  // namespace reelfs::metadata::file
