#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "nfs/session_cache.h"
#include "runtime/future.h"

namespace reelfs::nfs {

// Which lane of a node has the back channel of each session. Thread-safe.
class BackChannelDirectory {
 public:
  // Takes an encoded callback operation, on any thread.
  using Sender = std::function<void(std::string)>;
  // A lane and one of its connections.
  using ChannelId = std::pair<const EventLoop*, ConnectionId>;

  void add_channel(const NfsSessionId& session, ChannelId id, Sender sender);
  // Does nothing if the session has got another channel since.
  void remove_channel(const NfsSessionId& session, ChannelId id);
  // Returns an empty function if this node has no channel.
  Sender find_sender(const NfsSessionId& session);

 private:
  std::mutex mutex_;
  absl::btree_map<NfsSessionId, std::pair<ChannelId, Sender>> channels_;
};

// The back channels on the connections of one lane. Callbacks are hints, so each is tried only a
// few times.
class BackChannels {
 public:
  using RecordSender = std::function<void(ConnectionId, std::string)>;

  BackChannels(ShardRouter& router, BackChannelDirectory& directory, RecordSender send_record)
      : router_(router), directory_(directory), send_record_(std::move(send_record)) {}

  // Replaces the session's previous connection, and the connection's previous session.
  void bind_connection(const NfsSessionId& session, ConnectionId connection);
  void unbind_connection(ConnectionId connection);
  // Sends the encoded `operation` through the lane, of any node, that has the back channel.
  Task<> send_callback(NfsSessionId session, std::string operation);
  // `record` is an RPC reply.
  void accept_reply(ConnectionId connection, std::string_view record);

 private:
  struct Channel {
    NfsSessionId session;
    Semaphore slot{1};
    uint32_t transaction_id = 0;
    // The status of CB_SEQUENCE in the reply to transaction_id.
    Future<NfsStatus> reply;
    TaskScope tasks;
  };

  void start_callback(ConnectionId connection, std::string operation);
  Task<Status> run_callback(ConnectionId connection, Channel& channel, std::string operation);

  EventLoop& loop_ = get_loop();
  ShardRouter& router_;
  BackChannelDirectory& directory_;
  RecordSender send_record_;
  std::map<ConnectionId, Channel> channels_;
};

}  // namespace reelfs::nfs
