#include "fuse/kernel/overflow_pool.h"

#include <pthread.h>

#include <memory>
#include <tuple>

namespace reelfs::fuse {
namespace {

struct OverflowCall {
  Callback work;
  Callback completion;
  EventLoop* loop = nullptr;
};

void* run_overflow_call(void* argument) {
  std::unique_ptr<OverflowCall> call(static_cast<OverflowCall*>(argument));
  call->work();
  EventLoop& loop = *call->loop;
  loop.post_from_any_thread([call = std::move(call), thread = pthread_self()] {
    pthread_join(thread, nullptr);
    call->completion();
  });
  return nullptr;
}

}  // namespace

void OverflowPool::submit_work(Callback work, Callback completion) {
  auto call = std::make_unique<OverflowCall>(
      OverflowCall{std::move(work), std::move(completion), &get_loop()});
  pthread_t thread = {};
  if (permanent_work_count_ >= permanent_thread_count_ &&
      pthread_create(&thread, nullptr, run_overflow_call, call.get()) == 0) {
    std::ignore = call.release();
    return;
  }
  ++permanent_work_count_;
  permanent_pool_.submit_work(std::move(call->work),
                              [this, completion = std::move(call->completion)]() mutable {
                                --permanent_work_count_;
                                completion();
                              });
}

}  // namespace reelfs::fuse
