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

TEST_F(NfsSnapshotHandle, AccessChecksTheFormerAncestorsForEachUser) {
  const InodeId vault = native_.create_directory(kRootInode, "vault");
  native_.create_directory(vault, "secret");
  native_.create_directory(kRootInode, "public");
  const std::string mode = encode_xdr(uint32_t{0700});
  ASSERT_EQ(nfs_.run_compound(PutRootHandleOperation(), LookupOperation{"vault"},
                              SetAttributesOperation{.attributes = {{Attribute::kMode}, mode}})
                .status,
            NfsStatus::kOk);
  ASSERT_TRUE(
      is_ok(simulator_.run_task(admin::create_snapshot(cluster_.get_admin_connection(), "daily"))));
  rename_natively({vault, "secret"}, {kRootInode, "secret"});
  constexpr uint32_t kRights = AccessOperation::kRead | AccessOperation::kLookup;
  const auto get_granted_rights = [&](std::string_view name, uint32_t user) {
    nfs_.user = 0;
    const auto lookup = nfs_.run_compound(PutRootHandleOperation(), LookupOperation{name},
                                          LookupOperation{".snapshot"}, LookupOperation{"daily"},
                                          GetHandleOperation());
    nfs_.user = user;
    return nfs_.run_compound(PutHandleOperation{lookup.get_result()}, AccessOperation{kRights})
        .get_result()
        .granted_rights;
  };
  EXPECT_EQ(get_granted_rights("secret", 0), kRights);
  EXPECT_EQ(get_granted_rights("secret", 1000), 0);
  EXPECT_EQ(get_granted_rights("public", 1000), kRights);
}

}  // namespace
}  // namespace reelfs::nfs
