#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

using NfsStoppedClock = NfsTest;

// As in a paused virtual machine, the node's monotonic clock omits the pause.
TEST_F(NfsStoppedClock, OpenOfAFileThatWasReclaimedDuringAPauseIsRepeated) {
  SimulatedHost& host = cluster_.get_host(NodeId(0));
  const auto set_paused = [&](bool is_paused) {
    host.get_process()->set_paused(is_paused);
    host.set_clock_rate(is_paused ? 0 : 1);
  };
  const InodeId inode = native_.create_file(kRootInode, "frame");
  nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), OpenOperation{.name = "frame"}).record);
  ASSERT_TRUE(simulator_.run_until([&] { return get_coverage("nfs.open_awaits_log") > 0; }, 1s));
  simulator_.get_network().isolate_host(host);
  set_paused(true);
  remove_natively("frame");
  simulator_.run_for(30s);
  ASSERT_TRUE(has_error(native_.run_task(session_.call(GetAttributesRequest{inode})),
                        ErrorCode::kStaleInode));
  simulator_.get_network().heal_partitions();
  set_paused(false);

  const std::optional<Bytes> record = nfs_.receive_record();
  ASSERT_TRUE(record);
  XdrDecoder decoder(record->get_view());
  AcceptedReplyHeader header;
  NfsStatus status{};
  decoder.transfer_values(header, status);
  EXPECT_EQ(status, NfsStatus::kDelay);
}

}  // namespace
}  // namespace reelfs::nfs
