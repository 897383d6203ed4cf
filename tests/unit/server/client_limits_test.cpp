// The limits on what one client can make a node hold.
#include "restricted_client.h"

namespace reelfs::server {
namespace {

TEST_F(AccessControlTest, SessionsAndHeldInodesAreLimitedForEachCredential) {
  RestrictedClient worker = start_worker();
  const KeepAliveRequest report{
      worker.session->get_id(),
      worker.run_task(worker.session->call(KeepAliveRequest{worker.session->get_id()})).value(),
      std::vector(kSmallLimit + 1, frame_)};
  EXPECT_THAT(worker.run_task(worker.session->call(report)).error().message,
              testing::HasSubstr("4 inodes"));

  const size_t limit = kSmallLimit * cluster_->get_admin_connection().get_map().session_shard_count;
  std::vector<CreateSessionResponse> sessions;
  const auto create_sessions = [&] {
    for (size_t attempt = 0; attempt < 10 * limit; ++attempt) {
      if (const auto response = worker.send_raw(CreateSessionRequest()))
        sessions.push_back(*response);
    }
  };
  create_sessions();
  EXPECT_EQ(sessions.size(), limit - 1);
  EXPECT_THAT(worker.send_raw(CreateSessionRequest()).error().message,
              testing::HasSubstr("maximum of 4 sessions"));
  EXPECT_TRUE(is_ok(start_worker("other").send_raw(CreateSessionRequest())));
  ASSERT_TRUE(
      is_ok(worker.send_raw(CloseSessionRequest{sessions[0].session, {sessions[0].capability}})));
  create_sessions();
  EXPECT_EQ(sessions.size(), limit);
}

TEST_F(AccessControlTest, DirectoryMoveAcrossTooManyLevelsIsRefused) {
  InodeId directory = private_;
  for (int depth = 0; depth < 4100; ++depth) {
    directory = run_client(session_->create_directory({}, {directory, "child"})).value().inode;
  }
  EXPECT_EQ(
      get_error_code(run_client(session_->rename_entry({}, {show_, "shot"}, {directory, "shot"}))),
      ErrorCode::kNameTooLong);
}

TEST_F(AccessControlTest, LeasesAndTheirHoldersAreLimitedUntilTheyExpire) {
  // The fixture's session has published, so it would remain a holder.
  run_client(session_->get_cache().release_leases());
  RestrictedClient worker = start_worker("worker", "");
  for (uint64_t round = 0; round < 2; ++round) {
    simulator_.run_for(15s);
    const auto renew_lease = [&](uint64_t index) {
      return worker.send_raw(RenewLeaseRequest{{LeaseHolderId(100 * round + index)}});
    };
    for (uint64_t index = 0; index < kSmallLimit; ++index) EXPECT_TRUE(is_ok(renew_lease(index)));
    EXPECT_THAT(renew_lease(kSmallLimit).error().message, testing::HasSubstr("4 lease holders"));
  }

  // The lookup of a directory grants two keys, and those above the limit are recalled.
  for (size_t index = 0; index <= kSmallLimit; ++index)
    ASSERT_TRUE(is_ok(run_client(session_->create_directory({}, {show_, std::to_string(index)}))));
  simulator_.run_for(15s);
  LeaseHolder holder{LeaseHolderId(1000)};
  holder.epoch = worker.send_raw(RenewLeaseRequest{holder}).value().epoch;
  size_t granted_count = 0;
  for (size_t index = 0; index <= kSmallLimit; ++index) {
    const LeasedRequest<LookupRequest> lookup{holder, {{}, {show_, std::to_string(index)}}};
    if (worker.send_raw(lookup).value().grant) granted_count += 2;
  }
  EXPECT_GT(granted_count, 2 * kSmallLimit);
  EXPECT_LE(granted_count - worker.send_raw(RenewLeaseRequest{holder}).value().keys.size(),
            2 * kSmallLimit);
}

}  // namespace
}  // namespace reelfs::server
