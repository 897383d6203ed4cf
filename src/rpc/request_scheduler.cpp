#include "rpc/request_scheduler.h"

namespace reelfs::rpc {

bool RequestScheduler::try_join_batch() {
  if (remaining_batch_size_ == 0) return false;
  --remaining_batch_size_;
  return true;
}

void RequestScheduler::queue_request(MethodId method, const ServerConnection* connection,
                                     Callback start_request) {
  if (requests_.is_empty()) schedule_next_batch();
  requests_.push_item(method, connection, std::move(start_request));
}

void RequestScheduler::schedule_next_batch() {
  batch_timer_ = loop_.start_timer(Duration(), [this] { start_next_batch(); });
}

void RequestScheduler::start_next_batch() {
  remaining_batch_size_ = kBatchSize;
  while (!requests_.is_empty() && try_join_batch()) requests_.pop_item()();
  if (!requests_.is_empty()) schedule_next_batch();
}

}  // namespace reelfs::rpc
