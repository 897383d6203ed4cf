#include "fuse/restart/restart_request.h"

#include <sys/uio.h>
#include <sys/xattr.h>

#include <array>

#include "base/codec.h"
#include "fuse/kernel/kernel_request.h"
#include "fuse/mount_state.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::fuse {
namespace {

// The kernel checks no permission for this namespace.
constexpr const char* kRestartAttribute = "system.reelfs.restart";
constexpr size_t kRestartReplyCapacity = 4096;

Status check_restart_request(const MountState& state, uid_t user) {
  if (user != 0 && user != geteuid())
    return make_error(ErrorCode::kNotPermitted, "user {} is neither root nor its user", user);
  if (state.is_stopping) return make_error(ErrorCode::kInterrupted, "it is being stopped");
  if (state.restart_request_id)
    return make_error(ErrorCode::kAlreadyExists, "another restart is running");
  if (state.lost_locks.is_active()) {
    return make_error(ErrorCode::kSessionExpired,
                      "a file has a lock of an expired session; close it first");
  }
  return {};
}

}  // namespace

Status request_restart(const std::string& mount_point) {
  std::string reply(kRestartReplyCapacity, '\0');
  const ssize_t size = getxattr(mount_point.c_str(), kRestartAttribute, reply.data(), reply.size());
  if (size < 0 && (errno == ENODATA || errno == ENOTSUP)) {
    return make_error(ErrorCode::kNotSupported, "{} is not a mount of reelfs 0.5.0 or later",
                      mount_point);
  }
  if (size < 0) return make_system_error("reach the daemon of", mount_point);
  reply.resize(size);
  ASSIGN_OR_RETURN(const Status status, decode_value<Status>(reply));
  if (status) return {};
  return make_error(status.error().code, "the daemon of {} was not replaced: {}", mount_point,
                    describe_error(status.error()));
}

bool try_accept_restart_request(MountState& state, std::string_view request) {
  const fuse_in_header header = parse_request_header(request.data());
  if (header.opcode != FUSE_GETXATTR) return false;
  // getfattr first asks for the size.
  if (parse_request_body<fuse_getxattr_in>(request.data()).size != kRestartReplyCapacity)
    return false;
  request.remove_prefix(sizeof(header) + sizeof(fuse_getxattr_in));
  if (request.substr(0, request.find('\0')) != kRestartAttribute) return false;
  if (const Status status = check_restart_request(state, header.uid); !status) {
    reply_to_restart_request(state.kernel.get_descriptor(), header.unique, status);
  } else {
    state.restart_request_id = header.unique;
    kill(getpid(), kRestartSignal);
  }
  return true;
}

void reply_to_restart_request(int device_descriptor, uint64_t request_id, Status status) {
  if (!status) {
    status = make_error(status.error().code, "{:.{}}", describe_error(status.error()),
                        kRestartReplyCapacity / 8);
  }
  std::string body = encode_value(status);
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + body.size()),
                         .unique = request_id};
  const std::array<iovec, 2> buffers = {{{&header, sizeof(header)}, {body.data(), body.size()}}};
  std::ignore = writev(device_descriptor, buffers.data(), buffers.size());
}

}  // namespace reelfs::fuse
