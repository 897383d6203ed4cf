// The exports that apply inside a snapshot.
#include "admin/snapshots.h"
#include "unit/nfs/export_change_test.h"

namespace reelfs::nfs {
namespace {

// The snapshot "daily" has /show/final/shot/frame, which only root may read.
class NfsSnapshotExport : public NfsExportFixture,
                          public testing::WithParamInterface<HandleVersion> {
 protected:
  void SetUp() override {
    handle_version_ = GetParam();
    NfsExportFixture::SetUp();
    native_.create_file(shot_, "frame");
    const InodeId frame = native_.run_task(session_.lookup_entry({}, {shot_, "frame"}))->inode;
    ASSERT_TRUE(is_ok(native_.run_task(session_.set_attributes({.inode = frame, .mode = 0600}))));
    ASSERT_TRUE(is_ok(
        simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "daily"))));
  }

  std::string look_up_shot() {
    return look_up_handle("show", ".snapshot", "daily", "final", "shot");
  }
  NfsStatus read_file(std::string_view file) {
    return farm_.run_compound(PutHandleOperation{file}, ReadOperation()).status;
  }
};

INSTANTIATE_TEST_SUITE_P(, NfsSnapshotExport,
                         testing::Values(HandleVersion::kPerExport, HandleVersion::kPerInode),
                         [](const auto& test) {
                           return test.param == HandleVersion::kPerExport ? "PerExport"
                                                                          : "PerInode";
                         });

TEST_P(NfsSnapshotExport, NewInnerExportAppliesToEarlierHandles) {
  const std::string shot = look_up_shot();
  const std::string frame = look_up_frame(shot);
  // The links of the snapshot decide, and not the present ones.
  rename_natively({shot_, "frame"}, {show_, "frame"});
  ASSERT_EQ(read_file(frame), NfsStatus::kOk);
  set_squashing_export("/show/final");
  EXPECT_EQ(read_file(frame), NfsStatus::kAccessDenied);
  EXPECT_EQ(read_file(look_up_frame(shot)), NfsStatus::kAccessDenied);
}

TEST_P(NfsSnapshotExport, StricterExportOfTheSnapshotAppliesToEarlierAndLaterHandles) {
  const std::string frame = look_up_frame(look_up_shot());
  set_squashing_export("/show/.snapshot/daily");
  EXPECT_EQ(read_file(frame), NfsStatus::kAccessDenied);
  EXPECT_EQ(read_file(look_up_frame(look_up_shot())), NfsStatus::kAccessDenied);
  EXPECT_EQ(read_file(look_up_handle("show", "final", ".snapshot", "daily", "shot", "frame")),
            NfsStatus::kAccessDenied);
}

TEST_P(NfsSnapshotExport, WiderExportOfTheSnapshotAppliesInsideASquashingOne) {
  set_squashing_export("/show");
  set_export("/show/.snapshot/daily", /*is_read_only=*/true);
  const std::string top = look_up_handle("show", ".snapshot", "daily");
  constexpr uint32_t kRights = AccessOperation::kRead | AccessOperation::kLookup;
  EXPECT_EQ(farm_.run_compound(PutHandleOperation{top}, AccessOperation{kRights})
                .get_result()
                .granted_rights,
            kRights);
  EXPECT_EQ(read_file(look_up_frame(look_up_shot())), NfsStatus::kOk);
  EXPECT_EQ(read_file(look_up_handle("show", "final", "shot", "frame")), NfsStatus::kAccessDenied);
}

TEST_P(NfsSnapshotExport, NewInnerExportAppliesInsideAnExportedSnapshot) {
  set_export("/show/.snapshot/daily", /*is_read_only=*/true);
  remove_export("/show");
  const std::string shot = look_up_shot();
  ASSERT_EQ(read_file(look_up_frame(shot)), NfsStatus::kOk);
  set_squashing_export("/show/final");
  EXPECT_EQ(read_file(look_up_frame(shot)), NfsStatus::kAccessDenied);
}

}  // namespace
}  // namespace reelfs::nfs
