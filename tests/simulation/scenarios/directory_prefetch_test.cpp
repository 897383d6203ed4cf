// The prefetch of directory trees during a burst of cache misses.
#include <filesystem>

#include "simulation/scenarios/burst_fixture.h"

namespace reelfs::simulation {
namespace {

class DirectoryPrefetchTest : public BurstTest {
 protected:
  bool is_prefetched(InodeId directory) {
    return reader_.get_session().get_cache().get_values().find_page({.directory = directory}) !=
           nullptr;
  }

  InodeId package_ = create_path("/package");
  InodeId python_ = create_path("/package/python");
  InodeId module_ = create_path("/package/python/module");
  InodeId source_ = client_.create_file(module_, "core.py");
};

TEST_F(DirectoryPrefetchTest, TreeBelowAListedDirectoryIsReadWithoutRequests) {
  begin_burst();
  list_and_wait(package_);
  const Duration start = simulator_.get_time();
  EXPECT_EQ(reader_.find_inode(package_, "python"), python_);
  EXPECT_EQ(reader_.find_inode(python_, "module"), module_);
  EXPECT_EQ(reader_.find_inode(module_, "core.py"), source_);
  EXPECT_EQ(reader_.find_inode(module_, "core.so"), InodeId());
  EXPECT_EQ(reader_.list_names(module_), std::multiset<std::string>{"core.py"});
  EXPECT_LT(simulator_.get_time() - start, NetworkConditions().minimum_delay);
}

TEST_F(DirectoryPrefetchTest, ChangesOfAPrefetchedTreeAreVisibleAtOnce) {
  begin_burst();
  list_and_wait(package_);
  ASSERT_TRUE(is_prefetched(module_));
  const InodeId extension = client_.create_file(module_, "core.so");
  EXPECT_EQ(reader_.find_inode(module_, "core.so"), extension);
  EXPECT_EQ(reader_.list_names(module_), (std::multiset<std::string>{"core.py", "core.so"}));
  ASSERT_TRUE(
      is_ok(client_.run_task(session_.rename_entry({}, {python_, "module"}, {package_, "old"}))));
  EXPECT_EQ(reader_.find_inode(python_, "module"), InodeId());
  EXPECT_EQ(reader_.find_inode(package_, "old"), module_);
}

TEST_F(DirectoryPrefetchTest, PrefetchedEntriesAreDeniedToOtherUsers) {
  const InodeId secret =
      client_
          .run_task(session_.create_entry(
              {.entry = {package_, "secret"}, .type = FileType::kDirectory, .mode = 0700}))
          .value()
          .inode;
  begin_burst();
  list_and_wait(package_);
  ASSERT_TRUE(is_prefetched(secret));
  const Credentials user{UserId(7), GroupId(7)};
  client::Session& session = reader_.get_session();
  EXPECT_TRUE(has_error(reader_.run_task(session.lookup_entry(user, {secret, "name"})),
                        ErrorCode::kAccessDenied));
  EXPECT_TRUE(has_error(reader_.run_task(client::list_directory(session, user, secret)),
                        ErrorCode::kAccessDenied));
}

TEST_F(DirectoryPrefetchTest, ThirdAbsentNameStartsAPrefetch) {
  begin_burst();
  for (const char* name : {"a.so", "b.so", "c.so"}) {
    EXPECT_FALSE(is_prefetched(module_));
    reader_.find_inode(module_, name);
    simulator_.run_for(50ms);
  }
  EXPECT_TRUE(is_prefetched(module_));
}

TEST_F(DirectoryPrefetchTest, AbsentNamesPrefetchNoSubdirectory) {
  begin_burst();
  for (const char* name : {"a.so", "b.so", "c.so"}) reader_.find_inode(python_, name);
  simulator_.run_for(200ms);
  EXPECT_TRUE(is_prefetched(python_));
  EXPECT_FALSE(is_prefetched(module_));
}

TEST_F(DirectoryPrefetchTest, NothingIsPrefetchedAfterTheBurst) {
  begin_burst();
  simulator_.run_for(2 * client::PrefetchThrottle::kBurstRetention);
  list_and_wait(package_);
  EXPECT_FALSE(is_prefetched(package_));
  EXPECT_FALSE(is_prefetched(python_));
}

TEST_F(DirectoryPrefetchTest, OutputDirectoryIsNotPrefetched) {
  client::Session& session = reader_.get_session();
  const auto create_frame = [](client::Session& writer, InodeId directory) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto file, co_await writer.create_file({}, {directory, "frame"}, {}));
    co_return co_await file->close_file();
  };
  ASSERT_TRUE(is_ok(reader_.run_task(create_frame(session, module_))));
  begin_burst();
  list_and_wait(package_);
  EXPECT_TRUE(is_prefetched(python_));
  EXPECT_FALSE(is_prefetched(module_));
}

TEST_F(DirectoryPrefetchTest, WideDirectoryIsPrefetchedOnlyDuringATreeWalk) {
  InodeId last_shot;
  for (int index = 0; index < 12; ++index) last_shot = create_path(fmt::format("/shots/{}", index));
  const InodeId shots = create_path("/shots");
  begin_burst();
  list_and_wait(shots);
  for (const char* name : {"0", "1", "2"}) {
    EXPECT_FALSE(is_prefetched(last_shot));
    reader_.find_inode(shots, name);
    simulator_.run_for(50ms);
  }
  EXPECT_TRUE(is_prefetched(last_shot));
}

TEST_F(DirectoryPrefetchTest, UnlistedCollectionIsPrefetchedAfterThreeMembers) {
  InodeId last_library;
  for (int index = 0; index < 12; ++index)
    last_library = create_path(fmt::format("/packages/{}/1.0/lib", index));
  const InodeId packages = create_path("/packages");
  begin_burst();
  for (const char* name : {"0", "1", "2"}) {
    EXPECT_FALSE(is_prefetched(last_library));
    reader_.find_inode(packages, name);
    simulator_.run_for(100ms);
  }
  EXPECT_TRUE(is_prefetched(last_library));
}

// The waits for the listings alone exceed PrefetchThrottle::kBurstWindow.
TEST_F(DirectoryPrefetchTest, LaunchOnASlowNetworkPrefetchesItsPackages) {
  constexpr int kPackageCount = 12;
  constexpr int kUsedPackageCount = 8;
  InodeId last_library;
  for (int index = 0; index < kPackageCount; ++index)
    last_library = create_path(fmt::format("/packages/{}/lib", index));
  const InodeId packages = create_path("/packages");
  simulator_.run_for(2s);
  simulator_.get_network().set_conditions({.minimum_delay = 10ms, .maximum_delay = 10ms});
  for (int index = 0; index < kUsedPackageCount; ++index) {
    const InodeId package = reader_.find_inode(packages, std::to_string(index));
    for (const char* name : {"1.0", "1.1"}) reader_.find_inode(package, name);
    reader_.list_names(package);
  }
  simulator_.run_for(900ms);
  EXPECT_TRUE(is_prefetched(last_library));
  simulator_.get_network().set_conditions({});
}

TEST_F(DirectoryPrefetchTest, WideDirectoryIsPrefetchedIfTheBurstBeginsDuringItsWalk) {
  InodeId last_shot;
  for (int index = 0; index < 12; ++index) last_shot = create_path(fmt::format("/shots/{}", index));
  const InodeId shots = create_path("/shots");
  std::vector<InodeId> others;
  for (int index = 0; index < 2 * client::PrefetchThrottle::kBurstMissCount; ++index)
    others.push_back(client_.create_directory(package_, std::to_string(index)));
  simulator_.run_for(2s);
  ASSERT_TRUE(is_ok(reader_.run_task(
      reader_.get_session().read_directory({.directory = shots, .with_attributes = true}))));
  for (const char* name : {"0", "1", "2"}) reader_.find_inode(shots, name);
  for (const InodeId other : others) reader_.list_names(other);
  reader_.find_inode(shots, "3");
  simulator_.run_for(200ms);
  EXPECT_TRUE(is_prefetched(last_shot));
}

TEST_F(DirectoryPrefetchTest, ConcurrentListingsShareReadsThatStartAfterThem) {
  const auto start_listing = [&](Credentials credentials) {
    return reader_.start_task(
        client::list_directory(reader_.get_session(), std::move(credentials), module_));
  };
  ASSERT_TRUE(is_ok(client_.run_task(session_.set_attributes({.inode = module_, .mode = 0700}))));
  const uint64_t read_count = get_coverage("client.page_read");
  const std::array listings = {start_listing({}), start_listing({}), start_listing({}),
                               start_listing({})};
  const auto denied_listing = start_listing({UserId(7), GroupId(7)});
  for (const auto& listing : listings) EXPECT_EQ(wait_for_value(listing).value().size(), 1);
  EXPECT_TRUE(has_error(wait_for_value(denied_listing), ErrorCode::kAccessDenied));
  EXPECT_EQ(get_coverage("client.page_read") - read_count, 3);
}

TEST_F(DirectoryPrefetchTest, UnlistedCollectionIsNotPrefetchedOutsideABurst) {
  for (int index = 0; index < 12; ++index) create_path(fmt::format("/shots/{}", index));
  const InodeId shots = create_path("/shots");
  simulator_.run_for(2s);
  for (const char* name : {"0", "1", "2", "3"}) reader_.find_inode(shots, name);
  simulator_.run_for(200ms);
  EXPECT_FALSE(is_prefetched(shots));
}

}  // namespace
}  // namespace reelfs::simulation
