#include "storage/lane_context.h"
#include "support/simulated_test.h"
#include "support/single_voter_store.h"

namespace reelfs::storage {
namespace {

class TransferSpaceTest : public SimulatedTest {
 protected:
  SingleVoterStore store_{simulator_};
  LaneContext lane_{store_.get_node().get_storage(), LaneIndex(0)};
};

CO_TEST_F(TransferSpaceTest, OnlyTheSnapshotOfAVoterMayUseTheMargin) {
  constexpr uint64_t kMebibyte = uint64_t{1} << 20;
  // The disk is low on space below 8 MiB. Its margin has 4 MiB, and it is out of space below 2 MiB.
  SimulatedDisk& disk = simulator_.get_test_process().get_host().get_data_disk();
  const uint64_t filler_bytes = 59 * kMebibyte - disk.get_used_bytes();
  CO_ASSERT_OK(
      disk.open_file("filler", OpenMode::kCreateIfMissing).value()->set_size(filler_bytes));
  disk.set_capacity(64 * kMebibyte);
  co_await lane_.measure_space();
  const auto can_reserve = [&](uint64_t byte_count, bool is_voter) {
    if (!lane_.try_reserve_transfer_bytes(byte_count, /*has_low_space_permit=*/true, is_voter))
      return false;
    lane_.release_transfer_bytes(byte_count);
    return true;
  };
  EXPECT_TRUE(can_reserve(kMebibyte / 2, /*is_voter=*/false));
  EXPECT_FALSE(can_reserve(2 * kMebibyte, /*is_voter=*/false));
  EXPECT_TRUE(can_reserve(2 * kMebibyte, /*is_voter=*/true));
  EXPECT_FALSE(can_reserve(4 * kMebibyte, /*is_voter=*/true));
}

}  // namespace
}  // namespace reelfs::storage
