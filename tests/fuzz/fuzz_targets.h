// The decoders of network and disk input, as functions of one byte string. libFuzzer (`make fuzz`)
// and fuzz_replay_test run the same functions. A function aborts if it finds a defect.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace reelfs::fuzz {

struct FuzzTarget {
  std::string_view name;
  // Returns true if the input was valid enough to pass the outermost decoder.
  bool (*run_input)(std::string_view input) = nullptr;
  // Returns valid inputs.
  std::vector<std::string> (*make_seeds)() = nullptr;
  // The number of mutated inputs that fuzz_replay_test runs.
  size_t replay_count = 0;
};

std::vector<FuzzTarget> list_decoder_targets();
std::vector<FuzzTarget> list_acl_targets();
// These start a simulated node for each input.
std::vector<FuzzTarget> list_node_targets();

inline std::vector<FuzzTarget> list_fuzz_targets() {
  std::vector<FuzzTarget> targets = list_decoder_targets();
  for (const FuzzTarget& target : list_acl_targets()) targets.push_back(target);
  for (const FuzzTarget& target : list_node_targets()) targets.push_back(target);
  return targets;
}

}  // namespace reelfs::fuzz
