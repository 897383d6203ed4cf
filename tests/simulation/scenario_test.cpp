#include "simulation/scenario.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace reelfs::simulation {
namespace {

TEST(ScenarioTest, SameSeedReplaysExactly) {
  spdlog::set_level(spdlog::level::off);
  uint64_t previous_digest = 0;
  for (const uint64_t seed : {101, 102, 103}) {
    checker::History first_history;
    checker::History second_history;
    const ScenarioReport first = run_scenario({.seed = seed}, &first_history);
    const ScenarioReport second = run_scenario({.seed = seed}, &second_history);
    EXPECT_THAT(first.violations, testing::IsEmpty());
    EXPECT_GT(first.operation_count, 0);
    EXPECT_EQ(first.trace_digest, second.trace_digest) << "seed=" << seed;
    EXPECT_TRUE(encode_history(first_history) == encode_history(second_history));
    EXPECT_NE(first.trace_digest, std::exchange(previous_digest, first.trace_digest));
  }
}

}  // namespace
}  // namespace reelfs::simulation
