// Resends of one compound through other nodes, after the death of the node that ran it.
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

using NfsResend = NfsTest;
using Names = std::multiset<std::string>;

constexpr std::string_view kAfterCompound = "nfs.compound_executed";

TEST_F(NfsResend, RenameAppliesOnceAfterItsNodeDies) {
  const InodeId frame = native_.create_file(kRootInode, "temporary");
  const auto call = nfs_.make_call(PutRootHandleOperation(), SaveHandleOperation(),
                                   RenameOperation{"temporary", "frame"});
  crash_during_call(call, kAfterCompound);
  const InodeId next_temporary = native_.create_file(kRootInode, "temporary");

  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(native_.find_inode(kRootInode, "frame"), frame);
  EXPECT_EQ(native_.find_inode(kRootInode, "temporary"), next_temporary);
}

TEST_F(NfsResend, GuardedCreateOpensOnceWhereverItsNodeDies) {
  for (const std::string_view point : {std::string_view("nfs.open_found_file"),
                                       std::string_view("nfs.open_logged"), kAfterCompound}) {
    OpenOperation open = NfsClient::make_open(point);
    open.create_mode = OpenOperation::CreateMode::kGuarded;
    const auto call = nfs_.make_call(PutRootHandleOperation(), open);
    crash_during_call(call, point);

    const auto reply = nfs_.send_call(call);
    ASSERT_EQ(reply.status, NfsStatus::kOk) << point;
    EXPECT_EQ(reply.get_result().state.sequence, 1);
    EXPECT_EQ(reply.get_result().state.inode, native_.find_inode(kRootInode, std::string(point)));
    EXPECT_NE(reply.get_result().change.before, reply.get_result().change.after);
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kAlreadyExists);
    restart_dead_nodes();
  }
}

TEST_F(NfsResend, OpenWithTruncationSparesTheFileThatTookTheName) {
  const std::string zero_size = encode_xdr(uint64_t{0});
  for (const std::string_view point : {std::string_view("nfs.open_found_file"), kAfterCompound}) {
    const std::string name(point);
    write_natively(name, "old frame");
    write_natively("next", "finished frame");
    const InodeId old_frame = native_.find_inode(kRootInode, name);
    OpenOperation open = NfsClient::make_open(name);
    open.attributes = {{Attribute::kSize}, zero_size};
    const auto call = nfs_.make_call(PutRootHandleOperation(), open);
    crash_during_call(call, point);
    rename_natively({kRootInode, name}, {kRootInode, name + ".old"});
    rename_natively({kRootInode, "next"}, {kRootInode, name});

    EXPECT_EQ(nfs_.send_call(call).get_result().state.inode, old_frame);
    EXPECT_EQ(native_.get_attributes(old_frame).size, 0);
    EXPECT_EQ(native_.get_attributes(native_.find_inode(kRootInode, name)).size, 14);
    restart_dead_nodes();
  }
}

TEST_F(NfsResend, OpenWithoutCreateSucceedsAgainAfterTheNameIsRemoved) {
  const InodeId inode = native_.create_file(kRootInode, "texture");
  const auto call = nfs_.make_call(PutRootHandleOperation(), OpenOperation{.name = "texture"});
  crash_during_call(call, kAfterCompound);
  rename_natively({kRootInode, "texture"}, {kRootInode, "moved"});

  const auto reply = nfs_.send_call(call);
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result().state.inode, inode);
}

// The delays cover every phase of a reclamation cycle.
// The parameter is true if the file exists before the OPEN.
class NfsResentOpen : public NfsResend, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, NfsResentOpen, testing::Bool());

TEST_P(NfsResentOpen, DelayedOpenOfARemovedFileIsUsableOrRepeated) {
  std::set<NfsStatus> statuses;
  for (Duration delay = 3s; delay < 12s; delay += 1s) {
    if (GetParam()) native_.create_file(kRootInode, "frame");
    const auto call = nfs_.make_call(PutRootHandleOperation(), NfsClient::make_open("frame"),
                                     GetHandleOperation());
    crash_during_call(call, "nfs.open_found_file");
    ASSERT_TRUE(is_ok(
        native_.run_task(session_.remove_entry({}, {kRootInode, "frame"}, RemoveKind::kAny))));
    simulator_.run_for(delay);

    const auto reply = nfs_.send_call(call);
    statuses.insert(reply.status);
    restart_dead_nodes();
    if (reply.status != NfsStatus::kOk) continue;
    const OpenedFile file{std::string(reply.get_result()), reply.get_result<1>().state};
    simulator_.run_for(15s);
    nfs_.write_file(file, 0, "pixels");
    nfs_.close_file(file);
  }
  std::set expected_statuses{NfsStatus::kOk};
  // The repetition of an OPEN that has created its file would create it again.
  if (GetParam()) expected_statuses.insert(NfsStatus::kDelay);
  EXPECT_EQ(statuses, expected_statuses);
  // No open is left.
  nfs_.send_call(nfs_.make_raw_call(DestroySessionOperation{nfs_.session}));
  EXPECT_EQ(nfs_.send_call(nfs_.make_raw_call(DestroyClientIdOperation{nfs_.client})).status,
            NfsStatus::kOk);
}

TEST_F(NfsResend, LookupBeforeAMutationResolvesToTheSameDirectory) {
  const InodeId first = native_.create_directory(kRootInode, "shot");
  native_.create_file(first, "frame");
  const auto call =
      nfs_.make_call(PutRootHandleOperation(), LookupOperation{"shot"}, RemoveOperation{"frame"});
  crash_during_call(call, kAfterCompound);
  rename_natively({kRootInode, "shot"}, {kRootInode, "old"});
  const InodeId second = native_.create_directory(kRootInode, "shot");
  native_.create_file(second, "frame");

  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(get_coverage("nfs.resolution_pinned"), 1);
  EXPECT_EQ(native_.list_names(first), Names());
  EXPECT_EQ(native_.list_names(second), Names{"frame"});
}

TEST_F(NfsResend, EveryMutationOfACompoundKeepsItsReply) {
  const auto call =
      nfs_.make_call(PutRootHandleOperation(), NfsClient::make_open("temporary"),
                     WriteOperation{.state = kCurrentStateId, .data = "pixels"},
                     CloseOperation{.state = kCurrentStateId}, PutRootHandleOperation(),
                     SaveHandleOperation(), RenameOperation{"temporary", "frame"});
  crash_during_call(call, kAfterCompound);

  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(native_.list_names(kRootInode), Names{"frame"});
  EXPECT_EQ(nfs_.read_file(nfs_.open_file("frame")), "pixels");
}

TEST_F(NfsResend, LockStateSequenceRisesByOneAcrossDeaths) {
  const OpenedFile file = nfs_.open_file("file");
  const auto lock =
      nfs_.make_call(PutHandleOperation{file.handle}, NfsClient::make_first_lock(file, 0, 10));
  crash_during_call(lock, "nfs.lock_changed");
  const NfsStateId state = nfs_.send_call(lock).get_result();
  EXPECT_EQ(state.sequence, 1);
  restart_dead_nodes();

  const auto unlock =
      nfs_.make_call(PutHandleOperation{file.handle}, UnlockOperation{.state = state});
  crash_during_call(unlock, kAfterCompound);
  const auto reply = nfs_.send_call(unlock);
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result().sequence, 2);
}

TEST_F(NfsResend, LateCopyThroughAnotherNodeDoesNotRun) {
  native_.create_file(kRootInode, "name");
  const auto call = nfs_.make_call(PutRootHandleOperation(), RemoveOperation{"name"});
  ASSERT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"other"});
  native_.create_file(kRootInode, "name");

  nfs_.connect_to(NodeId(1));
  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kSequenceMisordered);
  EXPECT_EQ(native_.list_names(kRootInode), Names{"name"});
}

TEST_F(NfsResend, DuplicateWaitsForTheOriginal) {
  const auto call = nfs_.make_call(PutRootHandleOperation(), CreateOperation{.name = "directory"});
  nfs_.send_record(call.record);
  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_GE(get_coverage("nfs.request_waited_for_slot"), 1);
}

TEST_F(NfsResend, ForwardJumpIsAcceptedOnlyAfterAnotherNodeHasServedTheSession) {
  nfs_.sequence += 5;
  EXPECT_EQ(nfs_.run_compound().status, NfsStatus::kSequenceMisordered);
  for (const uint32_t node : {1, 0, 2, 1, 0}) {
    nfs_.connect_to(NodeId(node));
    nfs_.sequence += 5;
    EXPECT_EQ(nfs_.run_compound().status, NfsStatus::kOk);
  }
}

TEST_F(NfsResend, MutationsRunAfterTheSequenceWraps) {
  Names expected;
  for (uint32_t step = 1; step <= 12; ++step) {
    nfs_.connect_to(NodeId(step % 3));
    // Cached checkpoints expire sooner than a slot can advance this far.
    simulator_.run_for(61s);
    nfs_.sequence += (1U << 30) - 1;
    nfs_.open_file(*expected.insert(std::to_string(step)));
  }
  EXPECT_EQ(native_.list_names(kRootInode), expected);
}

TEST_F(NfsResend, NewSessionsOfOneClientRestartTheirSequences) {
  Names expected;
  for (int index = 0; index < 6; ++index) {
    nfs_.open_file(*expected.insert(std::to_string(index)));
    ASSERT_EQ(nfs_.send_call(nfs_.make_raw_call(DestroySessionOperation{nfs_.session})).status,
              NfsStatus::kOk);
    nfs_.create_session();
  }
  EXPECT_EQ(native_.list_names(kRootInode), expected);
}

TEST_F(NfsResend, NodeWithoutQuorumClosesTheConnectionWithinFiveSeconds) {
  const auto call = nfs_.make_call(PutRootHandleOperation(), CreateOperation{.name = "directory"});
  simulator_.get_network().partition_hosts(
      {&cluster_.get_host(NodeId(0))},
      {&cluster_.get_host(NodeId(1)), &cluster_.get_host(NodeId(2))});
  const Duration start_time = simulator_.get_time();
  nfs_.send_record(call.record);
  EXPECT_FALSE(nfs_.receive_record());
  EXPECT_LT(simulator_.get_time() - start_time, 5s);

  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  simulator_.get_network().heal_partitions();
  EXPECT_EQ(native_.list_names(kRootInode), Names{"directory"});
}

}  // namespace
}  // namespace reelfs::nfs
