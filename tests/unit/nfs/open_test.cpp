// The results of OPEN on which the Linux client depends.
#include <gtest/gtest-spi.h>

#include "admin/snapshots.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

using NfsOpen = NfsTest;

TEST_F(NfsOpen, SpecialFileGetsTheStatusAfterWhichLinuxOpensItLocally) {
  ASSERT_TRUE(is_ok(native_.run_task(
      session_.create_entry({.entry = {kRootInode, "fifo"}, .type = FileType::kFifo}))));
  for (const OpenOperation& open : {OpenOperation{.name = "fifo"}, NfsClient::make_open("fifo")})
    EXPECT_EQ(nfs_.run_compound(PutRootHandleOperation(), open).status, NfsStatus::kSymlink);
}

TEST_F(NfsOpen, CreateOpensTheFileThatItFoundAlthoughThatIsReplacedMeanwhile) {
  const InodeId replaced = native_.create_file(kRootInode, "status");
  native_.create_file(kRootInode, "next");
  const auto call = nfs_.make_call(PutRootHandleOperation(), NfsClient::make_open("status"));
  crash_during_call(call, "nfs.open_found_file");
  rename_natively({kRootInode, "next"}, {kRootInode, "status"});

  const auto reply = nfs_.send_call(call);
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result().state.inode, replaced);
}

TEST_F(NfsOpen, FileOfASnapshotIsReadOnly) {
  write_natively("frame", "pixels");
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "daily"))));
  const auto run_in_snapshot = [&](const auto&... operations) {
    return nfs_.run_compound(PutRootHandleOperation(), LookupOperation{".snapshot"},
                             LookupOperation{"daily"}, operations...);
  };
  const LookupOperation lookup{"frame"};
  OpenOperation open{.share_access = kNfsShareWrite, .name = "frame"};
  EXPECT_EQ(run_in_snapshot(open).status, NfsStatus::kReadOnly);
  open.claim = OpenOperation::Claim::kHandle;
  EXPECT_EQ(run_in_snapshot(lookup, open).status, NfsStatus::kReadOnly);
  EXPECT_EQ(run_in_snapshot(NfsClient::make_open("frame", kNfsShareRead)).status, NfsStatus::kOk);
  const AccessOperation access{AccessOperation::kRead | AccessOperation::kModify};
  EXPECT_EQ(run_in_snapshot(lookup, access).get_result().granted_rights, AccessOperation::kRead);
}

// Linux would adopt a higher value without discarding its pages, so its next open would keep them.
TEST_F(NfsOpen, ExtendedAttributeChangeDoesNotReportTheCounterOfARemoteWrite) {
  nfs_.minor_version = kExtendedMinorVersion;
  write_natively("frame", "old");
  const OpenedFile file = nfs_.open_file("frame");
  const uint64_t cached_counter = native_.get_attributes(file.state.inode).change_counter;
  const auto& writer = open_natively("/frame");
  ASSERT_TRUE(is_ok(native_.run_task(writer->write_at(0, Bytes(std::string("new"))))));
  ASSERT_TRUE(is_ok(native_.run_task(writer->close_file())));

  const auto reply = nfs_.run_compound(PutHandleOperation{file.handle},
                                       SetExtendedAttributeOperation{.name = "take"});
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_LE(reply.get_result().after, cached_counter);
}

// Linux would attribute the whole difference, with the writes of other clients, to its own change.
// It also lowers the size after a delayed reply whose change attribute is not less than its own.
TEST_F(NfsOpen, ChangeAttributeAfterAChangeOfContentLiesBetweenTheNewAndTheNextOne) {
  nfs_.minor_version = kExtendedMinorVersion;
  const OpenedFile file = nfs_.open_file("frame");
  const auto get_change_after = [&](const auto&... operations) {
    const auto reply = nfs_.run_compound(PutHandleOperation{file.handle}, operations...,
                                         GetAttributesOperation{{Attribute::kChange}});
    return XdrDecoder(reply.get_result().values).read_value<uint64_t>();
  };
  const auto check_operation = [&](const auto& operation) {
    const uint64_t before = get_change_after();
    const uint64_t reported = get_change_after(operation);
    EXPECT_LT(before, get_change_after());
    EXPECT_LT(get_change_after(), reported);
    nfs_.write_file(file, 0, "next");
    EXPECT_LT(reported, get_change_after());
  };
  const AllocateOperation range{file.state, 0, 10};
  check_operation(WriteOperation{.data = "tile"});
  check_operation(range);
  check_operation(DeallocateOperation{range});
}

// With an unordered type, Linux keeps the size from the older of two concurrent OPEN replies.
TEST_F(NfsOpen, ChangeAttributeIsDeclaredMonotonic) {
  constexpr uint32_t kMonotonicChangeType = 0;
  nfs_.minor_version = kExtendedMinorVersion;
  const auto reply =
      nfs_.run_compound(PutRootHandleOperation(), GetAttributesOperation{{Attribute::kChangeType}});
  EXPECT_EQ(reply.get_result().values, encode_xdr(kMonotonicChangeType));
}

TEST_F(NfsOpen, OnlyRecentLinuxGetsTheChangeTypeWithMinorVersionOne) {
  const std::map<std::string_view, bool> expectations{{"Linux 6.1.0-18-amd64 #1 SMP x86_64", true},
                                                      {"Linux 5.14.0-427.el9.x86_64", true},
                                                      {"Linux 10.0", true},
                                                      {"Linux 5.10.0", false},
                                                      {"Linux 4.18.0", false},
                                                      {"Linux", false},
                                                      {"Linux 6", false},
                                                      {"FreeBSD 14.1", false}};
  for (const auto& [name, expects_change_type] : expectations) {
    nfs_.owner = name;
    nfs_.implementation = {"kernel.org", name};
    nfs_.connect_to(NodeId(0));
    nfs_.start_session();
    nfs_.connect_to(NodeId(1));
    const auto has_change_type = [&](Attribute requested) {
      return nfs_.run_compound(PutRootHandleOperation(), GetAttributesOperation{{requested}})
          .get_result()
          .attributes.has_attribute(Attribute::kChangeType);
    };
    EXPECT_EQ(has_change_type(Attribute::kWriteSizeLimit), expects_change_type) << name;
    EXPECT_FALSE(has_change_type(Attribute::kSize)) << name;
  }
}

TEST_F(NfsOpen, OnlyTheRemoverReopensAFileWithoutLinksAndOnlyWhileItIsOpen) {
  NfsClient other(cluster_, "127.0.0.10");
  other.start_session();
  OpenedFile file = nfs_.open_file("scratch");
  other.open_file("scratch");
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"scratch"}).status,
            NfsStatus::kOk);
  const auto make_reopening = [&](NfsClient& client, std::string_view owner = "open owner") {
    return client.make_call(
        PutHandleOperation{file.handle},
        OpenOperation{.owner = {.name = owner}, .claim = OpenOperation::Claim::kHandle});
  };
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(other.send_call(make_reopening(other)).status, NfsStatus::kStale);

  const auto first_call = make_reopening(nfs_);
  EXPECT_EQ(nfs_.send_call(first_call).status, NfsStatus::kStale);
  nfs_.connect_to(NodeId(1));
  EXPECT_EQ(nfs_.send_call(first_call).status, NfsStatus::kStale);
  const auto reply = nfs_.send_call(make_reopening(nfs_));
  ASSERT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_NE(reply.get_result().flags & OpenOperation::kPreservesUnlinked, 0);
  EXPECT_EQ(nfs_.send_call(make_reopening(nfs_, "other mount")).status, NfsStatus::kStale);

  file.state = reply.get_result().state;
  nfs_.close_file(file);
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(nfs_.send_call(make_reopening(nfs_)).status, NfsStatus::kStale);
}

// Linux sends an open through /proc three times, and one of a cached name only once.
TEST_F(NfsOpen, ConcurrentOpensForWritingDoNotReachARemovedFile) {
  const OpenedFile read = nfs_.open_file("read", kNfsShareRead);
  const OpenedFile written = nfs_.open_file("written");
  for (const char* name : {"read", "written"})
    ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{name}).status,
              NfsStatus::kOk);
  const OpenOperation open{.share_access = kNfsShareWrite,
                           .owner = {.name = "open owner"},
                           .claim = OpenOperation::Claim::kHandle};
  for (int count = 0; count < 3; ++count)
    EXPECT_EQ(nfs_.run_compound(PutHandleOperation{read.handle}, open).status, NfsStatus::kStale);

  constexpr uint32_t kOpenCount = 4;
  for (uint32_t slot = 1; slot <= kOpenCount; ++slot) {
    nfs_.send_record(nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, slot, slot},
                                        PutHandleOperation{written.handle}, open)
                         .record);
    simulator_.run_for(50ms);
  }
  for (uint32_t count = 0; count < kOpenCount; ++count) {
    const Bytes record = nfs_.receive_record().value();
    XdrDecoder decoder(record.get_view());
    decoder.read_value<AcceptedReplyHeader>();
    EXPECT_EQ(decoder.read_value<NfsStatus>(), NfsStatus::kStale);
  }
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{written.handle}, open).status, NfsStatus::kOk);
}

// The check is expected to fail: three threads that have found a cached name send the same requests
// as one open through /proc, if each arrives after the refusal of the previous one.
TEST_F(NfsOpen, KnownIssueStalledOpenForWritingDoesNotReachARemovedFile) {
  const OpenedFile file = nfs_.open_file("file");
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), RemoveOperation{"file"}).status,
            NfsStatus::kOk);
  const OpenOperation open{.share_access = kNfsShareWrite,
                           .owner = {.name = "owner of the second mount"},
                           .claim = OpenOperation::Claim::kHandle};
  for (int count = 0; count < 2; ++count)
    ASSERT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, open).status, NfsStatus::kStale);
  const NfsStatus status = nfs_.run_compound(PutHandleOperation{file.handle}, open).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, NfsStatus::kStale), "status");
}

}  // namespace
}  // namespace reelfs::nfs
