#pragma once

#include <string>

#include "base/bytes.h"
#include "chunk/chunk_store.h"
#include "chunk/store/segment_format.h"
#include "runtime/simulated/disk.h"

namespace reelfs::chunk {

// Returns content that differs for every seed and at every offset.
inline Bytes generate_content(uint64_t seed, size_t size) {
  std::string content(size, '\0');
  uint64_t state = seed * 2 + 1;
  for (char& byte : content) {
    state = state * 6364136223846793005 + 1442695040888963407;
    byte = static_cast<char>(state >> 56);
  }
  return Bytes(std::move(content));
}

inline std::vector<std::string> list_segment_paths(const SimulatedDisk& disk) {
  std::vector<std::string> paths = disk.list_file_paths();
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".segment"); });
  return paths;
}

// Inverts the byte at `offset` of every stored copy of `content`. Returns whether there was one.
inline bool corrupt_content(SimulatedDisk& disk, const Bytes& content, size_t offset) {
  bool is_found = false;
  for (const std::string& path : list_segment_paths(disk)) {
    const std::shared_ptr<File> file = *disk.open_file(path, OpenMode::kExisting);
    const size_t position =
        file->read_at(0, *file->get_size())->get_view().find(content.get_view());
    if (position != std::string_view::npos) is_found |= disk.corrupt_byte(path, position + offset);
  }
  return is_found;
}

inline Task<Status> delete_chunk(ChunkStore& store, ChunkReference chunk) {
  CO_RETURN_IF_ERROR(co_await store.delete_chunks({chunk}));
  co_return Status();
}

}  // namespace reelfs::chunk
