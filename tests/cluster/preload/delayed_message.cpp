// A library for LD_PRELOAD that delays one message of a mount daemon to the kernel. If the
// directory REELFS_DELAY_DIRECTORY has the file "delay-LENGTH", the next message of that length
// renames it to "delayed", and is sent when that file has been removed. That skips the replies with
// a timeout, which the daemon can request from itself at any time.
//
// The write of a reply returns at once, as if its caller had been woken and got no CPU time.
//
// "delay-fill" selects the next reply with an attribute timeout. A child process sends it, so the
// kernel also receives it while the daemon is stopped. That also holds for "delay-fill-NODE" and
// "delay-entry-NODE", which select the next entry of that node with and without an entry timeout.
#include <linux/fuse.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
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

bool claim_delay(const std::string& name) {
  return rename(format_control_path(name).c_str(), format_control_path("delayed").c_str()) == 0;
}

bool has_attribute_timeout(const fuse_out_header& header, const iovec& body) {
  if (header.unique == 0) return false;
  if (body.iov_len == sizeof(fuse_attr_out))
    return static_cast<const fuse_attr_out*>(body.iov_base)->attr_valid_nsec != 0;
  return body.iov_len == sizeof(fuse_entry_out) &&
         static_cast<const fuse_entry_out*>(body.iov_base)->attr_valid_nsec != 0;
}

bool has_any_timeout(const fuse_out_header& header, const iovec& body) {
  return has_attribute_timeout(header, body) ||
         (header.unique != 0 && body.iov_len == sizeof(fuse_entry_out) &&
          static_cast<const fuse_entry_out*>(body.iov_base)->entry_valid_nsec != 0);
}

bool claim_entry_delay(const iovec& body) {
  if (body.iov_len != sizeof(fuse_entry_out)) return false;
  const auto& entry = *static_cast<const fuse_entry_out*>(body.iov_base);
  return claim_delay((entry.entry_valid_nsec != 0 ? "delay-fill-" : "delay-entry-") +
                     std::to_string(entry.nodeid));
}

}  // namespace

extern "C" ssize_t writev(int descriptor, const iovec* buffers, int buffer_count) {
  struct stat device = {};
  if (fstat(descriptor, &device) == 0 && S_ISCHR(device.st_mode) && buffer_count > 0 &&
      buffers[0].iov_len == sizeof(fuse_out_header)) {
    const auto& header = *static_cast<const fuse_out_header*>(buffers[0].iov_base);
    const bool is_fill =
        buffer_count == 2 &&
        ((has_attribute_timeout(header, buffers[1]) && claim_delay("delay-fill")) ||
         claim_entry_delay(buffers[1]));
    const bool has_timeout = buffer_count == 2 && has_any_timeout(header, buffers[1]);
    if (is_fill || (!has_timeout && claim_delay("delay-" + std::to_string(header.len)))) {
      std::string message;
      for (int index = 0; index < buffer_count; ++index) {
        message.append(static_cast<const char*>(buffers[index].iov_base), buffers[index].iov_len);
      }
      if (header.unique == 0) return send_after_delay(descriptor, message);
      if (!is_fill) {
        std::thread(send_after_delay, descriptor, message).detach();
      } else if (fork() == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        _exit(send_after_delay(descriptor, message) > 0 ? EXIT_SUCCESS : EXIT_FAILURE);
      }
      return header.len;
    }
  }
  return syscall(SYS_writev, descriptor, buffers, buffer_count);
}
