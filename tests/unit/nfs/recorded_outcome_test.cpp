// The request record decides the answer to a compound, whatever has changed since it was sent.
#include "admin/exports.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsRecordedOutcome : public NfsTest {
 protected:
  NfsRecordedOutcome() { nfs_.minor_version = kExtendedMinorVersion; }

  void set_export_read_only(bool is_read_only) {
    Export changed = make_loopback_export();
    changed.is_read_only = is_read_only;
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::add_export(cluster_.get_admin_connection(), std::move(changed)))));
  }
  void remove_only_export() {
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::remove_export(cluster_.get_admin_connection(), "/"))));
  }
  template <typename... Operations>
  NfsStatus send_through(uint32_t node, const Call<Operations...>& call) {
    nfs_.connect_to(NodeId(node));
    return nfs_.send_call(call).status;
  }
  auto make_directory_call(std::string_view name) {
    return nfs_.make_raw_call(
        SequenceOperation{nfs_.session, nfs_.sequence + 1, 0, 0, /*should_cache_reply=*/true},
        PutRootHandleOperation(), CreateOperation{.name = name});
  }
};

TEST_F(NfsRecordedOutcome, RequestsThatShareASequenceEachApplyOnce) {
  const auto first = make_directory_call("first");
  const auto second = make_directory_call("second");
  const auto third = make_directory_call("third");
  EXPECT_EQ(nfs_.send_call(first).status, NfsStatus::kOk);
  EXPECT_EQ(nfs_.send_call(second).status, NfsStatus::kOk);
  EXPECT_EQ(send_through(1, third), NfsStatus::kOk);
  ASSERT_THAT(native_.list_names(kRootInode), testing::ElementsAre("first", "second", "third"));

  for (const char* name : {"first", "second", "third"}) remove_natively(name);
  for (const auto& call : {second, first, third}) EXPECT_EQ(send_through(2, call), NfsStatus::kOk);
  EXPECT_THAT(native_.list_names(kRootInode), testing::IsEmpty());
}

TEST_F(NfsRecordedOutcome, ResentTruncationSucceedsAfterItsStateIsClosed) {
  const OpenedFile file = nfs_.open_file("frame");
  const std::string zero_size = encode_xdr(uint64_t{0});
  const auto call =
      nfs_.make_call(PutHandleOperation{file.handle},
                     SetAttributesOperation{file.state, {{Attribute::kSize}, zero_size}});
  ASSERT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  ASSERT_EQ(run_on_second_slot(PutHandleOperation{file.handle}, CloseOperation{.state = file.state})
                .status,
            NfsStatus::kOk);
  run_on_second_slot(PutHandleOperation{file.handle}, WriteOperation{.data = "pixels"});

  EXPECT_EQ(send_through(1, call), NfsStatus::kOk);
  EXPECT_EQ(native_.get_attributes(file.state.inode).size, 6);
}

TEST_F(NfsRecordedOutcome, LateCopyOfARefusedWriteDoesNotApply) {
  const OpenedFile file = nfs_.open_file("frame");
  const auto call = nfs_.make_call(PutHandleOperation{file.handle}, WriteOperation{.data = "late"});
  set_export_read_only(true);
  ASSERT_EQ(send_through(1, call), NfsStatus::kReadOnly);
  set_export_read_only(false);

  EXPECT_EQ(send_through(0, call), NfsStatus::kReadOnly);
  EXPECT_EQ(native_.get_attributes(file.state.inode).size, 0);
}

TEST_F(NfsRecordedOutcome, AppliedChangesSucceedAgainAfterTheirExportHasChanged) {
  native_.create_file(kRootInode, "temporary");
  const std::string root(
      nfs_.run_compound(PutRootHandleOperation(), GetHandleOperation()).get_result());
  OpenOperation open = NfsClient::make_open("ticket");
  open.create_mode = OpenOperation::CreateMode::kGuarded;
  const auto call = nfs_.make_call(PutHandleOperation{root}, SaveHandleOperation(),
                                   RenameOperation{"temporary", "frame"}, open,
                                   GetAttributesOperation{{Attribute::kSize}});
  ASSERT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);

  set_export_read_only(true);
  EXPECT_EQ(send_through(1, call), NfsStatus::kOk);
  remove_only_export();
  EXPECT_EQ(send_through(2, call), NfsStatus::kOk);
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{root}, RemoveOperation{"frame"}).status,
            NfsStatus::kAccessDenied);
  EXPECT_THAT(native_.list_names(kRootInode), testing::ElementsAre("frame", "ticket"));
}

TEST_F(NfsRecordedOutcome, ClientWithoutAnExportCanOnlyReleaseItsState) {
  const OpenedFile file = nfs_.open_file("frame");
  const PutHandleOperation handle{file.handle};
  const CloseOperation close{.state = file.state};
  const NfsStateId lock_state =
      nfs_.run_compound(handle, NfsClient::make_first_lock(file, 0, 20)).get_result();
  remove_only_export();

  const auto run_before_close = [&](const auto& operation) {
    return nfs_.run_compound(handle, operation, close).status;
  };
  EXPECT_EQ(run_before_close(ReadOperation{file.state, 0, 1}), NfsStatus::kAccessDenied);
  EXPECT_EQ(run_before_close(WriteOperation{file.state}), NfsStatus::kAccessDenied);
  EXPECT_EQ(run_before_close(OpenOperation{.claim = OpenOperation::Claim::kHandle}),
            NfsStatus::kAccessDenied);
  EXPECT_EQ(run_before_close(NfsClient::make_first_lock(file, 50, 1)), NfsStatus::kAccessDenied);
  EXPECT_EQ(nfs_.run_compound(handle, UnlockOperation{.state = lock_state, .length = 10}).status,
            NfsStatus::kOk);
  EXPECT_EQ(find_lock_natively(file).value_or(FileLock()).first_byte, 10);
  const auto reply = nfs_.run_compound(handle, GetAttributesOperation{{Attribute::kSize}}, close);
  EXPECT_EQ(reply.status, NfsStatus::kOk);
  EXPECT_EQ(reply.get_result<1>().values, "");
  EXPECT_FALSE(find_lock_natively(file));
}

TEST_F(NfsRecordedOutcome, ResentChangesOfADirectorySucceedAfterItsRemoval) {
  const auto creation =
      nfs_.make_call(PutRootHandleOperation(), CreateOperation{.name = "shot"},
                     GetHandleOperation(), GetAttributesOperation{{Attribute::kType}});
  const std::string handle(nfs_.send_call(creation).get_result<1>());
  const auto change =
      nfs_.make_raw_call(SequenceOperation{nfs_.session, 1, /*slot=*/1}, PutHandleOperation{handle},
                         SetExtendedAttributeOperation{.name = "take"});
  ASSERT_EQ(nfs_.send_call(change).status, NfsStatus::kOk);
  remove_natively("shot");

  EXPECT_EQ(send_through(1, creation), NfsStatus::kOk);
  EXPECT_EQ(send_through(1, change), NfsStatus::kOk);
  EXPECT_THAT(native_.list_names(kRootInode), testing::IsEmpty());
}

TEST_F(NfsRecordedOutcome, DelayedExclusiveCreateHoldsItsRemovedFileUntilClose) {
  OpenOperation open = NfsClient::make_open("frame");
  open.create_mode = OpenOperation::CreateMode::kExclusive;
  const auto call = nfs_.make_call(PutRootHandleOperation(), open, GetHandleOperation());
  crash_during_call(call, "nfs.open_found_file");
  remove_natively("frame");
  simulator_.run_for(30s);
  const auto reply = nfs_.send_call(call);
  ASSERT_EQ(reply.status, NfsStatus::kOk);
  const OpenedFile file{std::string(reply.get_result()), reply.get_result<1>().state};
  nfs_.write_file(file, 0, "pixels");
  nfs_.close_file(file);
  simulator_.run_for(30s);
  EXPECT_TRUE(
      has_error(native_.send_copy(GetAttributesRequest{file.state.inode}), ErrorCode::kStaleInode));
}

TEST_F(NfsRecordedOutcome, AbandonedCreateHoldsItsRemovedFileUntilTheClientExpires) {
  crash_during_call(nfs_.make_call(PutRootHandleOperation(), NfsClient::make_open("frame")),
                    "nfs.open_found_file");
  const GetAttributesRequest request{
      native_.run_task(session_.lookup_entry({}, {kRootInode, "frame"})).value().inode};
  remove_natively("frame");
  simulator_.run_for(30s);
  EXPECT_TRUE(is_ok(native_.send_copy(request)));
  simulator_.run_for(3min);
  EXPECT_TRUE(has_error(native_.send_copy(request), ErrorCode::kStaleInode));
}

// Its input is not in the request, so two executions could write different data.
TEST_F(NfsRecordedOutcome, CopyIsLeftToTheClient) {
  write_natively("source", "pixels");
  const OpenedFile source = nfs_.open_file("source");
  const OpenedFile destination = nfs_.open_file("destination");
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{source.handle}, SaveHandleOperation(),
                              PutHandleOperation{destination.handle},
                              WholeFileCopyOperation{source.state, destination.state})
                .status,
            NfsStatus::kNotSupported);
  EXPECT_EQ(nfs_.read_file(destination), "");
}

}  // namespace
}  // namespace reelfs::nfs
