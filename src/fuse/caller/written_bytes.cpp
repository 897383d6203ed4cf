#include "fuse/caller/written_bytes.h"

#include <fmt/format.h>

#include <bit>
#include <climits>
#include <fstream>
#include <utility>

namespace reelfs::fuse {
namespace {

// The kernel advances a descriptor's position only at the end of a call.
std::optional<uint64_t> read_call_offset(pid_t thread_id, const WriteSource& source) {
  if (source.is_append) return std::nullopt;
  if (source.offset) return source.offset;
  std::ifstream info(fmt::format("/proc/{0}/task/{0}/fdinfo/{1}", thread_id, source.descriptor));
  std::string label;
  uint64_t position = 0;
  if (!(info >> label >> position) || label != "pos:") return std::nullopt;
  return position;
}

}  // namespace

bool try_read_memory(pid_t thread_id, const std::vector<iovec>& sources, iovec destination) {
  return std::cmp_equal(
      process_vm_readv(thread_id, &destination, 1, sources.data(), sources.size(), 0),
      destination.iov_len);
}

std::optional<std::vector<iovec>> read_buffer_list(pid_t thread_id, const WriteSource& source) {
  std::vector<iovec> buffers = {{std::bit_cast<void*>(source.address), source.count}};
  if (!source.is_vector) return buffers;
  if (source.count > IOV_MAX) return std::nullopt;
  const iovec array{buffers[0].iov_base, source.count * sizeof(iovec)};
  buffers.resize(source.count);
  if (!try_read_memory(thread_id, {array}, {buffers.data(), array.iov_len})) return std::nullopt;
  return buffers;
}

std::optional<std::string> read_written_bytes(pid_t thread_id, const WriteSource& source,
                                              ByteSpan span) {
  const std::optional<std::vector<iovec>> buffers = read_buffer_list(thread_id, source);
  if (!buffers) return std::nullopt;
  uint64_t call_length = 0;
  for (const iovec& buffer : *buffers) call_length += buffer.iov_len;
  const std::optional<uint64_t> call_offset =
      call_length == span.get_length() ? span.begin : read_call_offset(thread_id, source);
  if (!call_offset) return std::nullopt;
  uint64_t offset = *call_offset;
  std::vector<iovec> parts;
  for (const iovec& buffer : *buffers) {
    const ByteSpan part = span.compute_intersection({offset, offset + buffer.iov_len});
    if (!part.is_empty()) {
      const uint64_t address = std::bit_cast<uint64_t>(buffer.iov_base) + part.begin - offset;
      parts.push_back({std::bit_cast<void*>(address), part.get_length()});
    }
    offset += buffer.iov_len;
  }
  std::string data(span.get_length(), '\0');
  if (!try_read_memory(thread_id, parts, {data.data(), data.size()})) return std::nullopt;
  return data;
}

}  // namespace reelfs::fuse
