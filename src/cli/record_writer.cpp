#include "cli/record_writer.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "runtime/real/file_descriptor.h"

namespace reelfs::cli {

bool RecordWriter::is_regular_file() const {
  struct stat attributes{};
  return fstat(descriptor_, &attributes) == 0 && S_ISREG(attributes.st_mode);
}

Status RecordWriter::write_record(std::string_view record) {
  if (buffer_.size() + record.size() > kMaximumAtomicSize) RETURN_IF_ERROR(flush_records());
  buffer_ += record;
  return {};
}

Status RecordWriter::flush_records() {
  while (!buffer_.empty()) {
    const ssize_t written_size = write(descriptor_, buffer_.data(), buffer_.size());
    if (written_size >= 0) {
      buffer_.erase(0, written_size);
    } else if (const int error_number = errno; error_number != EINTR) {
      return make_system_error("write to descriptor", std::to_string(descriptor_), error_number);
    }
  }
  return {};
}

}  // namespace reelfs::cli
