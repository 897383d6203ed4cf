// A library for LD_PRELOAD that delays one message of a mount daemon to the kernel. If the
// directory REELFS_DELAY_DIRECTORY has the file "delay-LENGTH", the next message of that length
// renames it to "delayed", and is sent when that file has been removed.
//
// The write of a reply returns at once, as if its caller had been woken and got no CPU time.
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

std::string format_control_path(const std::string& name) {
  const char* const directory = std::getenv("REELFS_DELAY_DIRECTORY");
  return directory == nullptr ? "" : directory + ("/" + name);
}

ssize_t send_after_delay(int descriptor, const std::string& message) {
  while (access(format_control_path("delayed").c_str(), F_OK) == 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return write(descriptor, message.data(), message.size());
}

}  // namespace

extern "C" ssize_t writev(int descriptor, const iovec* buffers, int buffer_count) {
  struct stat device = {};
  if (fstat(descriptor, &device) == 0 && S_ISCHR(device.st_mode) && buffer_count > 0 &&
      buffers[0].iov_len == sizeof(fuse_out_header)) {
    const auto& header = *static_cast<const fuse_out_header*>(buffers[0].iov_base);
    if (rename(format_control_path("delay-" + std::to_string(header.len)).c_str(),
               format_control_path("delayed").c_str()) == 0) {
      std::string message;
      for (int index = 0; index < buffer_count; ++index) {
        message.append(static_cast<const char*>(buffers[index].iov_base), buffers[index].iov_len);
      }
      if (header.unique == 0) return send_after_delay(descriptor, message);
      std::thread(send_after_delay, descriptor, message).detach();
      return header.len;
    }
  }
  return syscall(SYS_writev, descriptor, buffers, buffer_count);
}
