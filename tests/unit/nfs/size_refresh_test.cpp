// A Linux client learns the present size of a file before it gets an exclusive lock that needs it.
#include <gtest/gtest-spi.h>

#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

constexpr uint32_t kUser = 1000;

class NfsSizeRefresh : public NfsTest {
 protected:
  void SetUp() override {
    nfs_.implementation = {"kernel.org", "Linux 6.1.0"};
    NfsTest::SetUp();
    write_natively("file", "header");
    inode_ = nfs_.open_file("file", kNfsShareRead).state.inode;
    change_natively({.mode = 0666});
    nfs_.user = kUser;
    open_.owner.name = "holder";
    const auto reply = nfs_.run_compound(PutRootHandleOperation(), open_, GetHandleOperation());
    file_ = {std::string(reply.get_result()), reply.get_result<1>().state};
    handle_ = {file_.handle};
    open_.should_create = false;
    open_.claim = OpenOperation::Claim::kHandle;
  }

  void change_natively(SetAttributesRequest request) {
    request.inode = inode_;
    ASSERT_TRUE(is_ok(native_.run_task(session_.set_attributes(request))));
  }
  auto lock_file() {
    return nfs_.run_compound(handle_, NfsClient::make_first_lock(file_, 0, kUnlimitedLockLength));
  }
  NfsStatus lock_range(uint64_t offset, uint64_t length) {
    return nfs_.run_compound(handle_, NfsClient::make_first_lock(file_, offset, length)).status;
  }
  NfsStatus test_open() {
    return nfs_.run_compound(TestStateIdsOperation{{file_.state}}).get_result().at(0);
  }
  NfsStatus reopen_file(uint32_t share_access = kNfsShareBoth) {
    open_.share_access = share_access;
    const auto reply = nfs_.run_compound(handle_, open_);
    if (reply.status == NfsStatus::kOk) file_.state = reply.get_result().state;
    return reply.status;
  }
  // Requires that the size has changed. Stops before Linux would repeat the LOCK.
  void refresh_size() {
    ASSERT_EQ(lock_file().status, NfsStatus::kBadStateId);
    ASSERT_EQ(test_open(), NfsStatus::kBadStateId);
    ASSERT_EQ(reopen_file(), NfsStatus::kOk);
    EXPECT_EQ(file_.state.sequence, 1);
  }
  NfsStatus lock_from_other_machine() {
    NfsClient other(cluster_, "127.0.0.10");
    other.start_session();
    const OpenedFile file = other.open_file("file");
    return other.run_compound(handle_, NfsClient::make_first_lock(file, 0, 1)).status;
  }
  // Makes `node` leave a request unanswered: it may be a resend, and needs the name service.
  void stall_client(NodeId node) {
    owner_ids_[{OwnerKind::kUser, "artist"}] = make_error(ErrorCode::kUnavailable);
    const std::string owner = encode_xdr(std::string_view("artist"));
    const auto call =
        nfs_.make_call(handle_, SetAttributesOperation{.attributes = {{Attribute::kOwner}, owner}});
    nfs_.connect_to(node);
    nfs_.send_record(call.record);
    ASSERT_FALSE(nfs_.receive_record());
    nfs_.connect_to(node);
  }

  OpenOperation open_ = NfsClient::make_open("file");
  InodeId inode_;
  OpenedFile file_;
  PutHandleOperation handle_;
};

TEST_F(NfsSizeRefresh, LockOfAnExtendedFileFollowsANewOpen) {
  change_natively({.size = 6000});
  refresh_size();
  EXPECT_FALSE(find_lock_natively(file_));
  EXPECT_EQ(test_open(), NfsStatus::kOk);
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
  EXPECT_TRUE(find_lock_natively(file_));
}

TEST_F(NfsSizeRefresh, OnlyARangeWithAppendedBytesFollowsANewOpen) {
  change_natively({.size = 6000});
  EXPECT_EQ(lock_range(0, 6), NfsStatus::kOk);
  EXPECT_EQ(lock_range(6000, kUnlimitedLockLength), NfsStatus::kOk);
  EXPECT_EQ(lock_range(5999, 1), NfsStatus::kBadStateId);
  EXPECT_EQ(lock_range(0, 7), NfsStatus::kBadStateId);
  ASSERT_EQ(test_open(), NfsStatus::kBadStateId);
  ASSERT_EQ(reopen_file(), NfsStatus::kOk);
  EXPECT_EQ(lock_range(5999, 1), NfsStatus::kOk);
  EXPECT_EQ(lock_range(0, 7), NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, RangeWithTruncatedBytesFollowsANewOpen) {
  change_natively({.size = 2});
  EXPECT_EQ(lock_range(uint64_t{1} << 30, 1), NfsStatus::kOk);
  EXPECT_EQ(lock_range(5, 1), NfsStatus::kBadStateId);
}

TEST_F(NfsSizeRefresh, ClaimOfARangeNeitherDeniesNorAdmitsAnother) {
  change_natively({.size = 6000});
  ASSERT_EQ(lock_range(100, 1), NfsStatus::kBadStateId);
  ASSERT_EQ(test_open(), NfsStatus::kBadStateId);
  ASSERT_EQ(reopen_file(), NfsStatus::kOk);
  EXPECT_EQ(lock_from_other_machine(), NfsStatus::kOk);
  change_natively({.size = 7000});
  EXPECT_EQ(lock_range(6000, 1), NfsStatus::kBadStateId);
}

TEST_F(NfsSizeRefresh, SizeThatHasReturnedToItsValueIsRefreshed) {
  change_natively({.size = 2});
  change_natively({.size = 6});
  refresh_size();
}

TEST_F(NfsSizeRefresh, EmptyFileIsRefreshedOnlyAfterATruncationByAnotherClient) {
  const std::string zero_size = encode_xdr(uint64_t{0});
  OpenOperation open = NfsClient::make_open("file");
  open.owner = open_.owner;
  open.attributes = {{Attribute::kSize}, zero_size};
  nfs_.close_file(file_);
  file_.state = nfs_.run_compound(PutRootHandleOperation(), open).get_result().state;
  for (int round = 0; round < 2; ++round) {
    const auto lock = lock_file();
    ASSERT_EQ(lock.status, NfsStatus::kOk);
    nfs_.run_compound(handle_, UnlockOperation{.state = lock.get_result()});
  }
  change_natively({.size = 6000});
  change_natively({.size = 0});
  refresh_size();
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, OwnAppendsUnderTheLockAndOtherChangesNeedNoRefresh) {
  change_natively({.mode = 0667});
  for (uint64_t offset = 6; offset < 9; ++offset) {
    const auto lock = lock_file();
    ASSERT_EQ(lock.status, NfsStatus::kOk);
    nfs_.write_file(file_, offset, "r");
    nfs_.run_compound(handle_, UnlockOperation{.state = lock.get_result()});
  }
  change_natively({.size = 6000});
  EXPECT_EQ(nfs_.run_compound(handle_, NfsClient::make_first_lock(file_, 0, 1)).status,
            NfsStatus::kOk);
  EXPECT_EQ(get_coverage("nfs.size_refresh_started"), 0);
}

TEST_F(NfsSizeRefresh, ResentUnlockDoesNotRecordTheSizeOfTheNextHolder) {
  const auto unlock = nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, 1, 1}, handle_,
                                         UnlockOperation{.state = lock_file().get_result()});
  crash_during_call(unlock, "nfs.lock_changed");
  change_natively({.size = 6000});
  ASSERT_EQ(nfs_.send_call(unlock).status, NfsStatus::kOk);
  refresh_size();
}

TEST_F(NfsSizeRefresh, OtherWritersCannotStarveTheCaller) {
  change_natively({.size = 6000});
  refresh_size();
  EXPECT_EQ(lock_from_other_machine(), NfsStatus::kDenied);
  change_natively({.size = 7000});
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, ClaimOfAKilledCallerExpires) {
  change_natively({.size = 6000});
  refresh_size();
  simulator_.run_for(2s);
  EXPECT_EQ(lock_from_other_machine(), NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, ExtensionAfterTheExpiryOfTheClaimNeedsAnotherRefresh) {
  change_natively({.size = 6000});
  refresh_size();
  simulator_.run_for(2s);
  change_natively({.size = 7000});
  refresh_size();
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, SlowClientGetsALongerClaim) {
  for (const uint64_t size : {6000, 7000}) {
    change_natively({.size = size});
    refresh_size();
    simulator_.run_for(3s);
  }
  change_natively({.size = 8000});
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
}

TEST_F(NfsSizeRefresh, IsPostponedAfterAnUnansweredRequest) {
  change_natively({.size = 6000});
  stall_client(NodeId(0));
  EXPECT_EQ(lock_file().status, NfsStatus::kDelay);
  simulator_.run_for(10s);
  refresh_size();
}

// The check is expected to fail: a grant would keep the old size, and a denial would be false.
TEST_F(NfsSizeRefresh, KnownIssueNonBlockingLockDoesNotWaitForAnotherRequest) {
  change_natively({.size = 6000});
  stall_client(NodeId(0));
  const NfsStatus status = lock_file().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(status, NfsStatus::kDelay), "status");
}

// After NFS4ERR_DELAY, an interrupted caller would leave the lock, which CLOSE does not release.
TEST_F(NfsSizeRefresh, ResendOfAGrantedLockIsNotPostponed) {
  const auto lock = nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, 1, 1}, handle_,
                                       NfsClient::make_first_lock(file_, 0, kUnlimitedLockLength));
  crash_during_call(lock, "nfs.lock_changed");
  change_natively({.size = 6000});
  stall_client(NodeId(1));
  EXPECT_EQ(nfs_.send_call(lock).status, NfsStatus::kOk);
  nfs_.close_file(file_);
  EXPECT_FALSE(find_lock_natively(file_));
}

TEST_F(NfsSizeRefresh, ConflictIsReportedInsteadOfAPostponement) {
  ASSERT_EQ(lock_from_other_machine(), NfsStatus::kOk);
  change_natively({.size = 6000});
  stall_client(NodeId(0));
  EXPECT_EQ(lock_file().status, NfsStatus::kDenied);
}

TEST_F(NfsSizeRefresh, OpenOfAnotherProcessBeforeTheTestKeepsTheSequence) {
  change_natively({.size = 6000});
  ASSERT_EQ(lock_file().status, NfsStatus::kBadStateId);
  ASSERT_EQ(reopen_file(), NfsStatus::kOk);
  EXPECT_EQ(file_.state.sequence, 2);
  refresh_size();
}

TEST_F(NfsSizeRefresh, OnlyItsOwnOpensOutlastAChangeOfModeAndARemoval) {
  change_natively({.mode = 0, .size = 6000});
  remove_natively("file");
  EXPECT_EQ(reopen_file(), NfsStatus::kStale);
  refresh_size();
  EXPECT_EQ(reopen_file(), NfsStatus::kStale);
  EXPECT_EQ(reopen_file(kNfsShareRead), NfsStatus::kOk);
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
  EXPECT_EQ(reopen_file(kNfsShareWrite), NfsStatus::kStale);
}

TEST_F(NfsSizeRefresh, ResentOpenSucceedsAfterAChangeOfMode) {
  change_natively({.mode = 0, .size = 6000});
  ASSERT_EQ(lock_file().status, NfsStatus::kBadStateId);
  ASSERT_EQ(test_open(), NfsStatus::kBadStateId);
  const auto call = nfs_.make_call(handle_, open_);
  crash_during_call(call, "nfs.open_logged");
  const auto reply = nfs_.send_call(call);
  ASSERT_EQ(reply.status, NfsStatus::kOk);
  file_.state = reply.get_result().state;
  EXPECT_EQ(lock_file().status, NfsStatus::kOk);
}

}  // namespace
}  // namespace reelfs::nfs
