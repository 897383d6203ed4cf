#include "nfs_client/rpc_client.h"

#include "nfs/wire/onc_rpc.h"
#include "nfs/wire/xdr.h"

namespace reelfs::nfs_client {
namespace {

constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kMaximumSilenceTimeout = 16s;

}  // namespace

RpcClient::RpcClient(RecordNetwork& network, Options options)
    : network_(network),
      options_(std::move(options)),
      credential_(nfs::encode_xdr(nfs::SystemCredential{
          .machine_name = "reelfs", .user = options_.user.value, .group = options_.group.value})),
      address_index_(get_loop().generate_random()),
      transaction_id_(get_loop().generate_random()) {}

std::string RpcClient::begin_call() {
  return nfs::encode_xdr(nfs::CallHeader{.transaction_id = ++transaction_id_,
                                         .credential = {nfs::AuthFlavor::kSystem, credential_}});
}

Task<Result<Bytes>> RpcClient::finish_call(std::string record) {
  reply_.reset();
  Duration silence_timeout = options_.silence_timeout;
  for (size_t attempt_count = 0; !reply_; ++attempt_count) {
    if (attempt_count > 0 && !options_.should_resend) {
      co_return make_error(ErrorCode::kUnavailable, "the NFS connection ended without a reply");
    }
    if (attempt_count > options_.addresses.size()) co_await sleep_for(kReconnectDelay);
    if (!connection_) open_connection();
    connection_->send_frame(record);
    co_await wait_for_reply(silence_timeout);
  }
  nfs::XdrDecoder decoder(reply_->get_view());
  const auto header = decoder.read_value<nfs::AcceptedReplyHeader>();
  if (!decoder.is_valid() || header.reply_status != nfs::ReplyStatus::kAccepted ||
      header.status != nfs::AcceptStatus::kSuccess) {
    co_return make_error(ErrorCode::kIoError, "the NFS server did not accept the RPC call");
  }
  co_return reply_->get_slice(reply_->size() - decoder.get_remaining_input().size());
}

void RpcClient::open_connection() {
  ++connection_count_;
  connection_ =
      network_.connect_to(options_.addresses[++address_index_ % options_.addresses.size()]);
  connection_->start_receiving(
      {.on_frame = [this](Bytes record) { accept_record(std::move(record)); },
       .on_close =
           [this](const Error& /*cause*/) {
             events_.notify_all();
             connection_.reset();
           }});
}

void RpcClient::accept_record(Bytes record) {
  nfs::XdrDecoder decoder(record.get_view());
  if (reply_ || decoder.read_value<uint32_t>() != transaction_id_) return;
  reply_ = std::move(record);
  events_.notify_all();
}

// Returns with a reply or without a connection.
Task<> RpcClient::wait_for_reply(Duration& silence_timeout) {
  if (co_await events_.wait_for(silence_timeout)) co_return;
  silence_timeout = std::min(2 * silence_timeout, kMaximumSilenceTimeout);
  connection_.reset();
}

}  // namespace reelfs::nfs_client
