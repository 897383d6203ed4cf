#include "fuse/caller/process_status.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/thread_file_reader.h"

namespace reelfs::fuse {
namespace {

std::string read_process_status(pid_t thread_id) {
  if (!is_thread_visible(thread_id)) return {};
  return std::string(ThreadFileReader("status").read_file(thread_id));
}

// Returns 0 if `status` has no such line.
int parse_status_number(const std::string& status, std::string_view line_prefix) {
  const size_t position = status.find(line_prefix);
  if (position == std::string::npos) return 0;
  return static_cast<int>(std::strtol(&status[position + line_prefix.size()], nullptr, 10));
}

}  // namespace

pid_t read_process_id(pid_t thread_id) {
  // The first thread of a process needs no read.
  if (is_thread_visible(thread_id) && tgkill(thread_id, thread_id, 0) == 0) return thread_id;
  return parse_status_number(read_process_status(thread_id), "\nTgid:");
}

}  // namespace reelfs::fuse
