// An NFSv4.1 client for benchmarks and tests.
#pragma once

#include <map>

#include "nfs/wire/onc_rpc.h"
#include "nfs_client/compound_reply.h"
#include "nfs_client/rpc_client.h"
#include "runtime/semaphore.h"
#include "runtime/task_scope.h"

namespace reelfs::nfs_client {

// One client machine: a client id, a session of which it uses one slot, and a connection. A call
// that is cancelled leaves the session unusable.
class Session {
 public:
  static Task<Result<std::unique_ptr<Session>>> create_session(RecordNetwork& network,
                                                               Options options);
  Session(RecordNetwork& network, Options options) : rpc_(network, std::move(options)) {}

  [[nodiscard]] SessionId get_client_id() const { return id_.client; }
  [[nodiscard]] bool has_expired() const { return has_expired_; }
  [[nodiscard]] uint64_t get_connection_count() const { return rpc_.get_connection_count(); }
  // Returns the calls since the last use, by their main operation.
  std::map<nfs::Opcode, uint64_t> take_call_counts() { return std::exchange(call_counts_, {}); }
  Task<Status> close_session();

  // Sends SEQUENCE and `operations`. The reply is positioned after the result of SEQUENCE.
  template <typename... Operations>
  Task<Result<CompoundReply>> call_operations(const Operations&... operations) {
    count_call({Operations::kOpcode...});
    return call_sequence(encode_operations(operations...), sizeof...(operations),
                         (should_cache_reply(Operations::kOpcode) || ...));
  }

 private:
  template <typename... Operations>
  static std::string encode_operations(const Operations&... operations) {
    std::string output;
    (nfs::XdrEncoder(output).write_values(Operations::kOpcode, operations), ...);
    return output;
  }
  static bool should_cache_reply(nfs::Opcode opcode);
  void count_call(std::initializer_list<nfs::Opcode> opcodes);

  Task<Status> establish_session();
  Task<> renew_lease();
  Task<Result<CompoundReply>> call_sequence(std::string operations, uint32_t operation_count,
                                            bool should_cache);
  Task<Result<CompoundReply>> call_compound(std::string_view first_operation,
                                            std::string_view other_operations = {},
                                            uint32_t other_operation_count = 0);

  RpcClient rpc_;
  NfsSessionId id_;
  uint32_t sequence_ = 0;
  Semaphore slot_{1};
  bool has_expired_ = false;
  std::map<nfs::Opcode, uint64_t> call_counts_;
  TaskScope tasks_;
};

}  // namespace reelfs::nfs_client
