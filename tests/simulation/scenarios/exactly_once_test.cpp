// Resends and late copies of requests, across splits and removals.
#include "protocol/sequence_generation.h"
#include "simulation/scenarios/file_system_test.h"

namespace reelfs::simulation {
namespace {

class ExactlyOnceTest : public FileSystemTest {
 protected:
  // Enough names that a split moves some of them to other shards.
  static constexpr int kNameCount = 6;

  RemoveRequest make_remove(TestClient& client, uint64_t sequence, int name_index) {
    return {.id = client.make_request_id(sequence),
            .entry = {directory_, std::to_string(name_index)}};
  }
  std::vector<std::unique_ptr<TestClient>> start_clients() {
    std::vector<std::unique_ptr<TestClient>> clients(kNameCount);
    for (auto& client : clients) client = std::make_unique<TestClient>(cluster_);
    return clients;
  }
  // Gives the client's gateway the current layout, so that a copy bypasses the shard that ran it.
  void refresh_layout(TestClient& client, int name_index) {
    static_cast<void>(
        client.send_copy(LookupRequest{.entry = {directory_, std::to_string(name_index)}}));
  }
  void remove_directory() {
    for (const std::string& name : client_.list_names(directory_)) {
      ASSERT_TRUE(is_ok(client_.run_task(session_.remove_entry({}, {directory_, name}))));
    }
    ASSERT_TRUE(is_ok(
        client_.run_task(session_.remove_entry({}, {kRootInode, "shot"}, RemoveKind::kDirectory))));
  }

  InodeId directory_ = client_.create_directory(kRootInode, "shot");
};

TEST_F(ExactlyOnceTest, LateCopyOfSupersededUnlinkDoesNotRunAfterSplit) {
  const auto clients = start_clients();
  for (int index = 0; index < kNameCount; ++index) {
    client_.create_file(directory_, std::to_string(index));
    ASSERT_TRUE(is_ok(clients[index]->send_copy(make_remove(*clients[index], 10, index))));
    ASSERT_FALSE(clients[index]->send_copy(make_remove(*clients[index], 11, kNameCount)));
  }
  split_directory(directory_);
  for (int index = 0; index < kNameCount; ++index) {
    const InodeId new_file = client_.create_file(directory_, std::to_string(index));
    refresh_layout(*clients[index], index);
    EXPECT_TRUE(has_error(clients[index]->send_copy(make_remove(*clients[index], 10, index)),
                          ErrorCode::kSupersededRequest));
    EXPECT_EQ(client_.find_inode(directory_, std::to_string(index)), new_file);
  }
  EXPECT_GT(get_coverage("metadata.reply_found_at_previous_owner"), 0);
}

TEST_F(ExactlyOnceTest, ResendOfFailedUnlinkGetsItsErrorAfterSplit) {
  const auto clients = start_clients();
  for (int index = 0; index < kNameCount; ++index) {
    ASSERT_TRUE(has_error(clients[index]->send_copy(make_remove(*clients[index], 1, index)),
                          ErrorCode::kNotFound));
  }
  split_directory(directory_);
  for (int index = 0; index < kNameCount; ++index) {
    const InodeId new_file = client_.create_file(directory_, std::to_string(index));
    refresh_layout(*clients[index], index);
    EXPECT_TRUE(has_error(clients[index]->send_copy(make_remove(*clients[index], 1, index)),
                          ErrorCode::kNotFound));
    EXPECT_EQ(client_.find_inode(directory_, std::to_string(index)), new_file);
  }
  EXPECT_GT(get_coverage("metadata.reply_found_at_previous_owner"), 0);
}

TEST_F(ExactlyOnceTest, LateCopyOfAbandonedRequestDoesNotLetItsSuccessorRunTwice) {
  const auto clients = start_clients();
  const uint64_t successor = start_next_generation(SequenceNumber(1)).get_next().value;
  for (int index = 0; index < kNameCount; ++index) {
    client_.create_file(directory_, std::to_string(index));
    ASSERT_TRUE(is_ok(clients[index]->send_copy(make_remove(*clients[index], successor, index))));
  }
  split_directory(directory_);
  for (int index = 0; index < kNameCount; ++index) {
    TestClient& client = *clients[index];
    const InodeId new_file = client_.create_file(directory_, std::to_string(index));
    static_cast<void>(client.send_copy(
        SetAttributesRequest{.id = client.make_request_id(1), .inode = new_file, .mode = 0600}));
    refresh_layout(client, index);
    EXPECT_TRUE(is_ok(client.send_copy(make_remove(client, successor, index))));
    EXPECT_EQ(client_.find_inode(directory_, std::to_string(index)), new_file);
  }
  EXPECT_GT(get_coverage("metadata.reply_found_at_previous_owner"), 0);
}

TEST_F(ExactlyOnceTest, ResentCreateGetsItsReplyAfterDirectoryIsRemoved) {
  const CreateRequest create{.id = client_.make_request_id(1), .entry = {directory_, "frame"}};
  const InodeId file = client_.send_copy(create).value().attributes.inode;
  remove_directory();
  EXPECT_EQ(client_.send_copy(create).value().attributes.inode, file);
}

TEST_F(ExactlyOnceTest, ResentCreateGetsItsReplyAfterSplitDirectoryIsRemovedAndReclaimed) {
  split_directory(directory_);
  const auto clients = start_clients();
  const auto send_create = [&](int index) {
    return clients[index]->send_copy(CreateRequest{.id = clients[index]->make_request_id(1),
                                                   .entry = {directory_, std::to_string(index)}});
  };
  std::array<InodeId, kNameCount> files;
  for (int index = 0; index < kNameCount; ++index)
    files.at(index) = send_create(index).value().attributes.inode;
  remove_directory();
  simulator_.run_for(1min);
  ASSERT_TRUE(
      has_error(client_.run_task(session_.get_attributes(directory_)), ErrorCode::kStaleInode));
  for (int index = 0; index < kNameCount; ++index) {
    refresh_layout(*clients[index], index);
    EXPECT_EQ(send_create(index).value().attributes.inode, files.at(index));
  }
  EXPECT_GT(get_coverage("metadata.reply_found_at_previous_owner"), 0);
}

TEST_F(ExactlyOnceTest, ResentTruncateDoesNotTruncateNewContent) {
  const InodeId file = client_.create_file(directory_, "frame");
  const SetAttributesRequest truncate{.id = client_.make_request_id(1), .inode = file, .size = 0};
  ASSERT_TRUE(is_ok(client_.send_copy(truncate)));
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.call(WriteRequest{.inode = file, .data = Bytes("pixels")}))));
  EXPECT_TRUE(is_ok(client_.send_copy(truncate)));
  EXPECT_EQ(client_.get_attributes(file).size, 6);
}

}  // namespace
}  // namespace reelfs::simulation
