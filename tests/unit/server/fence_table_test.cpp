// The fences that another process sends for the changes of a dead client.
#include "client/session/fence_table.h"

#include "unit/server/restricted_client.h"

namespace reelfs::server {
namespace {

using FenceTableTest = AccessControlTest;

TEST_F(FenceTableTest, LateCopiesOfUnansweredChangesAreRefused) {
  RestrictedClient worker = start_worker();
  const auto table = std::make_unique<client::FenceTable>();
  worker.host.client.set_fence_table(table.get());
  const InodeId shot = worker.run_task(client::resolve_path(*worker.session, {}, "/shot"))->inode;
  ASSERT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
  ASSERT_TRUE(is_ok(worker.run_task(worker.session->create_directory({}, {shot, "answered"}))));
  EXPECT_TRUE(table->is_empty());

  RemoveRequest removal{.entry = {shot, "frame"}};
  SetAttributesRequest truncation{.inode = frame_, .size = 0};
  simulator_.get_network().isolate_host(worker.host.process.get_host());
  start_on_loop(worker.host.process.get_main_loop(), worker.session->call(removal));
  start_on_loop(worker.host.process.get_main_loop(), worker.session->call(truncation));
  simulator_.run_for(100ms);
  const std::vector<client::FenceRequest> fences = table->list_fences().value();
  ASSERT_EQ(fences.size(), 2);
  worker.host.client.set_fence_table(nullptr);

  RestrictedClient successor = connect_client({PeerRole::kClient, "worker", "/show", 1});
  ASSERT_TRUE(
      is_ok(successor.run_task(client::send_fence_requests(successor.host.client, fences))));
  simulator_.get_network().heal_partitions();
  simulator_.run_for(20s);
  expect_intact_files();
}

}  // namespace
}  // namespace reelfs::server
