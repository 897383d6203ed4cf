// Two clients with one owner and one address, of which the first has no opens. They are either two
// machines behind a proxy, or two boots of one machine.
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsClonedMachine : public NfsTest {
 protected:
  void set_first_node_paused(bool is_paused) {
    cluster_.get_host(NodeId(0)).get_process()->set_paused(is_paused);
  }

  NfsClient old_connection_{cluster_, "127.0.0.10"};
};

TEST_F(NfsClonedMachine, ResendGetsItsFirstReplyAfterTheMountOfAClone) {
  uint64_t boot_verifier = 1;
  for (const Duration idle_time : {0s, 100s}) {
    const std::string name = std::to_string(boot_verifier);
    const auto call = nfs_.make_call(PutRootHandleOperation(), CreateOperation{.name = name});
    ASSERT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
    simulator_.run_for(idle_time);
    nfs_.start_session(++boot_verifier);
    nfs_.connect_to(NodeId(1));
    EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk) << idle_time / 1s << " s";
  }
}

// A proxy can deliver a request arbitrarily late, so no timeout of the server applies.
TEST_F(NfsClonedMachine, LateRemovalOfTheEarlierBootIsRefused) {
  native_.create_file(kRootInode, "frame");
  ASSERT_EQ(old_connection_.send_call(nfs_.make_call()).status, NfsStatus::kOk);
  const auto removal = nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"frame"});
  nfs_.start_session(/*boot_verifier=*/2);
  EXPECT_NE(old_connection_.send_call(removal).status, NfsStatus::kOk);
  EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"frame"}).status,
            NfsStatus::kOk);
}

TEST_F(NfsClonedMachine, TruncatingOpenOfTheEarlierBootDoesNotRunAfterAPause) {
  const std::string zero_size = encode_xdr(uint64_t{0});
  OpenOperation open = NfsClient::make_open("frame");
  open.attributes = {{Attribute::kSize}, zero_size};
  ASSERT_EQ(old_connection_.send_call(nfs_.make_call()).status, NfsStatus::kOk);
  set_first_node_paused(true);
  old_connection_.send_record(nfs_.make_call(PutRootHandleOperation(), open).record);
  simulator_.run_for(10s);
  nfs_.connect_to(NodeId(1));
  nfs_.start_session(/*boot_verifier=*/2);
  const OpenedFile frame = nfs_.open_file("frame");
  nfs_.write_file(frame, 0, "pixels");
  set_first_node_paused(false);
  simulator_.run_for(10s);
  EXPECT_EQ(nfs_.read_file(frame), "pixels");
}

}  // namespace
}  // namespace reelfs::nfs
