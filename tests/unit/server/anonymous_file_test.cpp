// Files that are created without a link, and their reclamation.
#include "support/cluster_test.h"

namespace reelfs::server {
namespace {

class AnonymousFileTest : public ClusterTest {
 protected:
  Task<Result<std::unique_ptr<client::OpenFile>>> create_anonymous_file() {
    CO_ASSIGN_OR_RETURN(auto file, co_await session_->create_file({}, {kRootInode, "frame"},
                                                                  {.is_anonymous = true}));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(content_)));
    CO_RETURN_IF_ERROR(co_await file->flush_writes());
    co_return file;
  }
  Task<bool> is_reclaimed(InodeId inode) {
    co_return has_error(co_await session_->get_attributes(inode), ErrorCode::kStaleInode);
  }

  Task<> link_files_after_delays() {
    for (int index = 0; index < 20; ++index) {
      const std::string name = std::to_string(index);
      CO_ASSERT_OK_AND_ASSIGN(const Attributes directory,
                              co_await session_->create_directory({}, {kRootInode, name}));
      CO_ASSERT_OK_AND_ASSIGN(const auto file, co_await create_anonymous_file());
      co_await sleep_for(index * 700ms);
      CO_ASSERT_OK(
          co_await session_->link_inode({}, file->get_inode(), {directory.inode, "frame"}));
      published_files_["/" + name + "/frame"] = content_;
    }
    CO_ASSERT_OK_AND_ASSIGN(auto unlinked_file, co_await create_anonymous_file());
    const InodeId inode = std::exchange(unlinked_file, nullptr)->get_inode();
    co_await sleep_for(30s);
    EXPECT_TRUE(co_await is_reclaimed(inode));
  }

  Task<> link_and_unlink_within_one_cycle() {
    CO_ASSERT_OK_AND_ASSIGN(auto file, co_await create_anonymous_file());
    const InodeId inode = file->get_inode();
    // The cycle has begun, and the session has not reported its round yet.
    co_await sleep_for(2s);
    CO_ASSERT_OK(co_await session_->link_inode({}, inode, {kRootInode, "frame"}));
    file.reset();
    co_await sleep_for(20s);
    CO_ASSERT_OK_AND_ASSIGN(file, co_await session_->open_entry({}, {kRootInode, "frame"}));
    CO_ASSERT_OK(co_await session_->remove_entry({}, {kRootInode, "frame"}));
    EXPECT_TRUE(has_error(co_await session_->link_inode({}, inode, {kRootInode, "frame"}),
                          ErrorCode::kNotFound));
    co_await sleep_for(90s);
    EXPECT_FALSE(co_await is_reclaimed(inode));
    file.reset();
    co_await sleep_for(30s);
    EXPECT_TRUE(co_await is_reclaimed(inode));
  }

  const std::string content_ = std::string(kChunkedFileSize, 'x');
};

TEST_F(AnonymousFileTest, OnlyAFileThatIsClosedWithoutALinkIsReclaimed) {
  start_cluster(make_options(3));
  run_client(link_files_after_delays());
  expect_intact_files();
}

TEST_F(AnonymousFileTest, CycleThatBeganBeforeTheLinkSparesAnOpenFile) {
  start_cluster(make_options(3));
  // The cycle lasts until this session has expired.
  const simulation::SimulatedClient dead_client = cluster_->start_client();
  dead_client.process.adopt_object(
      simulator_
          .run_task(dead_client.process.get_main_loop(),
                    client::Session::create_session(dead_client.client))
          .value());
  dead_client.process.get_host().cut_power();
  run_client(link_and_unlink_within_one_cycle());
}

TEST_F(AnonymousFileTest, OnlyRegularFilesCanBeAnonymous) {
  start_cluster(make_options(3));
  EXPECT_TRUE(has_error(
      run_client(session_->create_entry(
          {.entry = {kRootInode, "name"}, .type = FileType::kDirectory, .is_anonymous = true})),
      ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::server
