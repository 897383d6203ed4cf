// The prefetch of small files during a burst of cache misses.
#include "simulation/scenarios/burst_fixture.h"

namespace reelfs::simulation {
namespace {

Task<Result<std::string>> read_whole_file(client::Session& session, InodeId inode,
                                          Credentials credentials) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open_file(std::move(credentials), inode,
                                                                  {.access_mask = kAccessRead}));
  CO_ASSIGN_OR_RETURN(const Bytes content, co_await file->read_at(0, kMaximumTransferSize));
  co_return std::string(content.get_view());
}

Task<Status> overwrite_file(client::Session& session, InodeId inode, std::string content) {
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await session.open_file({}, inode, {.access_mask = kAccessWrite}));
  CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(std::move(content))));
  co_return co_await file->close_file();
}

// The parameter is the size of the files.
class FilePrefetchTest : public BurstTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    for (int index = 0; index < 4; ++index) {
      const InodeId directory = create_path(fmt::format("/packages/{}", index));
      libraries_.push_back(
          client_
              .run_task(session_.create_entry(
                  {.entry = {directory, fmt::format("lib.so.{}", index)}, .mode = 0600}))
              .value()
              .inode);
      manual_ = client_.create_file(directory, "manual.txt");
      write_content(libraries_.back(), 'a');
    }
    begin_burst();
    list_and_wait(create_path("/packages"));
  }

  void write_content(InodeId file, char byte) {
    EXPECT_TRUE(is_ok(client_.run_task(overwrite_file(session_, file, make_content(byte)))));
  }
  static std::string make_content(char byte) { return std::string(GetParam(), byte); }
  Result<std::string> read_content(InodeId file, Credentials credentials = {}) {
    return reader_.run_task(read_whole_file(reader_.get_session(), file, std::move(credentials)));
  }
  void load_libraries(size_t count) {
    for (size_t index = 0; index < count; ++index)
      EXPECT_TRUE(read_content(libraries_[index]) == make_content('a'));
    simulator_.run_for(200ms);
  }
  bool has_token(InodeId file) {
    const CachedInode* cached =
        reader_.get_session().get_cache().get_values().find_inode(file, LeaseScope::kContent);
    return cached != nullptr && cached->token.has_value();
  }

  std::vector<InodeId> libraries_;
  InodeId manual_;
};

TEST_P(FilePrefetchTest, ThirdFileOfAnExtensionIsReadWithoutRequests) {
  load_libraries(2);
  const Duration start = simulator_.get_time();
  EXPECT_TRUE(read_content(libraries_[3]) == make_content('a'));
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
  EXPECT_FALSE(has_token(manual_));
}

TEST_P(FilePrefetchTest, OneOpenStartsNoPrefetch) {
  load_libraries(1);
  EXPECT_FALSE(has_token(libraries_[3]));
}

TEST_P(FilePrefetchTest, NothingIsPrefetchedAfterTheBurst) {
  simulator_.run_for(2 * client::PrefetchThrottle::kBurstRetention);
  load_libraries(2);
  EXPECT_FALSE(has_token(libraries_[3]));
}

TEST_P(FilePrefetchTest, ChangeOfAPrefetchedFileIsVisibleAtOnce) {
  load_libraries(2);
  ASSERT_TRUE(has_token(libraries_[3]));
  write_content(libraries_[3], 'b');
  // The first open after the grant caches a token, with which the cache answers the second.
  simulator_.run_for(3s);
  reader_.get_attributes(libraries_[3]);
  for (int count = 0; count < 2; ++count)
    EXPECT_TRUE(read_content(libraries_[3]) == make_content('b'));
  EXPECT_EQ(get_coverage("lease.prefetched_file_used"), 1);
}

TEST_P(FilePrefetchTest, PrefetchedFileIsDeniedToOtherUsers) {
  load_libraries(2);
  ASSERT_TRUE(has_token(libraries_[3]));
  EXPECT_TRUE(
      has_error(read_content(libraries_[3], {UserId(7), GroupId(7)}), ErrorCode::kAccessDenied));
}

INSTANTIATE_TEST_SUITE_P(, FilePrefetchTest, testing::Values(1000, 100'000));

}  // namespace
}  // namespace reelfs::simulation
