#include "nfs_client/session.h"

#include "nfs/wire/session_operations.h"

namespace reelfs::nfs_client {
namespace {

// What Linux asks for.
constexpr NfsChannelAttributes kForeChannel{0, 1049620, 1049480, 7584, 8, 64};
constexpr NfsChannelAttributes kBackChannel{0, 4096, 4096, 0, 2, 16};
constexpr Duration kLeaseRenewalInterval = kNfsLeaseDuration / 3;
constexpr Duration kDelayedCallRetryDelay = 100ms;

}  // namespace

Task<Result<std::unique_ptr<Session>>> Session::create_session(RecordNetwork& network,
                                                               Options options) {
  auto session = std::make_unique<Session>(network, std::move(options));
  // A late copy of EXCHANGE_ID replaces the unconfirmed client id (RFC 8881, section 18.35.4), and
  // CREATE_SESSION then fails. Linux also starts again.
  Status status = co_await session->establish_session();
  while (has_error(status, ErrorCode::kSessionExpired) && !session->has_expired()) {
    status = co_await session->establish_session();
  }
  CO_RETURN_IF_ERROR(std::move(status));
  session->tasks_.spawn_task(session->renew_lease());
  co_return session;
}

Task<Status> Session::establish_session() {
  const std::string owner = fmt::format("reelfs test client {:x}", get_loop().generate_random());
  CO_ASSIGN_OR_RETURN(
      CompoundReply reply,
      co_await call_compound(encode_operations(nfs::ExchangeIdOperation{.owner = owner})));
  CO_ASSIGN_OR_RETURN(const auto client, reply.read_result<nfs::ExchangeIdOperation>());
  const nfs::CreateSessionOperation creation{.client = client.client,
                                             .sequence = client.sequence,
                                             .flags = nfs::kSessionPersistent,
                                             .fore_channel = kForeChannel,
                                             .back_channel = kBackChannel,
                                             .callback_security = {{}}};
  CO_ASSIGN_OR_RETURN(reply, co_await call_compound(encode_operations(creation)));
  CO_ASSIGN_OR_RETURN(const auto session, reply.read_result<nfs::CreateSessionOperation>());
  id_ = session.session;
  CO_ASSIGN_OR_RETURN(reply, co_await call_operations(nfs::ReclaimCompleteOperation{}));
  if (reply.get_status() == NfsStatus::kCompleteAlready) co_return Status();
  co_return reply.skip_results<nfs::ReclaimCompleteOperation>();
}

// The results are ignored, because a resent call finds its object already destroyed.
Task<Status> Session::close_session() {
  const Semaphore::Permit permit = co_await slot_.acquire();
  tasks_.cancel_tasks();
  CO_RETURN_IF_ERROR(co_await call_compound(encode_operations(nfs::DestroySessionOperation{id_})));
  CO_RETURN_IF_ERROR(
      co_await call_compound(encode_operations(nfs::DestroyClientIdOperation{id_.client})));
  co_return Status();
}

Task<> Session::renew_lease() {
  while (!has_expired_) {
    const uint32_t previous_sequence = sequence_;
    co_await sleep_for(kLeaseRenewalInterval);
    if (sequence_ == previous_sequence) static_cast<void>(co_await call_sequence({}, 0, false));
  }
}

void Session::count_call(std::initializer_list<nfs::Opcode> opcodes) {
  const auto* const main_opcode = std::ranges::find_if(opcodes, [](nfs::Opcode opcode) {
    using enum nfs::Opcode;
    return opcode != kPutHandle && opcode != kSaveHandle && opcode != kGetAttributes;
  });
  ++call_counts_[main_opcode != opcodes.end() ? *main_opcode : nfs::Opcode::kGetAttributes];
}

bool Session::should_cache_reply(nfs::Opcode opcode) {
  using enum nfs::Opcode;
  constexpr std::array kOpcodes{kClose,  kCreate, kLink,   kLock,          kOpen,
                                kRemove, kRename, kUnlock, kSetAttributes, kReclaimComplete};
  return std::ranges::count(kOpcodes, opcode) > 0;
}

// As in Linux, NFS4ERR_DELAY of SEQUENCE repeats the request, and that of a later operation makes a
// new one.
Task<Result<CompoundReply>> Session::call_sequence(std::string operations, uint32_t operation_count,
                                                   bool should_cache) {
  const Semaphore::Permit permit = co_await slot_.acquire();
  while (true) {
    const std::string sequence = encode_operations(nfs::SequenceOperation{
        .session = id_, .sequence = sequence_ + 1, .should_cache_reply = should_cache});
    CO_ASSIGN_OR_RETURN(CompoundReply reply,
                        co_await call_compound(sequence, operations, operation_count));
    const Status status = reply.skip_results<nfs::SequenceOperation>();
    if (status) ++sequence_;
    has_expired_ |= reply.get_status() == NfsStatus::kBadSession;
    if (reply.get_status() != NfsStatus::kDelay) {
      CO_RETURN_IF_ERROR(status);
      co_return reply;
    }
    co_await sleep_for(kDelayedCallRetryDelay);
  }
}

Task<Result<CompoundReply>> Session::call_compound(std::string_view first_operation,
                                                   std::string_view other_operations,
                                                   uint32_t other_operation_count) {
  std::string record = rpc_.begin_call();
  nfs::XdrEncoder(record).write_values(std::string_view(), nfs::kNfsMinorVersion,
                                       other_operation_count + 1);
  record.append(first_operation).append(other_operations);
  CO_ASSIGN_OR_RETURN(Bytes results, co_await rpc_.finish_call(std::move(record)));
  co_return CompoundReply(std::move(results));
}

}  // namespace reelfs::nfs_client
