#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/types.h"
#include "runtime/record_network.h"
#include "runtime/task.h"
#include "runtime/wait_list.h"

namespace reelfs::nfs_client {

struct Options {
  // Numeric "host:port" addresses. The client starts at a random one.
  std::vector<std::string> addresses;
  UserId user;
  GroupId group;
  // Silence after which a call is resent on a new connection. It doubles with each such resend.
  Duration silence_timeout = 2s;
  // If false, a closed or silent connection fails the call with kUnavailable, after which the
  // session is unusable.
  bool should_resend = true;
};

// Calls COMPOUND on its own connection, one call at a time. Like a hard mount it never gives up: it
// resends the identical record after each reconnection. Unlike the kernel it changes the address.
class RpcClient {
 public:
  RpcClient(RecordNetwork& network, Options options);

  // Returns the start of a record, to which the caller appends the arguments.
  [[nodiscard]] std::string begin_call();
  // Returns the results that follow the reply header.
  Task<Result<Bytes>> finish_call(std::string record);
  // The number of connections that were opened.
  [[nodiscard]] uint64_t get_connection_count() const { return connection_count_; }

 private:
  void open_connection();
  void accept_record(Bytes record);
  Task<> wait_for_reply(Duration& silence_timeout);

  RecordNetwork& network_;
  Options options_;
  std::string credential_;
  size_t address_index_;
  uint64_t connection_count_ = 0;
  uint32_t transaction_id_;
  std::optional<Bytes> reply_;
  WaitList events_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace reelfs::nfs_client
