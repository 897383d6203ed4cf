#include "runtime/real/linux_process_memory.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "runtime/real/file_descriptor.h"

// Null in tests and in builds with a sanitizer, which use other allocators.
#pragma weak mallctl

namespace reelfs {
namespace {

class LinuxProcessMemory final : public ProcessMemory {
 public:
  explicit LinuxProcessMemory(FileDescriptor statistics) : statistics_(std::move(statistics)) {}

  size_t get_resident_bytes() override {
    std::array<char, 64> text{};
    if (pread(statistics_.get_value(), text.data(), text.size() - 1, 0) < 0) return 0;
    size_t mapped_page_count = 0;
    size_t resident_page_count = 0;
    std::istringstream(text.data()) >> mapped_page_count >> resident_page_count;
    return resident_page_count * getpagesize();
  }

  void purge_allocator() override {
    if (mallctl == nullptr) return;
    mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr,
            0);
  }

 private:
  FileDescriptor statistics_;
};

}  // namespace

Result<std::unique_ptr<ProcessMemory>> open_process_memory() {
  constexpr const char* kPath = "/proc/self/statm";
  FileDescriptor statistics(open(kPath, O_RDONLY | O_CLOEXEC));
  if (!statistics.is_open()) return make_system_error("open", kPath);
  return std::make_unique<LinuxProcessMemory>(std::move(statistics));
}

}  // namespace reelfs
