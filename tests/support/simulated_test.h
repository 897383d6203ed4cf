// GoogleTest support for tests that run on the simulated runtime.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/result.h"
#include "runtime/simulated/simulator.h"

namespace reelfs {

// A fixture whose members, and those of derived fixtures, are constructed on the test loop.
class SimulatedTest : public testing::Test {
 protected:
  // --gtest_random_seed selects another schedule. Its default is 0.
  explicit SimulatedTest(uint64_t seed = 1) : simulator_(seed + GTEST_FLAG_GET(random_seed)) {}

  Simulator simulator_;
};

// Polls `condition`. Returns false if it is still false after `timeout`.
inline Task<bool> wait_until(std::function<bool()> condition, Duration timeout) {
  const TimePoint deadline = get_loop().get_time() + timeout;
  while (!condition()) {
    if (get_loop().get_time() >= deadline) co_return false;
    co_await sleep_for(1ms);
  }
  co_return true;
}

template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result.has_value()) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "error: " << describe_error(result.error());
}

}  // namespace reelfs

// NOLINTBEGIN(bugprone-macro-parentheses)
// Defines a test whose body is a coroutine on the test loop. `fixture` derives from SimulatedTest.
#define CO_TEST_F(fixture, name)                           \
  class fixture##name##Coroutine : public fixture {        \
   protected:                                              \
    ::reelfs::Task<> run_body();                           \
  };                                                       \
  GTEST_TEST_(fixture, name, fixture##name##Coroutine,     \
              ::testing::internal::GetTypeId<fixture>()) { \
    simulator_.run_task(run_body());                       \
  }                                                        \
  ::reelfs::Task<> fixture##name##Coroutine::run_body()

// The ASSERT_ macros cannot be used in coroutines. These replace them in a Task<void>.
#define CO_ASSERT_TRUE(...)                                     \
  do {                                                          \
    const ::testing::AssertionResult co_assertion(__VA_ARGS__); \
    EXPECT_TRUE(co_assertion) << #__VA_ARGS__;                  \
    if (!co_assertion) co_return;                               \
  } while (false)
#define CO_ASSERT_OK(...) CO_ASSERT_TRUE(::reelfs::is_ok(__VA_ARGS__))
#define REELFS_CO_ASSERT_AND_ASSIGN(result, target, ...) \
  auto result = (__VA_ARGS__);                           \
  CO_ASSERT_OK(result);                                  \
  target = std::move(*result)
// `target` is an lvalue or a declaration.
#define CO_ASSERT_OK_AND_ASSIGN(target, ...) \
  REELFS_CO_ASSERT_AND_ASSIGN(REELFS_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
