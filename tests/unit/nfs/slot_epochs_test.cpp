#include "nfs/slot_epochs.h"

#include "support/simulated_test.h"

namespace reelfs::nfs {
namespace {

using SlotEpochDirectoryTest = SimulatedTest;

CO_TEST_F(SlotEpochDirectoryTest, NewSessionVisitsAConstantNumberOfEntries) {
  constexpr uint64_t kSessionCount = 8000;
  SlotEpochDirectory directory;
  std::vector<std::shared_ptr<SlotEpochs>> epochs;
  for (uint64_t index = 0; index < kSessionCount; ++index) {
    epochs.push_back(directory.get_slot_epochs({SessionId(index)}));
    if (index % 2 == 1) epochs.back().reset();
  }
  EXPECT_LE(simulator_.get_hooks().get_coverage_count("nfs.slot_epochs_visited"),
            2 * kSessionCount);
  for (uint64_t index = 0; index < kSessionCount; index += 2)
    EXPECT_EQ(directory.get_slot_epochs({SessionId(index)}), epochs[index]);
  co_return;
}

}  // namespace
}  // namespace reelfs::nfs
