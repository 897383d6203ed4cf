// Opens, locks and leases, also as native clients see them.
#include "metadata/nfs/messages.h"
#include "metadata/session/messages.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsState : public NfsTest {
 protected:
  // Locks bytes 10 to 19.
  NfsStateId lock_range(const OpenedFile& file) {
    const auto reply = nfs_.run_compound(PutHandleOperation{file.handle},
                                         NfsClient::make_first_lock(file, 10, 10));
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    return reply.get_result();
  }
  bool does_inode_exist(InodeId inode) {
    return native_.send_copy(GetAttributesRequest{inode}).has_value();
  }
  void keep_session_alive(Duration duration) {
    for (; duration > Duration(); duration -= 20s) {
      simulator_.run_for(20s);
      ASSERT_EQ(nfs_.run_compound().status, NfsStatus::kOk);
    }
  }
};

TEST_F(NfsState, WritesAreSeenByTheOtherProtocol) {
  const std::string content(kMaximumTransferSize, 'n');
  const OpenedFile file = nfs_.open_file("from-nfs");
  nfs_.write_file(file, 0, content);
  const auto& native_file = open_natively("/from-nfs");
  EXPECT_EQ(native_.run_task(native_file->read_at(0, content.size())).value().get_view(), content);

  write_natively("from-native", "native data");
  EXPECT_EQ(nfs_.read_file(nfs_.open_file("from-native")), "native data");
}

TEST_F(NfsState, LocksConflictWithThoseOfNativeClients) {
  const OpenedFile file = nfs_.open_file("file");
  const NfsStateId state = lock_range(file);
  const auto& native_file = open_natively("/file");
  FileLock native_lock{.type = LockType::kShared, .first_byte = 19, .last_byte = 29};
  const std::optional<FileLock> conflict =
      native_.run_task(native_file->set_lock(native_lock)).value();
  ASSERT_TRUE(conflict);
  EXPECT_EQ(std::tie(conflict->session, conflict->first_byte, conflict->last_byte),
            std::tuple(nfs_.client, 10, 19));

  native_lock.first_byte = 20;
  ASSERT_FALSE(native_.run_task(native_file->set_lock(native_lock)).value());
  const auto denied = nfs_.run_compound(PutHandleOperation{file.handle},
                                        LockOperation{.is_new_owner = false, .state = state});
  EXPECT_EQ(denied.status, NfsStatus::kDenied);
  EXPECT_EQ(std::tie(denied.conflict.offset, denied.conflict.length, denied.conflict.type),
            std::tuple(20, 10, RangeLockType::kRead));
}

TEST_F(NfsState, OpensAndLocksSurviveTheDeathOfEachNode) {
  const OpenedFile file = nfs_.open_file("file");
  const OpenedFile locked_file{file.handle, lock_range(file)};
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
    nfs_.write_file(locked_file, node.value, "x");
    EXPECT_TRUE(find_lock_natively(file));
    restart_dead_nodes();
  }
  EXPECT_EQ(nfs_.read_file(file), "xxx");
}

TEST_F(NfsState, CloseReleasesLocksAndInvalidatesTheStateIds) {
  const OpenedFile file = nfs_.open_file("file");
  const NfsStateId lock_state = lock_range(file);
  EXPECT_EQ(nfs_.run_compound(FreeStateIdOperation{lock_state}).status, NfsStatus::kLocksHeld);
  nfs_.close_file(file);

  EXPECT_FALSE(find_lock_natively(file));
  EXPECT_EQ(nfs_.run_compound(TestStateIdsOperation{{file.state, lock_state}}).get_result(),
            std::vector(2, NfsStatus::kBadStateId));
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, WriteOperation{file.state}).status,
            NfsStatus::kBadStateId);
}

TEST_F(NfsState, CloseThroughAnotherNodeInvalidatesTheStateIdAtOnce) {
  const OpenedFile file = nfs_.open_file("file");
  nfs_.write_file(file, 0, "data");
  nfs_.connect_to(NodeId(1));
  nfs_.close_file(file);
  nfs_.connect_to(NodeId(0));
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, WriteOperation{file.state}).status,
            NfsStatus::kBadStateId);
}

TEST_F(NfsState, LockThatRacesWithCloseIsNotLeftBehind) {
  const OpenedFile file = nfs_.open_file("file");
  const auto lock =
      nfs_.make_call(PutHandleOperation{file.handle}, NfsClient::make_first_lock(file, 10, 10));
  crash_during_call(lock, "nfs.lock_changed");
  const auto close =
      nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, /*slot=*/1},
                         PutHandleOperation{file.handle}, CloseOperation{.state = file.state});
  ASSERT_EQ(nfs_.send_call(close).status, NfsStatus::kOk);

  EXPECT_EQ(nfs_.send_call(lock).status, NfsStatus::kBadStateId);
  EXPECT_FALSE(find_lock_natively(file));
}

TEST_F(NfsState, UpgradeAndDowngradeChangeWhatTheStateIdAllows) {
  const OpenedFile reader = nfs_.open_file("file", kNfsShareRead);
  const auto write_with = [&](const NfsStateId& state) {
    return nfs_.run_compound(PutHandleOperation{reader.handle}, WriteOperation{state}).status;
  };
  EXPECT_EQ(write_with(reader.state), NfsStatus::kOpenMode);
  const NfsStateId upgraded = nfs_.open_file("file", kNfsShareWrite).state;
  EXPECT_EQ(upgraded, (NfsStateId{2, reader.state.inode, reader.state.number}));
  EXPECT_EQ(write_with(upgraded), NfsStatus::kOk);
  EXPECT_EQ(write_with(reader.state), NfsStatus::kOldStateId);
  const auto downgraded =
      nfs_.run_compound(PutHandleOperation{reader.handle},
                        DowngradeOpenOperation{.state = upgraded, .share_access = kNfsShareRead});
  EXPECT_EQ(write_with(downgraded.get_result()), NfsStatus::kOpenMode);
}

TEST_F(NfsState, OpenKeepsAnUnlinkedFileUntilItIsClosed) {
  const OpenedFile file = nfs_.open_file("file");
  nfs_.write_file(file, 0, "content");
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"file"}).status,
            NfsStatus::kOk);
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
    keep_session_alive(20s);
    restart_dead_nodes();
  }
  EXPECT_EQ(nfs_.read_file(file), "content");

  nfs_.close_file(file);
  keep_session_alive(20s);
  EXPECT_FALSE(does_inode_exist(file.state.inode));
}

TEST_F(NfsState, OpenLoggedDuringReclamationKeepsItsFileAcrossALeaderChange) {
  // This session keeps the cycle waiting after the NFS client's home shard has answered.
  SessionId absent = native_.send_copy(CreateSessionRequest()).value().session;
  while (get_home_shard(absent) == get_home_shard(nfs_.client)) {
    ASSERT_TRUE(is_ok(native_.send_copy(CloseSessionRequest{absent})));
    absent = native_.send_copy(CreateSessionRequest()).value().session;
  }
  const InodeId inode = native_.create_file(kRootInode, "file");
  ASSERT_TRUE(is_ok(native_.run_task(session_.remove_entry({}, {kRootInode, "file"}))));
  keep_session_alive(20s);

  ShardRouter& router = cluster_.get_admin_connection().get_router();
  const RequestId id{nfs_.client, SlotIndex(kMaximumSlotCount - 1), SequenceNumber(1)};
  ASSERT_TRUE(is_ok(simulator_.run_task(router.call_leader(
      get_home_shard(nfs_.client), metadata::nfs::AddOpenRequest{id, inode, {}, {.access = 1}}))));
  ASSERT_TRUE(is_ok(simulator_.run_task(
      router.call_leader(kRootShard, metadata::session::RetainInodeRequest{inode}))));
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
  }
  restart_dead_nodes();
  ASSERT_TRUE(is_ok(native_.send_copy(CloseSessionRequest{absent})));
  keep_session_alive(40s);
  EXPECT_GT(get_coverage("session.reclamation_cycle_inherited"), 0);
  EXPECT_TRUE(does_inode_exist(inode));
}

TEST_F(NfsState, SequenceRenewsTheLease) {
  const OpenedFile file = nfs_.open_file("file");
  lock_range(file);
  keep_session_alive(5min);
  EXPECT_TRUE(find_lock_natively(file));
}

TEST_F(NfsState, SilentClientLosesItsStateAfterTwoMinutesAndGetsAnError) {
  const OpenedFile file = nfs_.open_file("file");
  lock_range(file);
  nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"file"});
  simulator_.run_for(115s);
  EXPECT_TRUE(find_lock_natively(file));
  simulator_.run_for(30s);
  EXPECT_FALSE(does_inode_exist(file.state.inode));
  EXPECT_EQ(nfs_.run_compound().status, NfsStatus::kBadSession);
}

TEST_F(NfsState, RebootEndsTheOldStateAndFencesItsWrites) {
  const OpenedFile file = nfs_.open_file("file");
  lock_range(file);
  const auto late_write =
      nfs_.make_call(PutHandleOperation{file.handle}, WriteOperation{.data = "late"});
  nfs_.connect_to(NodeId(1));
  nfs_.start_session(2);
  simulator_.run_for(3s);
  EXPECT_FALSE(find_lock_natively(file));

  nfs_.connect_to(NodeId(0));
  EXPECT_EQ(nfs_.send_call(late_write).status, NfsStatus::kBadSession);
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, WriteOperation{file.state}).status,
            NfsStatus::kBadStateId);
  EXPECT_EQ(native_.get_attributes(file.state.inode).size, 0);
}

TEST_F(NfsState, ShareReservationHoldsAcrossHomeShardsUntilItIsClosed) {
  OpenOperation denying_open = NfsClient::make_open("file", kNfsShareRead);
  denying_open.share_deny = kNfsShareWrite;
  const auto denying =
      nfs_.run_compound(PutRootHandleOperation(), denying_open, GetHandleOperation());
  ASSERT_EQ(denying.status, NfsStatus::kOk);
  std::deque<NfsClient> others;
  std::set<ShardId> home_shards;
  for (int index = 0; index < 6; ++index) {
    NfsClient& other = others.emplace_back(cluster_, fmt::format("127.0.1.{}", index));
    other.start_session();
    home_shards.insert(get_home_shard(other.client));
    EXPECT_EQ(other.run_compound(PutRootHandleOperation(), NfsClient::make_open("file")).status,
              NfsStatus::kShareDenied);
    EXPECT_EQ(other.open_file("file", kNfsShareRead).state.sequence, 1);
  }
  EXPECT_GT(home_shards.size(), 1);

  nfs_.close_file({std::string(denying.get_result()), denying.get_result<1>().state});
  others.front().open_file("file");
  EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), denying_open).status,
            NfsStatus::kShareDenied);
}

TEST_F(NfsState, ShareCheckReadsNoCompatibleOpenAndOutlastsTheLeaders) {
  OpenOperation denying_open = NfsClient::make_open("file", kNfsShareRead);
  denying_open.share_deny = kNfsShareWrite;
  std::deque<NfsClient> readers;
  for (int index = 0; index < 40; ++index) {
    NfsClient& reader = readers.emplace_back(cluster_, fmt::format("127.0.1.{}", index));
    reader.start_session();
    const uint64_t initial_count = get_coverage("nfs.states_loaded");
    ASSERT_EQ(reader.run_compound(PutRootHandleOperation(), denying_open).status, NfsStatus::kOk);
    ASSERT_LE(get_coverage("nfs.states_loaded") - initial_count, 4) << index;
  }
  nfs_.open_file("written");
  for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
    cluster_.get_host(node).kill_process();
    simulator_.run_for(5s);
    restart_dead_nodes();
  }
  EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), NfsClient::make_open("file")).status,
            NfsStatus::kShareDenied);
  for (const uint32_t deny : {kNfsShareRead, kNfsShareWrite}) {
    denying_open = NfsClient::make_open("written", kNfsShareRead);
    denying_open.share_deny = deny;
    EXPECT_EQ(readers[0].run_compound(PutRootHandleOperation(), denying_open).status,
              NfsStatus::kShareDenied);
  }
}

TEST_F(NfsState, ExclusiveCreateRecognizesItsVerifier) {
  for (const auto mode : {OpenOperation::CreateMode::kExclusive,
                          OpenOperation::CreateMode::kExclusiveWithAttributes}) {
    const std::string name = std::to_string(static_cast<int>(mode));
    OpenOperation open = NfsClient::make_open(name);
    open.create_mode = mode;
    open.verifier = 0xfedcba9876543210;
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kOk);
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kOk);
    ++open.verifier;
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kAlreadyExists);
  }
}

TEST_F(NfsState, ChangeIsAtomicOnlyIfNobodyElseChangedTheDirectory) {
  const auto create_directory = [&](std::string_view name) {
    return nfs_.run_compound(PutRootHandleOperation(), CreateOperation{.name = name})
        .get_result()
        .change;
  };
  const ChangeInfo first = create_directory("first");
  EXPECT_TRUE(first.is_atomic);
  EXPECT_EQ(first.after, 2 * native_.get_attributes(kRootInode).change_counter);
  native_.create_file(kRootInode, "native");
  EXPECT_FALSE(create_directory("second").is_atomic);
}

TEST_F(NfsState, ChangesStayAtomicOverSeveralConnections) {
  NfsClient other_connection(cluster_, "127.0.0.10");
  other_connection.connect_to(NodeId(1));
  for (int index = 0; index < 8; ++index) {
    const std::string name = std::to_string(index);
    const auto call = nfs_.make_call(PutRootHandleOperation(), CreateOperation{.name = name});
    const auto reply = (index % 2 == 0 ? nfs_ : other_connection).send_call(call);
    // The first request of a connection may be a resend.
    EXPECT_EQ(reply.get_result().change.is_atomic, index != 1) << index;
  }
}

TEST_F(NfsState, NodeWhoseClockHasStoppedAnswersNothingStale) {
  const auto look_up_frame = [&] {
    return nfs_.make_call(PutRootHandleOperation(), LookupOperation{"frame"});
  };
  simulator_.run_for(2s);
  for (int count = 0; count < 10; ++count) nfs_.send_call(look_up_frame());
  cluster_.get_host(NodeId(0)).set_clock_rate(0);
  cluster_.get_host(NodeId(0)).get_process()->set_paused(true);
  simulator_.run_for(3s);
  native_.create_file(kRootInode, "frame");
  cluster_.get_host(NodeId(0)).get_process()->set_paused(false);
  cluster_.get_host(NodeId(0)).set_clock_rate(1);
  EXPECT_EQ(nfs_.send_call(look_up_frame()).status, NfsStatus::kOk);
}

TEST_F(NfsState, ListingReturnsEachEntryOnceAcrossNodes) {
  std::multiset<std::string> expected;
  for (int index = 0; index < 40; ++index) {
    native_.create_file(kRootInode, *expected.insert(fmt::format("file{}", index)));
  }
  std::multiset<std::string> names;
  ReadDirectoryOperation listing{.maximum_size = 300, .attributes = {Attribute::kSize}};
  for (bool is_last_page = false; !is_last_page;) {
    nfs_.connect_to(NodeId(names.size() % 3));
    const auto reply = nfs_.run_compound(PutRootHandleOperation(), listing);
    ASSERT_EQ(reply.status, NfsStatus::kOk);
    for (const ReadDirectoryOperation::Entry& entry : reply.get_result().entries) {
      names.emplace(entry.name);
      EXPECT_EQ(entry.attributes.values, encode_xdr(uint64_t{0}));
      listing.cookie = entry.cookie;
    }
    is_last_page = reply.get_result().is_last_page;
  }
  EXPECT_EQ(names, expected);
}

// Every operation runs with corrupted arguments, which the decoder's fuzzer cannot cover.
TEST_F(NfsState, CorruptedCompoundsAreAnsweredOrDisconnected) {
  constexpr int kCompoundCount = 3000;
  constexpr uint32_t kExtremeValues[] = {0, 1, 2, 3, 0x7fffffff, 0x80000000, 0xffffffff};
  const OpenedFile file = nfs_.open_file("file");
  const PutHandleOperation put_file{file.handle};
  const PutRootHandleOperation put_root;
  const std::string values = encode_xdr(uint64_t{5}, uint32_t{0600}, true, Timestamp{1, 2});
  const AttributeList attributes{
      {Attribute::kSize, Attribute::kMode, Attribute::kSetModificationTime}, values};
  OpenOperation open = NfsClient::make_open("name");
  open.attributes = attributes;
  const std::vector<std::function<std::string()>> makers = {
      [&] { return nfs_.make_call(put_root, open, CloseOperation{0, kCurrentStateId}).record; },
      [&] { return nfs_.make_call(put_file, WriteOperation{.data = "data"}).record; },
      [&] { return nfs_.make_call(put_file, ReadOperation{file.state, 0, 9}).record; },
      [&] { return nfs_.make_call(put_file, SetAttributesOperation{{}, attributes}).record; },
      [&] { return nfs_.make_call(put_file, NfsClient::make_first_lock(file, 1, 2)).record; },
      [&] { return nfs_.make_call(put_root, ReadDirectoryOperation{0, 0, 0, 999}).record; },
      [&] { return nfs_.make_call(put_root, GetAttributesOperation{{Attribute::kMode}}).record; },
      [&] { return nfs_.make_call(put_root, CreateOperation{.name = "name"}).record; },
      [&] {
        return nfs_.make_call(put_root, LookupOperation{"file"}, RemoveOperation{"a"}).record;
      }};
  const size_t header_size = nfs_.make_raw_call(SequenceOperation()).record.size();
  Random& random = simulator_.get_random();
  for (int index = 0; index < kCompoundCount; ++index) {
    std::string record = makers[index % makers.size()]();
    const size_t word_count = (record.size() - header_size) / kXdrUnitSize;
    const uint32_t value = random.generate_bool(0.5)
                               ? kExtremeValues[random.generate_bits() % std::size(kExtremeValues)]
                               : random.generate_bits() % 64;
    XdrEncoder(record).replace_integer(
        header_size + (random.generate_bits() % word_count * kXdrUnitSize), value);
    nfs_.connect_to(NodeId(index % 3));
    const Duration start_time = simulator_.get_time();
    nfs_.send_record(record);
    nfs_.receive_record();
    ASSERT_LT(simulator_.get_time() - start_time, 5s);
  }
  nfs_.write_file(nfs_.open_file("afterwards"), 0, "data");
}

}  // namespace
}  // namespace reelfs::nfs
