#include "unit/nfs/export_change_test.h"

namespace reelfs::nfs {
namespace {

// /show and /show/final are exported read-write, and every user may change their entries.
class NfsRenameBetweenExports : public NfsExportFixture {
 protected:
  static constexpr UserId kOrdinaryUser{1000};

  void SetUp() override {
    NfsExportFixture::SetUp();
    set_export("/show/final", /*is_read_only=*/false);
    for (const InodeId directory : {show_, final_})
      set_attributes({.inode = directory, .mode = 0777});
    frame_ = native_.create_file(show_, "frame");
    source_handle_ = look_up_handle("show");
    destination_handle_ = look_up_handle("show", "final");
  }

  void set_attributes(const SetAttributesRequest& request) {
    ASSERT_TRUE(is_ok(native_.run_task(session_.call(request))));
  }
  auto make_rename(std::string_view name) {
    return farm_.make_call(PutHandleOperation{source_handle_}, SaveHandleOperation(),
                           PutHandleOperation{destination_handle_}, RenameOperation{name, name});
  }
  NfsStatus rename_entry(std::string_view name) {
    return farm_.send_call(make_rename(name)).status;
  }

  InodeId frame_;
  std::string source_handle_;
  std::string destination_handle_;
};

TEST_F(NfsRenameBetweenExports, ReplacesTheDestinationAndAnswersAResend) {
  native_.create_file(final_, "frame");
  const auto call = make_rename("frame");
  EXPECT_EQ(farm_.send_call(call).status, NfsStatus::kOk);
  farm_.connect_to(NodeId(2));
  EXPECT_EQ(farm_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(native_.find_inode(final_, "frame"), frame_);
  EXPECT_EQ(rename_entry("frame"), NfsStatus::kNotFound);
}

TEST_F(NfsRenameBetweenExports, RequiresTwoWritableExports) {
  for (const bool is_source_read_only : {true, false}) {
    set_export("/show", is_source_read_only);
    set_export("/show/final", !is_source_read_only);
    EXPECT_EQ(rename_entry("frame"), NfsStatus::kCrossDevice);
  }
}

TEST_F(NfsRenameBetweenExports, SquashingDestinationAlsoRestrictsTheSourceDirectory) {
  set_squashing_export("/show/final");
  set_attributes({.inode = show_, .mode = 0755});
  EXPECT_EQ(rename_entry("frame"), NfsStatus::kCrossDevice);
  set_attributes({.inode = show_, .mode = 0777});
  EXPECT_EQ(rename_entry("frame"), NfsStatus::kOk);
}

TEST_F(NfsRenameBetweenExports, OnlyFilesOfOrdinaryUsersLeaveASquashingExport) {
  set_squashing_export("/show");
  set_attributes({.inode = native_.create_directory(show_, "take"), .user = kOrdinaryUser});
  set_attributes({.inode = native_.create_file(show_, "draft"), .user = kOrdinaryUser});
  EXPECT_EQ(rename_entry("draft"), NfsStatus::kCrossDevice);
  farm_.user = kOrdinaryUser.value;
  EXPECT_EQ(rename_entry("frame"), NfsStatus::kCrossDevice);
  EXPECT_EQ(rename_entry("take"), NfsStatus::kCrossDevice);
  EXPECT_EQ(rename_entry("draft"), NfsStatus::kOk);
}

TEST_F(NfsRenameBetweenExports, DirectoryMovesUnlessItContainsAnExportRoot) {
  native_.create_directory(native_.create_directory(show_, "take"), "approved");
  for (const char* path : {"/show/take", "/show/take/approved"}) {
    set_export(path, /*is_read_only=*/true);
    EXPECT_EQ(rename_entry("take"), NfsStatus::kCrossDevice) << path;
    remove_export(path);
  }
  EXPECT_EQ(rename_entry("take"), NfsStatus::kOk);
}

}  // namespace
}  // namespace reelfs::nfs
