#include "posix_bench/file_operations.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

namespace reelfs::posix_bench {
namespace {

[[noreturn]] void throw_errno(const char* call, const fs::path& path) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          std::string(call) + " " + path.string());
}

class File {
 public:
  File(const fs::path& path, int flags)
      : path_(path), descriptor_(open(path.c_str(), flags, 0644)) {
    if (descriptor_ < 0) throw_errno("open", path_);
  }
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  int get_descriptor() const { return descriptor_; }
  void close_descriptor() {
    if (close(std::exchange(descriptor_, -1)) != 0) throw_errno("close", path_);
  }

 private:
  fs::path path_;
  int descriptor_;
};

// Returns word `index` of the frame whose file name has the hash `seed`.
uint64_t compute_frame_word(uint64_t seed, size_t index) {
  return seed + index * 0x9e3779b97f4a7c15;
}

}  // namespace

void run_threads(size_t thread_count, const std::function<void(size_t)>& function) {
  std::vector<std::future<void>> futures;
  for (size_t thread = 0; thread < thread_count; ++thread) {
    futures.push_back(std::async(std::launch::async, function, thread));
  }
  for (auto& future : futures) future.get();
}

void create_empty_file(const fs::path& path) {
  File(path, O_WRONLY | O_CREAT | O_EXCL).close_descriptor();
}

void stat_empty_file(const fs::path& path) {
  struct stat attributes;
  if (stat(path.c_str(), &attributes) != 0) throw_errno("stat", path);
  if (!S_ISREG(attributes.st_mode) || attributes.st_size != 0) {
    throw std::runtime_error(path.string() + " is not an empty regular file");
  }
}

void publish_frame(const fs::path& path, Frame& buffer) {
  const uint64_t seed = fs::hash_value(path.filename());
  for (size_t index = 0; index < buffer.size(); ++index) {
    buffer[index] = compute_frame_word(seed, index);
  }
  const fs::path temporary_path = path.string() + ".tmp";
  File file(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  const char* bytes = reinterpret_cast<const char*>(buffer.data());
  const size_t size = buffer.size() * sizeof(uint64_t);
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = write(file.get_descriptor(), bytes + offset, size - offset);
    if (count < 0) throw_errno("write", temporary_path);
    offset += count;
  }
  if (fsync(file.get_descriptor()) != 0) throw_errno("fsync", temporary_path);
  file.close_descriptor();
  fs::rename(temporary_path, path);
}

void verify_frame(const fs::path& path, Frame& buffer) {
  File file(path, O_RDONLY);
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  char* bytes = reinterpret_cast<char*>(buffer.data());
  const size_t size = buffer.size() * sizeof(uint64_t);
  const auto actual_size = lseek(file.get_descriptor(), 0, SEEK_END);
  if (std::cmp_not_equal(actual_size, size)) {
    throw std::runtime_error(path.string() + " has size " + std::to_string(actual_size) +
                             ", expected " + std::to_string(size));
  }
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = pread(file.get_descriptor(), bytes + offset, size - offset, offset);
    if (count < 0) throw_errno("pread", path);
    if (count == 0) throw std::runtime_error("early EOF in " + path.string());
    offset += count;
  }
  const uint64_t seed = fs::hash_value(path.filename());
  for (size_t index = 0; index < buffer.size(); ++index) {
    if (buffer[index] != compute_frame_word(seed, index)) {
      throw std::runtime_error(path.string() + " differs at word " + std::to_string(index));
    }
  }
}

std::vector<Frame> allocate_frames(size_t frame_count, size_t frame_kib) {
  return {frame_count, Frame(frame_kib * 1024 / sizeof(uint64_t))};
}

void verify_names(const fs::path& directory, Names expected) {
  Names actual;
  for (const auto& entry : fs::directory_iterator(directory)) {
    actual.push_back(entry.path().filename());
  }
  std::ranges::sort(actual);
  std::ranges::sort(expected);
  if (actual != expected) {
    throw std::runtime_error(directory.string() + " has wrong names: entry count " +
                             std::to_string(actual.size()) + ", expected " +
                             std::to_string(expected.size()));
  }
}

}  // namespace reelfs::posix_bench
