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

class MarkTableTest : public AccessControlTest {
 protected:
  // The writer may write the file only through a supplementary group.
  std::unique_ptr<client::OpenFile> open_frame(RestrictedClient& worker) {
    EXPECT_TRUE(is_ok(run_client(session_->set_attributes(
        {.inode = frame_, .mode = 0664, .user = UserId(1), .group = GroupId(7)}))));
    worker.host.client.set_fence_table(table_.get());
    EXPECT_TRUE(is_ok(worker.run_task(client::resolve_path(*worker.session, {}, "/shot/frame"))));
    const Credentials writer{UserId(2), GroupId(2), {GroupId(5), GroupId(7), GroupId(9)}};
    return worker.run_task(worker.session->open_file(writer, frame_, {.access_mask = kAccessWrite}))
        .value();
  }
  // Returns the result of replacing another file with the frame.
  Status publish_after_death(RestrictedClient& worker) {
    const std::vector<client::MarkRecord> records = table_->get_marks().list_records();
    worker.host.client.set_fence_table(nullptr);
    RestrictedClient successor = connect_client({PeerRole::kClient, "worker", "/show", 1});
    EXPECT_TRUE(
        is_ok(successor.run_task(client::store_mark_records(successor.host.client, records))));
    EXPECT_TRUE(is_ok(run_client(publish_file("/final", 10))));
    const InodeId shot = run_client(client::resolve_path(*session_, {}, "/show/shot"))->inode;
    return run_client(session_->rename_entry({}, {shot, "frame"}, {kRootInode, "final"}));
  }

  const std::unique_ptr<client::FenceTable> table_ = std::make_unique<client::FenceTable>();
  const Bytes data_{std::string(10, 'x')};
};

TEST_F(MarkTableTest, AnotherClientMarksTheFileOfABufferedWrite) {
  RestrictedClient worker = start_worker();
  client::OpenFile& file = worker.host.process.adopt_object(open_frame(worker));
  ASSERT_TRUE(is_ok(worker.run_task(file.write_at(0, data_))));
  ASSERT_TRUE(is_ok(worker.run_task(file.flush_writes())));
  EXPECT_TRUE(table_->is_empty());
  simulator_.get_network().isolate_host(worker.host.process.get_host());
  for (const uint64_t offset : {50, 20})
    ASSERT_TRUE(is_ok(worker.run_task(file.write_at(offset, data_))));
  ASSERT_EQ(table_->get_marks().list_records().size(), 1);
  EXPECT_EQ(table_->get_marks().list_records().front().mark.range, (LostRange{20, 60}));
  EXPECT_TRUE(has_error(publish_after_death(worker), ErrorCode::kIoError));
}

TEST_F(MarkTableTest, PendingMarkOutlastsItsWriteBuffer) {
  RestrictedClient worker = start_worker();
  client::OpenFile& file = worker.host.process.adopt_object(open_frame(worker));
  ASSERT_TRUE(is_ok(worker.run_task(file.write_at(0, data_))));
  worker.run_task([](client::Session* session) -> Task<> {
    session->abandon_session();
    co_return;
  }(worker.session));
  ASSERT_TRUE(has_error(worker.run_task(file.flush_writes()), ErrorCode::kSessionExpired));
  EXPECT_TRUE(has_error(publish_after_death(worker), ErrorCode::kIoError));
}

TEST_F(MarkTableTest, AnotherClientMarksAFileAfterARemoteChmod) {
  RestrictedClient worker = start_worker();
  client::OpenFile& file = worker.host.process.adopt_object(open_frame(worker));
  ASSERT_TRUE(is_ok(run_client(session_->set_attributes({.inode = frame_, .mode = 0440}))));
  simulator_.get_network().isolate_host(worker.host.process.get_host());
  ASSERT_TRUE(is_ok(worker.run_task(file.write_at(0, data_))));
  EXPECT_TRUE(has_error(publish_after_death(worker), ErrorCode::kIoError));
}

TEST_F(MarkTableTest, WriteIsCommittedWhileTheTableIsFull) {
  RestrictedClient worker = start_worker();
  client::OpenFile& file = worker.host.process.adopt_object(open_frame(worker));
  client::MarkTable& marks = table_->get_marks();
  for (uint32_t index = 0; index < client::MarkTable::kCapacity; ++index)
    ASSERT_EQ(marks.add_entry({.inode = kRootInode}), index);
  const auto get_committed_size = [&] {
    return run_client(session_->get_attributes(frame_))->size;
  };
  ASSERT_TRUE(is_ok(worker.run_task(file.write_at(10'000, data_))));
  EXPECT_EQ(get_committed_size(), 10'010);
  marks.remove_entry(5);
  ASSERT_TRUE(is_ok(worker.run_task(file.write_at(10'010, data_))));
  EXPECT_EQ(get_committed_size(), 10'010);
  EXPECT_EQ(marks.list_records().at(5).inode, frame_);
  worker.host.client.set_fence_table(nullptr);
}

}  // namespace
}  // namespace reelfs::server
