#include "nfs/back_channels.h"

#include "nfs/messages.h"
#include "nfs/retry.h"
#include "nfs/wire/callback_operations.h"
#include "runtime/test_hooks.h"

namespace reelfs::nfs {
namespace {

constexpr Duration kCallbackTimeout = 2s;
constexpr int kMaximumCallbackAttemptCount = 3;
// Linux answers NFS4ERR_DELAY while it recovers an open, as for a home::SizeRefresh. After the
// timeout, its waiter asks again by itself.
constexpr Duration kInitialCallbackRetryDelay = 5ms;
constexpr Duration kMaximumCallbackRetryDelay = 500ms;
constexpr Duration kDelayedCallbackTimeout = 30s;

std::string encode_callback(uint32_t transaction_id, const NfsSessionId& session,
                            const home::CallbackState& state, std::string_view operation) {
  const CallHeader header{
      .transaction_id = transaction_id,
      .program = state.target.program,
      .version = kCallbackVersion,
      .credential = {state.target.credential.empty() ? AuthFlavor::kNone : AuthFlavor::kSystem,
                     state.target.credential}};
  const CallbackPrefix prefix{.minor_version = state.target.minor_version,
                              .sequence = {session, state.used_sequence + 1}};
  return encode_xdr(header, prefix).append(operation);
}

}  // namespace

void BackChannelDirectory::add_channel(const NfsSessionId& session, ChannelId id, Sender sender) {
  const std::lock_guard lock(mutex_);
  channels_[session] = {id, std::move(sender)};
}

void BackChannelDirectory::remove_channel(const NfsSessionId& session, ChannelId id) {
  const std::lock_guard lock(mutex_);
  const auto channel = channels_.find(session);
  if (channel != channels_.end() && channel->second.first == id) channels_.erase(channel);
}

BackChannelDirectory::Sender BackChannelDirectory::find_sender(const NfsSessionId& session) {
  const std::lock_guard lock(mutex_);
  const auto channel = channels_.find(session);
  return channel == channels_.end() ? Sender() : channel->second.second;
}

void BackChannels::bind_connection(const NfsSessionId& session, ConnectionId connection) {
  unbind_connection(connection);
  channels_[connection].session = session;
  directory_.add_channel(session, {&loop_, connection}, [this, connection](std::string operation) {
    loop_.post_from_any_thread([this, connection, operation = std::move(operation)] {
      start_callback(connection, operation);
    });
  });
  channels_[connection].tasks.spawn_task(call_shard(
      router_, get_home_shard(session.client),
      home::UpdateCallbackStateRequest{.session = session, .node = router_.get_own_node()}));
}

Task<> BackChannels::send_callback(NfsSessionId session, std::string operation) {
  if (const BackChannelDirectory::Sender send_operation = directory_.find_sender(session)) {
    send_operation(std::move(operation));
    co_return;
  }
  const auto state = co_await call_shard(router_, get_home_shard(session.client),
                                         home::UpdateCallbackStateRequest{session});
  if (!state || !state->node || router_.get_map().find_node(*state->node) == nullptr) co_return;
  static_cast<void>(co_await router_.call_node(*state->node, LaneIndex(),
                                               SendCallbackRequest{session, std::move(operation)},
                                               kFrontEndCallTimeout));
}

void BackChannels::unbind_connection(ConnectionId connection) {
  if (const auto node = channels_.extract(connection))
    directory_.remove_channel(node.mapped().session, {&loop_, connection});
}

void BackChannels::accept_reply(ConnectionId connection, std::string_view record) {
  XdrDecoder decoder(record);
  const auto reply = decoder.read_value<CallbackReply>();
  const auto channel = channels_.find(connection);
  if (channel == channels_.end() || channel->second.transaction_id != reply.header.transaction_id ||
      channel->second.reply.is_ready())
    return;
  const bool is_accepted = decoder.is_valid() &&
                           reply.header.reply_status == ReplyStatus::kAccepted &&
                           reply.header.status == AcceptStatus::kSuccess;
  channel->second.reply.set_value(is_accepted ? reply.sequence_status : NfsStatus::kBadXdr);
}

void BackChannels::start_callback(ConnectionId connection, std::string operation) {
  const auto channel = channels_.find(connection);
  if (channel == channels_.end()) return;
  channel->second.tasks.spawn_task(run_callback(connection, channel->second, std::move(operation)));
}

// The home shard logs a sequence after the client has used it, so the client is at most one ahead.
// It then takes the callback for a resend, and the next attempt has the right sequence.
Task<Status> BackChannels::run_callback(ConnectionId connection, Channel& channel,
                                        std::string operation) {
  const TimePoint deadline = get_loop().get_time() + kDelayedCallbackTimeout;
  Duration retry_delay = kInitialCallbackRetryDelay;
  const Semaphore::Permit permit = co_await channel.slot.acquire();
  const ShardId shard = get_home_shard(channel.session.client);
  home::UpdateCallbackStateRequest update{channel.session};
  for (int attempt_count = 0; attempt_count < kMaximumCallbackAttemptCount;) {
    CO_ASSIGN_OR_RETURN(const home::CallbackState state,
                        co_await call_shard(router_, shard, update));
    channel.reply = {};
    send_record_(connection,
                 encode_callback(++channel.transaction_id, channel.session, state, operation));
    if (!co_await channel.reply.wait_for(kCallbackTimeout)) break;
    const NfsStatus status = co_await channel.reply.get_value();
    if (status == NfsStatus::kDelay && get_loop().get_time() < deadline) {
      co_await sleep_for(retry_delay);
      retry_delay = std::min(2 * retry_delay, kMaximumCallbackRetryDelay);
      continue;
    }
    ++attempt_count;
    if (status == NfsStatus::kOk || status == NfsStatus::kUncachedReply ||
        status == NfsStatus::kFalseRetry) {
      update.used_sequence = state.used_sequence + 1;
    }
    if (status != NfsStatus::kOk) continue;
    record_coverage("nfs.callback_answered");
    CO_RETURN_IF_ERROR(co_await call_shard(router_, shard, update));
    co_return Status();
  }
  co_return make_error(ErrorCode::kUnavailable);
}

}  // namespace reelfs::nfs
