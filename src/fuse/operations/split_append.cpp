#include "fuse/operations/split_append.h"

#include <sys/uio.h>

#include <fstream>
#include <sstream>
#include <utility>
#include <vector>

#include "fuse/caller/written_bytes.h"

namespace reelfs::fuse {
namespace {

// The kernel shortens a write that exceeds RLIMIT_FSIZE. prlimit would need CAP_SYS_RESOURCE.
bool is_within_size_limit(pid_t thread_id, uint64_t file_size) {
  constexpr std::string_view kLabel = "Max file size";
  std::ifstream limits(fmt::format("/proc/{}/limits", thread_id));
  for (std::string line; std::getline(limits, line);) {
    if (!line.starts_with(kLabel)) continue;
    uint64_t limit = 0;
    const bool is_limited = !(std::istringstream(line.substr(kLabel.size())) >> limit).fail();
    return !is_limited || file_size <= limit;
  }
  return false;
}

// Returns the data of the call that begins with `part`, an empty string if `part` is all of it or
// the call is too large for one commit, and nothing if that is unknown.
std::optional<std::string> read_whole_call(const AppendPart& part, WriteSource source) {
  const std::optional<std::vector<iovec>> buffers = read_buffer_list(part.thread_id, source);
  if (!buffers) return std::nullopt;
  size_t size = 0;
  for (const iovec& buffer : *buffers) {
    if (buffer.iov_len > kMaximumTransferSize - size) return std::string();
    size += buffer.iov_len;
  }
  if (size <= part.data.size()) return std::string();
  std::string data(size, '\0');
  if (!is_within_size_limit(part.thread_id, part.kernel_offset + size) ||
      !try_read_memory(part.thread_id, *buffers, {data.data(), size}) ||
      !data.starts_with(part.data.get_view())) {
    return std::nullopt;
  }
  return data;
}

// A call can end early, and another thread can change its buffer.
bool is_committed_part(const SplitAppend& append, const AppendPart& part) {
  return part.data.size() <= append.remaining_data.size() &&
         (append.remaining_data.starts_with(part.data.get_view()) ||
          append.call_description == part.call.get_description());
}

// True if `part` can follow one of its call that was committed by itself.
bool may_follow_separate_part(const SplitAppend& append, const AppendPart& part) {
  return append.remaining_data.empty() && (append.call_description.empty() ||
                                           append.call_description == part.call.get_description());
}

}  // namespace

Task<Result<uint64_t>> append_whole_call(WorkerPool& pool, client::OpenFile& file, AppendPart part,
                                         std::optional<SplitAppend>& split_append) {
  const size_t size = part.data.size();
  std::optional<SplitAppend> previous = std::exchange(split_append, std::nullopt);
  if (previous &&
      (previous->thread_id != part.thread_id || previous->kernel_offset != part.kernel_offset)) {
    previous.reset();
  }
  if (previous && is_committed_part(*previous, part)) {
    const uint64_t offset = previous->file_offset;
    previous->kernel_offset += size;
    previous->file_offset += size;
    previous->remaining_data.erase(0, size);
    if (!previous->remaining_data.empty()) split_append = std::move(previous);
    co_return offset;
  }
  std::optional<std::string> whole_data;
  if (const std::optional<WriteSource> source = part.call.find_write_source()) {
    if (!source->is_vector && source->count == size) {
      whole_data.emplace();
    } else {
      whole_data =
          co_await run_blocking(pool, [part, source] { return read_whole_call(part, *source); });
    }
  }
  if (whole_data && whole_data->empty()) co_return co_await file.append_data(part.data);
  if (previous && may_follow_separate_part(*previous, part)) whole_data.reset();
  SplitAppend append{part.thread_id, part.call.get_description(), part.kernel_offset + size};
  if (whole_data) append.remaining_data = whole_data->substr(size);
  const Bytes data = whole_data ? Bytes(std::move(*whole_data)) : part.data;
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await file.append_data(data));
  append.file_offset = offset + size;
  split_append = std::move(append);
  co_return offset;
}

}  // namespace reelfs::fuse
