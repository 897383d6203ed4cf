#include "runtime/real/network/socket_acceptor.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <thread>

#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs {
namespace {

Task<std::string> accept_first_peer(FileDescriptor listener, Duration backlog_timeout) {
  SocketAcceptor acceptor(std::move(listener), backlog_timeout);
  co_return (co_await acceptor.wait_for_socket()).peer_address;
}

// Returns the index of the first accepted connection, among 100 that have waited for 100 ms or
// more. The peer has closed the first `closed_count` of them.
ptrdiff_t find_first_accepted_index(Duration backlog_timeout, size_t closed_count = 0) {
  const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1).value());
  FileDescriptor listener = open_listening_socket(address).value();
  std::vector<FileDescriptor> sockets(100);
  for (FileDescriptor& socket : sockets)
    socket = start_connecting(*resolve_address(address)).value();
  for (size_t index = 0; index < closed_count; ++index)
    shutdown(sockets[index].get_value(), SHUT_WR);
  std::this_thread::sleep_for(100ms);

  const auto process = RealProcess::create({}).value();
  const std::string peer_address = run_task_on_loop(
      process->create_loop("test"), accept_first_peer(std::move(listener), backlog_timeout));
  process->stop_threads();
  return std::ranges::find(sockets, peer_address, get_local_address) - sockets.begin();
}

TEST(SocketAcceptorTest, ClosesOverdueConnectionsUntilTheBacklogIsOneBatch) {
  EXPECT_EQ(find_first_accepted_index(20ms), 100 - 64);
  EXPECT_EQ(find_first_accepted_index(60min), 0);
}

TEST(SocketAcceptorTest, SkipsConnectionsThatThePeerHasClosed) {
  EXPECT_EQ(find_first_accepted_index(60min, /*closed_count=*/90), 90);
}

}  // namespace
}  // namespace reelfs
