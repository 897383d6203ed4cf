// Lookups and attribute reads that a lane answers from its broker.
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsConfirmedRead : public NfsTest {
 protected:
  NfsStatus look_up_name(std::string_view name) {
    return nfs_
        .run_compound(PutRootHandleOperation(), LookupOperation{name},
                      GetAttributesOperation{{Attribute::kChange}})
        .status;
  }
  void cache_shot() {
    native_.create_directory(kRootInode, "shot");
    for (int count = 0; count < 4; ++count) {
      simulator_.run_for(1s);
      ASSERT_EQ(look_up_name("shot"), NfsStatus::kOk);
      ASSERT_EQ(look_up_name("moved"), NfsStatus::kNotFound);
    }
    ASSERT_GE(get_coverage("lease.confirmed_lookup"), 4);
  }
  bool is_answered_without_quorum() {
    cache_shot();
    simulator_.get_network().partition_hosts(
        {&cluster_.get_host(NodeId(0))},
        {&cluster_.get_host(NodeId(1)), &cluster_.get_host(NodeId(2))});
    nfs_.send_record(nfs_.make_call(PutRootHandleOperation(), LookupOperation{"shot"}).record);
    const bool is_answered = nfs_.receive_record().has_value();
    simulator_.get_network().heal_partitions();
    return is_answered;
  }
};

TEST_F(NfsConfirmedRead, MoveIsVisibleAtOnce) {
  cache_shot();
  rename_natively({kRootInode, "shot"}, {kRootInode, "moved"});
  EXPECT_EQ(look_up_name("shot"), NfsStatus::kNotFound);
  EXPECT_EQ(look_up_name("moved"), NfsStatus::kOk);
}

TEST_F(NfsConfirmedRead, NodeWithoutAQuorumAnswersNothing) {
  EXPECT_FALSE(is_answered_without_quorum());
}

TEST_F(NfsConfirmedRead, PlantedBugAnswersWithoutAQuorum) {
  simulator_.get_hooks().plant_bug("lease.read_skips_confirmation");
  EXPECT_TRUE(is_answered_without_quorum());
}

}  // namespace
}  // namespace reelfs::nfs
