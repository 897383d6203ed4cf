#include "fuse/restart/handover_channel.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "runtime/real/thread_pair_boost.h"

namespace reelfs::fuse {
namespace {

constexpr const char* kHandoverVariable = "REELFS_HANDOVER_DESCRIPTOR";

// `result` is that of send or recv.
Status check_channel_call(ssize_t result) {
  if (result > 0 || (result < 0 && errno == EINTR)) return {};
  if (result < 0 && errno == EAGAIN)
    return make_error(ErrorCode::kTimeout, "the other daemon has not answered in time");
  return make_error(ErrorCode::kUnavailable, "the other daemon has exited");
}

std::vector<char*> list_string_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

Result<std::pair<HandoverChannel, HandoverChannel>> HandoverChannel::create_pair() {
  std::array<int, 2> sockets = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_system_error("create", "a socket pair");
  return std::pair(HandoverChannel(FileDescriptor(sockets[0])),
                   HandoverChannel(FileDescriptor(sockets[1])));
}

void HandoverChannel::set_timeout(Duration timeout) {
  const timeval value = {.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(get_descriptor(), SOL_SOCKET, option, &value, sizeof(value));
}

Status HandoverChannel::send_message(std::string_view message) {
  const auto size = std::bit_cast<std::array<char, sizeof(uint64_t)>>(uint64_t{message.size()});
  RETURN_IF_ERROR(send_bytes({size.data(), size.size()}));
  return send_bytes(message);
}

Result<std::string> HandoverChannel::receive_message() {
  std::array<char, sizeof(uint64_t)> size = {};
  RETURN_IF_ERROR(receive_bytes(size.data(), size.size()));
  std::string message(std::bit_cast<uint64_t>(size), '\0');
  RETURN_IF_ERROR(receive_bytes(message.data(), message.size()));
  return message;
}

Status HandoverChannel::send_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t result = send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    RETURN_IF_ERROR(check_channel_call(result));
    if (result > 0) bytes.remove_prefix(result);
  }
  return {};
}

Status HandoverChannel::receive_bytes(char* bytes, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t result = recv(get_descriptor(), bytes + offset, size - offset, 0);
    RETURN_IF_ERROR(check_channel_call(result));
    if (result > 0) offset += result;
  }
  return {};
}

Result<DaemonCommand> read_daemon_command(const std::string& config_path) {
  // Unlike /proc/self/exe, this keeps a symbolic link, which an upgrade can redirect.
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* const executable = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  std::error_code error;
  DaemonCommand command{.executable = std::filesystem::absolute(executable, error)};
  if (!error) command.config_path = std::filesystem::absolute(config_path, error);
  if (error) return make_system_error("read", "the working directory", error.value());
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');)
    command.arguments.push_back(argument);
  return command;
}

Result<pid_t> spawn_successor(const HandoverOffer& offer, HandoverChannel channel) {
  std::vector<std::string> arguments = offer.command.arguments;
  std::vector environment = {fmt::format("{}={}", kHandoverVariable, channel.get_descriptor())};
  for (char** variable = environ; *variable != nullptr; ++variable)
    environment.emplace_back(*variable);
  end_thread_pair_boost();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor :
       {channel.get_descriptor(), offer.device_descriptor, offer.foreground_descriptor}) {
    // With equal descriptors, this clears FD_CLOEXEC.
    if (descriptor >= 0) posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
  }
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, offer.command.executable.c_str(), &actions, nullptr,
                  list_string_pointers(arguments).data(), list_string_pointers(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error("run", offer.command.executable, error_number);
  return process_id;
}

Result<std::optional<Predecessor>> connect_to_predecessor() {
  const char* const text = std::getenv(kHandoverVariable);
  if (text == nullptr) return std::nullopt;
  int socket = -1;
  if (!absl::SimpleAtoi(text, &socket))
    return make_error(ErrorCode::kInvalidArgument, "{}={} is no number", kHandoverVariable, text);
  unsetenv(kHandoverVariable);
  HandoverChannel channel{FileDescriptor(socket)};
  Result<HandoverOffer> offer = channel.receive_value<HandoverOffer>();
  if (!offer) {
    std::ignore = channel.send_value<Status>(make_error(offer.error()));
    return make_error(offer.error());
  }
  for (const int descriptor : {socket, offer->device_descriptor, offer->foreground_descriptor})
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return Predecessor{std::move(channel), std::move(*offer)};
}

}  // namespace reelfs::fuse
