#include "checker/workloads/worker.h"

#include <cstring>

namespace reelfs::checker {

void Worker::enable_nfs(RecordNetwork& network, std::vector<std::string> addresses) {
  nfs_network_ = &network;
  // A short timeout makes copies of a request race.
  nfs_options_ = {std::move(addresses), get_credentials().user, get_credentials().group,
                  random_.choose_value<Duration>({5ms, 250ms, 2s})};
}

Task<Status> Worker::open_session() {
  CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_));
  if (nfs_network_ == nullptr) co_return Status();
  CO_ASSIGN_OR_RETURN(nfs_session_,
                      co_await nfs_client::Session::create_session(*nfs_network_, nfs_options_));
  co_return Status();
}

Task<Status> Worker::close_session() {
  if (nfs_session_) CO_RETURN_IF_ERROR(co_await nfs_session_->close_session());
  co_return co_await session_->close_session();
}

bool Worker::has_session_ended() const {
  return session_->has_ended() || (nfs_session_ && nfs_session_->has_expired());
}

const nfs_client::Object* Worker::find_nfs_object(InodeId inode) const {
  const auto found = run_.nfs_objects.find(inode);
  return nfs_session_ && found != run_.nfs_objects.end() ? &found->second : nullptr;
}

Task<bool> Worker::wait_for_next_step() {
  constexpr uint64_t kMaximumBurstLength = 6;
  constexpr Duration kMaximumStartJitter = 1ms;
  if (remaining_burst_length_ == 0) {
    remaining_burst_length_ = random_.generate_between(1, kMaximumBurstLength);
    Duration delay = random_.generate_duration({}, kMaximumStartJitter);
    if (run_.burst_period > Duration()) {
      delay += run_.burst_period - run_.recorder.get_time() % run_.burst_period;
    }
    co_await sleep_for(delay);
  }
  --remaining_burst_length_;
  co_return !run_.is_stopping && !has_session_ended();
}

Bytes Worker::generate_data(size_t length) {
  std::string data(length, '\0');
  for (size_t offset = 0; offset < length; offset += sizeof(uint64_t)) {
    const uint64_t bits = random_.generate_bits();
    std::memcpy(data.data() + offset, &bits, std::min(sizeof(bits), length - offset));
  }
  return Bytes(std::move(data));
}

Task<Outcome> Worker::record_operation(ScopeId scope, Call call, Task<Outcome> task) {
  const OperationIndex index = begin_operation(scope, std::move(call));
  Outcome outcome = co_await task;
  run_.recorder.finish_operation(index, outcome);
  co_return outcome;
}

}  // namespace reelfs::checker
