#include "rpc/overdue_request_limiter.h"

#include "rpc/handler.h"
#include "runtime/test_hooks.h"

namespace reelfs::rpc {

OverdueRequestLimiter::RunningRequest::RunningRequest(OverdueRequestLimiter& limiter,
                                                      std::optional<ShardId> shard,
                                                      IncomingCall* call)
    : limiter_(limiter),
      shard_(shard.value_or(ShardId())),
      call_(call),
      start_tick_(limiter.tick_) {
  if (!shard) return;
  limiter_.requests_.push_back(*this);
  if (limiter_.timer_ == TimerId()) limiter_.schedule_tick();
}

OverdueRequestLimiter::RunningRequest::~RunningRequest() {
  if (!is_overdue_) return;
  const size_t count = limiter_.overdue_counts_[shard_]--;
  if (count == kMaximumOverdueCount) limiter_.refusals_.notify_all();
  if (count == 1) limiter_.overdue_counts_.erase(shard_);
}

OverdueRequestLimiter::~OverdueRequestLimiter() {
  if (timer_ != TimerId()) loop_->cancel_timer(timer_);
}

bool OverdueRequestLimiter::is_at_limit(ShardId shard) const {
  const auto entry = overdue_counts_.find(shard);
  return entry != overdue_counts_.end() && entry->second >= kMaximumOverdueCount;
}

Task<Error> OverdueRequestLimiter::wait_for_refusal(ShardId shard) {
  record_coverage("rpc.overdue_limit_reached");
  co_await refusals_.wait_for(kRefusalDelay);
  co_return Error{ErrorCode::kUnavailable,
                  fmt::format("shard {} has at least {} overdue requests of this method", shard,
                              kMaximumOverdueCount)};
}

void OverdueRequestLimiter::schedule_tick() {
  loop_ = &get_loop();
  timer_ = loop_->start_timer(kTickInterval, [this] { advance_tick(); });
}

void OverdueRequestLimiter::advance_tick() {
  ++tick_;
  while (!requests_.empty() && tick_ - requests_.front().start_tick_ >= kOverdueTickCount) {
    RunningRequest& request = requests_.front();
    requests_.pop_front();
    request.is_overdue_ = true;
    ++overdue_counts_[request.shard_];
    if (request.call_ != nullptr) request.call_->release_charge();
  }
  timer_ = TimerId();
  if (!requests_.empty()) schedule_tick();
}

}  // namespace reelfs::rpc
