#include "runtime/read_coalescer.h"
#include "support/simulated_test.h"

namespace reelfs {
namespace {

using ReadRefusalTest = SimulatedTest;

Task<Result<int>> fail_after_timeout(int /*key*/) {
  co_await sleep_for(3s);
  co_return make_error(ErrorCode::kUnavailable);
}

CO_TEST_F(ReadRefusalTest, CoalescedReadDoesNotWaitForSecondTimeout) {
  ReadCoalescer<int, Result<int>> coalescer(fail_after_timeout);
  const auto first = start_on_loop(get_simulated_loop(), coalescer.read_value(1));
  const auto second = start_on_loop(get_simulated_loop(), coalescer.read_value(1));
  CO_ASSERT_TRUE(co_await second.wait_for(4s));
  EXPECT_TRUE(has_error(co_await first.get_value(), ErrorCode::kUnavailable));
  EXPECT_TRUE(has_error(co_await second.get_value(), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace reelfs
