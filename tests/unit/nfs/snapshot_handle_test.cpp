#include "admin/snapshots.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

using NfsSnapshotHandle = NfsTest;

TEST_F(NfsSnapshotHandle, StaysStaleWhenALaterSnapshotReusesItsTag) {
  admin::ClusterConnection& connection = cluster_.get_admin_connection();
  const auto create_snapshot = [&] {
    EXPECT_TRUE(is_ok(simulator_.run_task(admin::create_snapshot(connection, "daily"))));
    return connection.get_map().snapshot_catalog.last_tag;
  };
  const auto get_handle = [&](const auto&... operations) {
    return std::string(nfs_.run_compound(PutRootHandleOperation(), LookupOperation{".snapshot"},
                                         LookupOperation{"daily"}, operations...,
                                         GetHandleOperation())
                           .get_result());
  };
  const auto check_access = [&](const auto& handle) {
    return nfs_.run_compound(PutHandleOperation{handle}, AccessOperation{AccessOperation::kRead})
        .status;
  };
  write_natively("frame", "pixels");
  native_.create_directory(kRootInode, "shot");
  const SnapshotTag tag = create_snapshot();
  const std::array handles{get_handle(), get_handle(LookupOperation{"frame"}),
                           get_handle(LookupOperation{"shot"})};
  EXPECT_EQ(get_handle(LookupOperation{"shot"}, LookupParentOperation()), handles[0]);
  EXPECT_EQ(get_handle(NfsClient::make_open("frame", kNfsShareRead)), handles[1]);
  for (const auto& handle : handles) EXPECT_EQ(check_access(handle), NfsStatus::kOk);
  do {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::delete_snapshot(connection, "daily"))));
  } while (create_snapshot() != tag);
  for (const auto& handle : handles) EXPECT_EQ(check_access(handle), NfsStatus::kStale);
  EXPECT_EQ(check_access(get_handle(LookupOperation{"frame"})), NfsStatus::kOk);
}

}  // namespace
}  // namespace reelfs::nfs
