// Runs each fuzz target on its seeds and on a fixed sequence of mutations, without libFuzzer.
#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "fuzz/fuzz_targets.h"

namespace reelfs::fuzz {
namespace {

// Most bytes of the formats are varints, so most mutations replace one by another.
void mutate_input(std::string& input, std::mt19937_64& random) {
  const size_t offset = random() % input.size();
  const uint64_t power_of_two = uint64_t{1} << (random() % 64);
  switch (random() % 8) {
    case 0:
      input.resize(offset + 1);
      break;
    case 1:
      input[offset] = static_cast<char>(random());
      break;
    case 2:
      input.replace(offset, 1, encode_value(UINT64_MAX - (random() % 2)));
      break;
    case 3:
    case 4:
      input.replace(offset, 1, encode_value(power_of_two - (random() % 2)));
      break;
    default:
      input[offset] = static_cast<char>(input[offset] ^ (1 << (random() % 3)));
  }
}

class FuzzReplayTest : public testing::TestWithParam<FuzzTarget> {};

TEST_P(FuzzReplayTest, AcceptsItsSeedsAndSurvivesTheirMutations) {
  const FuzzTarget& target = GetParam();
  const std::vector<std::string> seeds = target.make_seeds();
  for (const std::string& seed : seeds) EXPECT_TRUE(target.run_input(seed));
  std::mt19937_64 random(target.replay_count);
  size_t accepted_count = 0;
  for (size_t index = 0; index < target.replay_count; ++index) {
    std::string input = seeds[index % seeds.size()];
    for (size_t count = 1 + (random() % 3); count > 0; --count) mutate_input(input, random);
    accepted_count += target.run_input(input) ? 1 : 0;
  }
  EXPECT_GT(accepted_count, target.replay_count / 50);
  EXPECT_LT(accepted_count, target.replay_count);
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzReplayTest, testing::ValuesIn(list_fuzz_targets()),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace reelfs::fuzz
