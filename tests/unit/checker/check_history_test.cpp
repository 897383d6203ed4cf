#include "checker/check_history.h"

#include <gmock/gmock.h>

#include "checker/namespace_tree.h"
#include "checker/sparse_content.h"

namespace reelfs::checker {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr InodeId kTop{100};
constexpr int kNever = -1;

Outcome make_failure(ErrorCode code) { return {.error = Error{code}}; }
Outcome make_file(uint64_t inode, uint32_t link_count = 1) {
  return {.inode = ObservedInode{InodeId(inode), FileType::kRegular, 0755, link_count}};
}
Outcome make_directory(uint64_t inode) {
  return {.inode = ObservedInode{InodeId(inode), FileType::kDirectory, 0755, 2}};
}
Outcome make_data(const std::string& data) { return {.data = Bytes(data)}; }
ListedEntry make_entry(const std::string& name, uint64_t inode) { return {name, InodeId(inode)}; }

class CheckHistoryTest : public testing::Test {
 protected:
  void begin_scope(ScopeKind kind) { history_ = {.scopes = {{"test", kind, kTop}}}; }
  // Times are in seconds. `client` is also the session.
  void add_operation(int start, int end, Call call, Outcome outcome = {}, uint32_t client = 0) {
    Operation operation{{}, ClientId(client), SessionId(client), {start * 1s}, std::move(call)};
    if (end != kNever) {
      operation.time.end = end * 1s;
      operation.outcome = std::move(outcome);
    }
    history_.operations.push_back(std::move(operation));
  }
  Operation& get_last_operation() { return history_.operations.back(); }
  void expect_valid() { EXPECT_THAT(check_history(history_), IsEmpty()); }
  void expect_violation(const std::string& text) {
    EXPECT_THAT(check_history(history_), ElementsAre(HasSubstr(text)));
  }

  History history_{.scopes = {{"test", ScopeKind::kNamespace, kTop}}};
};

TEST_F(CheckHistoryTest, LookupMayMissOnlyAConcurrentCreate) {
  add_operation(1, 4, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(2, 3, LookupCall{{kTop, "a"}}, make_failure(ErrorCode::kNotFound));
  expect_valid();
  get_last_operation().time = {5s, 6s};
  expect_violation("lookup");
}

TEST_F(CheckHistoryTest, CreateWithUnknownOutcomeAppliesAtMostOnce) {
  history_.absences = {{ClientId(1), {2s}}};
  add_operation(1, kNever, CreateCall{{kTop, "a"}}, {}, 1);
  add_operation(2, 3, LookupCall{{kTop, "a"}}, make_failure(ErrorCode::kNotFound));
  expect_valid();
  add_operation(4, 5, LookupCall{{kTop, "a"}}, make_file(7));
  add_operation(6, 7, RemoveCall{{kTop, "a"}});
  expect_valid();
  add_operation(8, 9, LookupCall{{kTop, "a"}}, make_file(8));
  expect_violation("lookup");
}

TEST_F(CheckHistoryTest, DetectsTwoWinnersOfExclusiveCreate) {
  add_operation(1, 4, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(2, 3, CreateCall{{kTop, "a"}}, make_failure(ErrorCode::kAlreadyExists));
  expect_valid();
  get_last_operation().outcome = make_file(2);
  expect_violation("create");
}

TEST_F(CheckHistoryTest, DetectsRenameThatRanTwice) {
  add_operation(1, 2, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(3, 4, RenameCall{{kTop, "a"}, {kTop, "b"}}, make_failure(ErrorCode::kNotFound));
  expect_violation("rename");
}

TEST_F(CheckHistoryTest, DetectsEntryUnderTwoNamesDuringRename) {
  add_operation(1, 2, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(3, 9, RenameCall{{kTop, "a"}, {kTop, "b"}});
  add_operation(4, 5, LookupCall{{kTop, "b"}}, make_file(1));
  expect_valid();
  add_operation(6, 7, LookupCall{{kTop, "a"}}, make_file(1));
  expect_violation("lookup");
}

TEST_F(CheckHistoryTest, DetectsMovesThatFormALoop) {
  add_operation(1, 2, CreateCall{{kTop, "a"}, FileType::kDirectory}, make_directory(1));
  add_operation(1, 2, CreateCall{{kTop, "b"}, FileType::kDirectory}, make_directory(2));
  add_operation(3, 4, RenameCall{{kTop, "a"}, {InodeId(2), "a"}});
  add_operation(3, 4, RenameCall{{kTop, "b"}, {InodeId(1), "b"}},
                make_failure(ErrorCode::kInvalidArgument));
  expect_valid();
  get_last_operation().outcome = Outcome();
  expect_violation("rename");
}

TEST_F(CheckHistoryTest, DetectsCreateInRemovedOrReadOnlyDirectory) {
  add_operation(1, 2, CreateCall{{kTop, "d"}, FileType::kDirectory}, make_directory(1));
  add_operation(3, 4, CreateCall{{InodeId(1), "a"}}, make_file(2));
  add_operation(3, 4, RemoveCall{{kTop, "d"}, RemoveKind::kDirectory});
  expect_violation("cannot continue");
  get_last_operation().call = ChangeModeCall{InodeId(1), 0555};
  expect_valid();
  add_operation(5, 6, CreateCall{{InodeId(1), "b"}}, make_file(3));
  expect_violation("create");
}

TEST_F(CheckHistoryTest, DetectsWrongLinkCountAndReusedInode) {
  add_operation(1, 2, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(3, 4, LinkCall{{kTop, "b"}, InodeId(1)});
  add_operation(5, 6, GetAttributesCall{InodeId(1)}, make_file(1, 2));
  expect_valid();
  get_last_operation().outcome = make_file(1, 1);
  expect_violation("get_attributes");
  get_last_operation().call = CreateCall{{kTop, "c"}};
  expect_violation("reused");
}

TEST_F(CheckHistoryTest, DetectsWrongListings) {
  add_operation(1, 2, CreateCall{{kTop, "stable"}}, make_file(1));
  add_operation(1, 2, CreateCall{{kTop, "old"}}, make_file(2));
  add_operation(1, 2, CreateCall{{kTop, "removed"}}, make_file(3));
  add_operation(3, 4, RemoveCall{{kTop, "removed"}});
  add_operation(6, 7, RenameCall{{kTop, "old"}, {kTop, "new"}});
  add_operation(5, 8, ListCall{kTop}, {.entries = {make_entry("stable", 1)}});
  expect_valid();
  std::vector<ListedEntry>& entries = get_last_operation().outcome->entries;
  entries = {make_entry("new", 2)};
  expect_violation("'stable' is missing");
  entries = {make_entry("stable", 1), make_entry("stable", 1)};
  expect_violation("appears twice");
  entries = {make_entry("stable", 1), make_entry("old", 2), make_entry("new", 2)};
  expect_violation("second name");
  entries = {make_entry("stable", 1), make_entry("removed", 3)};
  expect_violation("did not exist");
}

TEST_F(CheckHistoryTest, ListingMustContainNameWhoseTargetIsReplaced) {
  for (const RenameMode mode : {RenameMode::kReplace, RenameMode::kExchange}) {
    begin_scope(ScopeKind::kNamespace);
    add_operation(1, 2, CreateCall{{kTop, "frame"}}, make_file(1));
    add_operation(1, 2, CreateCall{{kTop, "temporary"}}, make_file(2));
    add_operation(4, 5, RenameCall{{kTop, "temporary"}, {kTop, "frame"}, mode});
    add_operation(3, 6, ListCall{kTop},
                  {.entries = {make_entry("temporary", 2), make_entry("frame", 2)}});
    expect_valid();
    get_last_operation().outcome->entries.pop_back();
    expect_violation("'frame' is missing");
  }
}

TEST_F(CheckHistoryTest, DetectsSecondNameThatWasRemovedBeforeTheRename) {
  add_operation(1, 2, CreateCall{{kTop, "frame"}}, make_file(1));
  add_operation(1, 2, CreateCall{{kTop, "temporary"}}, make_file(2));
  add_operation(4, 5, RemoveCall{{kTop, "frame"}});
  add_operation(6, 7, RenameCall{{kTop, "temporary"}, {kTop, "frame"}});
  add_operation(3, 8, ListCall{kTop},
                {.entries = {make_entry("temporary", 2), make_entry("frame", 2)}});
  expect_violation("second name");
}

TEST_F(CheckHistoryTest, MountListsAReplacingFileUnderOneName) {
  add_operation(1, 2, CreateCall{{kTop, "frame"}}, make_file(1));
  add_operation(1, 2, CreateCall{{kTop, "temporary"}}, make_file(2));
  add_operation(4, 5, RenameCall{{kTop, "temporary"}, {kTop, "frame"}});
  add_operation(3, 6, ListCall{kTop},
                {.entries = {{"temporary", InodeId(2), kUnobservedLink},
                             {"frame", InodeId(2), kUnobservedLink}},
                 .is_read_ahead = true});
  expect_violation("second name");
}

TEST_F(CheckHistoryTest, ReconnectionAfterOneFailureExcusesNoSecondName) {
  add_operation(1, 2, CreateCall{{kTop, "old"}}, make_file(1));
  add_operation(4, 5, RenameCall{{kTop, "old"}, {kTop, "new"}});
  add_operation(3, 6, ListCall{kTop},
                {.entries = {make_entry("old", 1), make_entry("new", 1)}, .has_reconnected = true});
  history_.faults = {{FaultKind::kFailure, {1s, 2s}}, {FaultKind::kFailure, {5s, 7s}}};
  expect_violation("second name");
  history_.faults[0].time.end = 4s;
  expect_valid();
}

TEST_F(CheckHistoryTest, MountMayRefuseALegalRenameOnlyBesideAnotherChange) {
  add_operation(1, 2, CreateCall{{kTop, "a"}, FileType::kDirectory}, make_directory(1));
  add_operation(3, 5, RenameCall{{kTop, "a"}, {kTop, "b"}},
                {.mount_error = ErrorCode::kNotDirectory});
  add_operation(3, 5, LookupCall{{kTop, "b"}}, make_directory(1));
  expect_violation("refused a legal rename");
  add_operation(4, 6, CreateCall{{kTop, "c"}}, make_file(2));
  expect_valid();
}

TEST_F(CheckHistoryTest, DetectsWrongLinkCountOfADirectory) {
  add_operation(1, 2, CreateCall{{kTop, "a"}, FileType::kDirectory}, make_directory(1));
  add_operation(3, 4, GetAttributesCall{kTop}, make_directory(kTop.value));
  expect_violation("get_attributes");
  get_last_operation().outcome->inode->link_count = 3;
  expect_valid();
}

TEST_F(CheckHistoryTest, SuccessfulCallWithoutAnInodeMustBeLegal) {
  add_operation(1, 2, LookupCall{{kTop, "a"}});
  expect_violation("lookup");
  add_operation(1, 2, CreateCall{{kTop, "a"}});
  expect_valid();
  add_operation(3, 4, CreateCall{{kTop, "a"}});
  expect_violation("create");
}

TEST_F(CheckHistoryTest, OnlyAdditionsToAFullClusterMayLackSpace) {
  history_.faults = {{FaultKind::kFullCluster, {3s, 6s}}, {FaultKind::kOutage, {0s, 9s}}};
  add_operation(4, 5, CreateCall{{kTop, "a"}}, make_failure(ErrorCode::kNoSpace));
  expect_valid();
  for (const Interval time : {Interval{1s, 2s}, Interval{7s, 8s}}) {
    get_last_operation().time = time;
    expect_violation("while the cluster had space");
  }
  get_last_operation().time = {4s, 5s};
  get_last_operation().call = RemoveCall{{kTop, "a"}};
  expect_violation("adds nothing");
}

TEST_F(CheckHistoryTest, CallMustReturnInTimeOutsideOutagesAndAbsences) {
  add_operation(1, 50, CreateCall{{kTop, "a"}}, make_file(1));
  history_.faults = {{FaultKind::kFailure, {2s, 45s}}};
  expect_violation("pending for 49000 ms");
  history_.faults[0].kind = FaultKind::kOutage;
  expect_valid();
  history_.faults[0].time.end = 20s;
  history_.absences = {{ClientId(1), {25s, 45s}}};
  expect_violation("pending for 30000 ms");
  history_.absences[0].client = ClientId(0);
  expect_valid();
  add_operation(51, kNever, LookupCall{{kTop, "a"}});
  expect_violation("no reply");
}

TEST_F(CheckHistoryTest, SnapshotMustHaveTheTreeOfOneInstant) {
  const auto make_snapshot = [](std::initializer_list<const char*> names) {
    NamespaceTree tree(kTop);
    for (const char* name : names) tree.add_link({kTop, name}, *make_file(1).inode);
    return make_data(tree.describe_tree());
  };
  add_operation(1, 2, CreateCall{{kTop, "a"}}, make_file(1));
  add_operation(4, 5, RenameCall{{kTop, "a"}, {kTop, "b"}});
  add_operation(3, 6, SnapshotCall(), make_snapshot({"a"}));
  add_operation(3, 6, SnapshotCall(), make_snapshot({"b"}));
  expect_valid();
  for (const Outcome& outcome : {make_snapshot({}), make_snapshot({"a", "b"})}) {
    get_last_operation().outcome = outcome;
    expect_violation("snapshot");
  }
}

TEST_F(CheckHistoryTest, SnapshotMustHaveEarlierWritesAndNoLaterOnes) {
  begin_scope(ScopeKind::kFile);
  add_operation(1, 2, WriteCall{2, Bytes(std::string("a"))});
  add_operation(5, 6, WriteCall{2, Bytes(std::string("b"))});
  add_operation(3, 4, SnapshotCall());
  for (const char byte : {'\0', 'a', 'b'}) {
    SparseContent content;
    content.write_bytes(0, Bytes(std::string{0, 0, byte}));
    get_last_operation().outcome->value = content.compute_digest();
    byte == 'a' ? expect_valid() : expect_violation("snapshot");
  }
}

TEST_F(CheckHistoryTest, DetectsLostWriteAndRepeatedAppend) {
  begin_scope(ScopeKind::kFile);
  add_operation(1, 2, WriteCall{1, Bytes("ab")});
  add_operation(3, 4, WriteCall{std::nullopt, Bytes("c")}, {.value = 3});
  add_operation(5, 6, ReadCall{1, 9}, make_data("abc"));
  expect_valid();
  get_last_operation().outcome = make_data("ab");
  expect_violation("read");
  get_last_operation().outcome = make_data("abcc");
  expect_violation("read");
}

TEST_F(CheckHistoryTest, LockPassesToAnotherClientOnlyAfterLongAbsence) {
  begin_scope(ScopeKind::kFile);
  add_operation(1, 2, LockCall{LockType::kShared, 0, 3}, {}, 1);
  add_operation(3, 4, LockCall{LockType::kShared, 3, 5}, {}, 2);
  add_operation(5, 6, LockCall{LockType::kExclusive, 3, 5}, make_failure(ErrorCode::kLockConflict),
                2);
  expect_valid();
  add_operation(80, 81, LockCall{LockType::kExclusive, 3, 5}, {}, 2);
  history_.absences = {{ClientId(1), {10s, 69s}}};
  expect_violation("lock");
  history_.absences = {{ClientId(1), {10s, 90s}}};
  expect_valid();
  add_operation(91, 92, WriteCall{3, Bytes("x")}, {}, 1);
  expect_violation("write");
}

TEST_F(CheckHistoryTest, DetectsEarlyExpiryAndTransientErrors) {
  add_operation(1, 70, LookupCall{{kTop, "a"}}, make_failure(ErrorCode::kSessionExpired));
  expect_violation("expired early");
  history_.absences = {{ClientId(0), {2s, 69s}}};
  expect_valid();
  get_last_operation().outcome = make_failure(ErrorCode::kUnavailable);
  expect_violation("transient");
}

TEST_F(CheckHistoryTest, DetectsLostCorruptAndReclaimedFrames) {
  begin_scope(ScopeKind::kFrames);
  add_operation(1, 2, PublishCall{"a", 11});
  add_operation(4, 5, PublishCall{"a", 12});
  add_operation(3, 9, FetchCall{"a"}, {.value = 11});
  expect_valid();
  for (const Outcome& outcome : {Outcome{.value = 13}, make_failure(ErrorCode::kNotFound),
                                 make_failure(ErrorCode::kStaleInode)}) {
    get_last_operation().outcome = outcome;
    expect_violation("fetch");
  }
}

TEST_F(CheckHistoryTest, IsolatedNodeMustRefuseWithinFiveSeconds) {
  begin_scope(ScopeKind::kProbes);
  history_.isolations = {{NodeId(1), {10s, 30s}}};
  add_operation(1, 2, ProbeCall{NodeId(1)});
  add_operation(11, 16, ProbeCall{NodeId(1)}, make_failure(ErrorCode::kUnavailable));
  expect_valid();
  get_last_operation().time.end = 17s;
  expect_violation("did not refuse");
  get_last_operation().outcome = make_failure(ErrorCode::kNotFound);
  expect_violation("served");
}

TEST_F(CheckHistoryTest, HistoryFileKeepsViolationsAndRejectsOtherInput) {
  add_operation(1, 2, LookupCall{{kTop, "a"}}, make_file(1));
  const std::string content = encode_history(history_);
  history_ = decode_history(content).value();
  expect_violation("lookup");
  EXPECT_FALSE(decode_history(content.substr(1)));
  EXPECT_FALSE(decode_history(content.substr(0, content.size() - 1)));
}

}  // namespace
}  // namespace reelfs::checker
