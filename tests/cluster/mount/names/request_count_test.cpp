// The requests that a call costs, and the correctness of the calls for which the mount saves some.
#include <sys/stat.h>

#include <thread>

#include "cluster/support/counted_mount_fixture.h"
#include "cluster/support/guest_mount_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountRequestCountTest : public CountedMountFixture {
 protected:
  // Succeeds if 40 runs of `command` cost `expected_count` requests each, rounded down for those of
  // the leases. `command` can use $directory and $run.
  [[nodiscard]] Outcome expect_server_requests(int expected_count,
                                               const std::string& command) const {
    return run_script(fmt::format(R"sh(
      count_requests() {{
        sleep 1.1  # The metrics are cached.
        curl -s {{{},{},{}}}/metrics |
          awk '/^reelfs_operation_duration_seconds_count/ {{ sum += $2 }} END {{ print sum }}'
      }}
      directory=a/1/2/3/4/5/6/7/8
      for run in $(seq 40); do stat $directory/file >/dev/null; sleep 0.02; done
      start_count=$(count_requests)
      for run in $(seq 40); do {}; done
      echo "requests per run: $((($(count_requests) - start_count) / 40))."
    )sh",
                                  get_node(0).http_address, get_node(1).http_address,
                                  get_node(2).http_address, command),
                      fmt::format("requests per run: {}.", expected_count));
  }

  // Repeats `call`, which gets a new path, until it sends at most `expected_count` FUSE requests.
  void expect_fuse_requests(uint64_t expected_count,
                            absl::FunctionRef<void(const std::string&)> call) {
    // The mean is rounded, because the counter can lag behind by one reply.
    constexpr uint64_t kCallCount = 8;
    uint64_t request_count = UINT64_MAX;
    for (int attempt = 0; attempt < 400 && request_count > expected_count; ++attempt) {
      const uint64_t reply_count = count_replies([&] {
        for (uint64_t index = 0; index < kCallCount; ++index)
          call(get_path(fmt::format("a/1/2/3/4/5/6/7/8/{}", ++path_count_)));
      });
      request_count = (reply_count + kCallCount / 2) / kCallCount;
    }
    EXPECT_EQ(request_count, expected_count);
  }

 private:
  int path_count_ = 0;
};

TEST_F(MountRequestCountTest, StatPublishAndSymlinkSendNoRedundantFuseRequest) {
  ASSERT_TRUE(mount_again("--kernel-cache-mode off"));
  ASSERT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
  expect_fuse_requests(19, [&](const std::string& /*path*/) {
    read_mode(AT_FDCWD, get_path("a/1/2/3/4/5/6/7/8/file"));
  });
  expect_fuse_requests(63, [](const std::string& path) {
    const std::string temporary_path = path + ".tmp";
    EXPECT_TRUE(write_file_text(
        FileDescriptor(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)),
        "frame"));
    EXPECT_EQ(rename(temporary_path.c_str(), path.c_str()), 0);
  });
  expect_fuse_requests(
      20, [](const std::string& path) { EXPECT_EQ(symlink("file", path.c_str()), 0); });
}

TEST_F(MountRequestCountTest, WarmStatSendsNoRequestToTheServers) {
  EXPECT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
  EXPECT_TRUE(expect_server_requests(0, "stat $directory/file >/dev/null"));
}

TEST_F(MountRequestCountTest, WarmWalkThroughParentsSendsNoRequestToTheServers) {
  EXPECT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
  EXPECT_TRUE(expect_server_requests(0, "env -C $directory stat ../../7/8/file >/dev/null"));
}

TEST_F(MountRequestCountTest, AncestorsOfARenamedFileAreCached) {
  ASSERT_EQ(rename(get_path("a/1/2/3/4/5/6/7/8/file").c_str(),
                   get_path("a/1/2/3/4/5/6/7/8/final").c_str()),
            0);
  EXPECT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7"));
}

TEST_F(MountRequestCountTest, CreateAndPublishSendNoRedundantLookup) {
  EXPECT_TRUE(
      expect_server_requests(1, "dd if=/dev/null conv=excl status=none of=$directory/empty$run"));
  for (const auto& [flags, request_count] : {std::pair("O_EXCL", 4), std::pair("O_TRUNC", 5)}) {
    EXPECT_TRUE(expect_server_requests(request_count, fmt::format(R"sh(perl -MPOSIX -e '
      $name = shift;
      $file = POSIX::open("$name.tmp", O_WRONLY | O_CREAT | {0});
      POSIX::write($file, "x" x 16384, 16384) && POSIX::close($file) &&
        rename("$name.tmp", $name) or die $!' $directory/{0}$run)sh",
                                                                  flags)));
  }
}

TEST_F(MountRequestCountTest, MissOfANameWithADentrySendsOneLookup) {
  ASSERT_TRUE(run_script("mkdir a/1/2/3/4/5/6/7/8/shot{1..40}; rmdir b/1/2/3/4/5/6/7/8/shot*"));
  // The create keeps the directory from being leased.
  EXPECT_TRUE(expect_server_requests(2,
                                     "dd if=/dev/null conv=excl status=none of=$directory/new$run; "
                                     "test ! -e $directory/shot$run"));
}

TEST_F(MountRequestCountTest, StatDoesNotReadTheTimesOfAChangingParent) {
  EXPECT_TRUE(expect_server_requests(2,
                                     "dd if=/dev/null conv=excl status=none of=$directory/new$run; "
                                     "test ! -e $directory/absent$run"));
}

// Without a request, the answer could come from the kernel's cache while the daemon is paused.
TEST_F(MountRequestCountTest, CallWithoutALookupSendsARequest) {
  ASSERT_TRUE(mount_again("--kernel-cache-mode off"));
  const auto expect_request = [&](const std::string& path, int descriptor) {
    for (int round = 0; round < 10; ++round) {
      EXPECT_TRUE(does_stat_send_request(descriptor)) << path;
      read_mode(AT_FDCWD, get_path(path));
    }
  };
  ASSERT_TRUE(run_script("mkdir b/{directory{0,1,2},chdir,fchdir}; touch b/file{0,1,2}"));
  for (const int flags : {O_RDONLY, O_PATH}) {
    for (const char* type : {"directory", "file"}) {
      const std::string path = fmt::format("a/{}{:d}", type, flags == O_PATH);
      ASSERT_TRUE(wait_until_cached(path));
      expect_request(path, open_file(path, flags).get_value());
    }
  }
  for (const char* path : {"a/directory2", "a/file2"}) {
    ASSERT_TRUE(wait_until_cached(path));
    const FileDescriptor reopened(
        open(fmt::format("/proc/self/fd/{}", open_file(path, O_RDONLY).get_value()).c_str(),
             O_PATH | O_CLOEXEC));
    expect_request(path, reopened.get_value());
  }
  ASSERT_TRUE(wait_until_cached("a/chdir") && wait_until_cached("a/fchdir"));
  std::jthread([&] {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    ASSERT_EQ(chdir(get_path("a/chdir").c_str()), 0);
    expect_request("a/chdir", AT_FDCWD);
    ASSERT_EQ(fchdir(open_file("a/fchdir", O_RDONLY).get_value()), 0);
    expect_request("a/fchdir", AT_FDCWD);
    ASSERT_EQ(chdir("/"), 0);
  }).join();
}

TEST_F(MountRequestCountTest, RemoteChangeIsVisibleBesideThreadsThatFillTheKernelsCache) {
  constexpr int kRoundCount = 30;
  ASSERT_TRUE(run_script(fmt::format(
      "mkdir -p b/1/round{{1..{0}}}/child; touch b/1/round{{1..{0}}}/child/file", kRoundCount)));
  for (int round = 1; round <= kRoundCount; ++round) {
    const std::string parent = fmt::format("/1/round{}", round);
    const std::string file = parent + "/child/file";
    ASSERT_TRUE(wait_until_cached("a" + file));
    const FileDescriptor child = open_file("a" + parent + "/child", O_RDONLY);
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) read_mode(AT_FDCWD, get_path("a" + file));
    });
    ASSERT_EQ(chmod(get_path("b" + parent).c_str(), 0700), 0);
    EXPECT_EQ(round % 2 == 0 ? read_mode(child.get_value(), "..")
                             : read_mode(AT_FDCWD, get_path("a" + parent)),
              0700);
    for (mode_t mode = 0600; mode < 0610; ++mode) {
      ASSERT_EQ(chmod(get_path("b" + file).c_str(), mode), 0);
      EXPECT_EQ(read_mode(AT_FDCWD, get_path("a" + file)), mode);
    }
  }
}

// Mount `a` has no dentry for the names that `b` creates.
constexpr auto kUnknownNameScript = R"sh(
  call() { perl -MFcntl -e "$1"' and print "ok" or print $!'; }
  mkdir -m 755 b/out b/out/directory
  for name in existing unwritable replaced source{1,2}; do echo $name >b/out/$name; done
  test "$(call 'sysopen(F, "a/out/existing", O_CREAT | O_EXCL)')" = "File exists"
  test "$(cd a; call '$> = 9; sysopen(F, "out/unwritable", O_CREAT | O_EXCL)')" = "File exists"
  touch b/out/bound; mkdir bind; export -f call
  unshare --mount bash -ec 'mount -o bind,ro a bind; call "$0"' \
    'sysopen(F, "bind/out/bound", O_CREAT | O_EXCL)' | grep "File exists"
  test "$(call 'rename("a/out/source1", "a/out/directory")')" = "Is a directory"
  test "$(call 'rename("a/out/source1", "a/out/replaced")')" = ok
  test "$(cat b/out/replaced)" = source1

  # The last component also occurs within the path.
  mkdir b/out/{x,y}; ln -s out/./x b/link
  test "$(call 'sysopen(F, "a/link/x", O_CREAT | O_EXCL)')" = ok
  test "$(call 'stat("a/out/source2") && rename("a/out/source2", "a/out/y/y")')" = ok
  test -f b/out/x/x -a -f b/out/y/y
)sh";

TEST_F(MountRequestCountTest, ChangesOfNamesWithoutADentryHaveTheUsualResults) {
  EXPECT_TRUE(run_script(std::string("set -x") + kUnknownNameScript));
}

TEST_F(GuestMountTest, ChangesOfNamesWithoutADentryHaveTheUsualResults) {
  EXPECT_TRUE(run_in_guest(kUnknownNameScript));
}

}  // namespace
}  // namespace reelfs::cluster_test
