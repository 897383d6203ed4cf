// Names and attributes that a mount has cached never give an old answer.
#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "cluster/support/counted_mount_fixture.h"
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/starved_threads.h"

namespace reelfs::cluster_test {
namespace {

using MountNameCacheTest = CountedMountFixture;

// Needs the id of the daemon of mount `a` in $daemon.
constexpr auto kCachedNameScript = R"sh(
  names=(moved removed replaced private local empty stopped entered sequence)
  for name in "${names[@]}"; do mkdir -p b/show/$name/shot; echo old >b/show/$name/shot/frame; done
  rm b/show/empty/shot/frame
  for _ in {1..20}; do
    for name in "${names[@]}"; do test -e a/show/$name/shot/frame || true; done
    sleep 0.1
  done

  mv b/show/moved/shot b/show/moved/final
  test ! -e a/show/moved/shot/frame
  test -e a/show/moved/final/frame
  rm b/show/removed/shot/frame
  test ! -e a/show/removed/shot/frame
  touch b/empty; mv b/empty b/show/replaced/shot/frame
  test ! -s a/show/replaced/shot/frame
  chmod 700 b/show/private
  if setpriv --reuid 4001 stat a/show/private/shot/frame; then exit 1; fi

  perl -e 'rename("a/show/local/shot/frame", "a/show/local/shot/second") &&
           rename("a/show/local/shot", "a/show/local/second") or die $!'
  rm b/show/local/second/second
  test ! -e a/show/local/second/second
  mv b/show/local/second b/show/local/third
  test ! -e a/show/local/second
  rmdir a/show/empty/shot
  test ! -e b/show/empty/shot

  # The open passes the sequence, and leaves its old times in the kernel.
  for index in 1 2 3; do
    touch b/show/sequence/$index
    : <a/show/sequence/shot/frame
    test ! a/show/sequence -ot b/show/sequence
  done

  change_while_stopped() {
    kill -STOP $daemon
    "$@"
    { sleep 0.3; kill -CONT $daemon; } &
  }
  change_while_stopped mv b/show/stopped/shot b/show/stopped/final
  test ! -e a/show/stopped/shot/frame
  cd a/show/entered
  for _ in {1..5}; do test -e shot/frame; done
  change_while_stopped mv "$OLDPWD"/b/show/entered/{shot,final}
  test ! -e shot/frame
)sh";

TEST_F(MountNameCacheTest, ChangesAreVisibleAtOnce) {
  EXPECT_TRUE(run_script(std::string("daemon=$(basename $(readlink daemon)); chmod 755 .; set -x") +
                         kCachedNameScript));
}

TEST_F(InspectableGuestMountTest, ChangesOfCachedNamesAreVisibleAtOnce) {
  EXPECT_TRUE(run_in_guest(std::string(R"sh(
    set +x
    trap 'echo "failed: $BASH_COMMAND"' ERR
    daemon=$(pgrep -of /mnt/a$)
  )sh") + kCachedNameScript));
}

// The local creates hold the directory's lock.
TEST_F(MountNameCacheTest, RemoteMoveIsVisibleBesideLookupsAndCreates) {
  constexpr int kRoundCount = 40;
  ASSERT_TRUE(run_script(fmt::format("mkdir -p b/1/round{{1..{}}}/shot", kRoundCount)));
  for (int round = 1; round <= kRoundCount; ++round) {
    const std::string shot = fmt::format("/1/round{}/shot", round);
    ASSERT_TRUE(wait_until_cached("a" + shot));
    const auto check_shot = [&] {
      return get_error_number(access(get_path("a" + shot).c_str(), F_OK));
    };
    std::atomic<bool> is_moved = false;
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const bool was_moved = is_moved;
        const int error_number = check_shot();
        ASSERT_TRUE(error_number == ENOENT || (error_number == 0 && !was_moved)) << error_number;
      }
    });
    const std::jthread creator([&](const std::stop_token& stop) {
      for (int index = 0; !stop.stop_requested(); ++index)
        ASSERT_TRUE(open_file(fmt::format("a{}{}", shot, index)).is_open());
    });
    ASSERT_EQ(rename(get_path("b" + shot).c_str(), get_path("b" + shot + "-final").c_str()), 0);
    is_moved = true;
    EXPECT_EQ(check_shot(), ENOENT);
  }
}

// Each component needs a permission check of its parent and a lookup.
TEST_F(MountNameCacheTest, KernelCachesNoNameOrAttributesInModeOff) {
  ASSERT_TRUE(mount_again("--kernel-cache-mode off"));
  constexpr uint64_t kComponentCount = 9;
  const std::string path = "a/1/2/3/4/5/6/7/8/file";
  ASSERT_TRUE(wait_until_cached(path));
  EXPECT_GE(count_replies([&] { read_mode(AT_FDCWD, get_path(path)); }), 2 * kComponentCount);
}

// The kernel drops the pages of a resized file before it stores the name from the same reply.
TEST_F(MountNameCacheTest, NameThatIsRemovedDuringASlowLookupIsCreatedAgain) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(
        run_script("truncate -s 128M b/1/frame; cat a/1/frame >/dev/null; echo old >b/1/frame"));
    ASSERT_TRUE(wait_until_cached("a/1"));
    {
      const std::jthread reader([&] { std::ignore = access(get_path("a/1/frame").c_str(), F_OK); });
      usleep(4000);
      ASSERT_EQ(unlink(get_path("b/1/frame").c_str()), 0);
    }
    EXPECT_TRUE(run_script("echo finished >a/1/frame; cat b/1/frame", "finished"));
  }
}

TEST_F(MountNameCacheTest, RemovalIsVisibleAfterARenameOfALinkOntoItself) {
  ASSERT_TRUE(run_script("echo first >b/1/frame1; ln b/1/frame1 b/1/frame2"));
  ASSERT_TRUE(wait_until_cached("a/1/frame2"));
  read_mode(AT_FDCWD, get_path("a/1/frame1"));
  ASSERT_EQ(rename(get_path("a/1/frame2").c_str(), get_path("a/1/frame2").c_str()), 0);
  EXPECT_TRUE(
      run_script("rm b/1/frame2; echo second >a/1/frame2; cat b/1/frame{1,2}", "first\nsecond\n"));
}

// The unlink waits until the lease of the paused mount has expired.
TEST_F(MountNameCacheTest, KilledUnlinkDoesNotRemoveALaterFrameOfItsMount) {
  ASSERT_TRUE(run_script("echo obsolete >b/1/frame"));
  ASSERT_TRUE(wait_until_cached("a/1/frame"));
  ASSERT_EQ(kill(get_daemon_id(), SIGSTOP), 0);
  EXPECT_TRUE(run_script(R"sh(
    timeout --foreground -s KILL 0.1 unlink b/1/frame || true
    echo successor >b/1/frame
  )sh"));
  kill(get_daemon_id(), SIGCONT);
  EXPECT_TRUE(run_script("cat a/1/frame", "successor"));
}

TEST_F(MountNameCacheTest, MoveIsVisibleAlthoughItsRecallNeverArrives) {
  ASSERT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
  EXPECT_TRUE(run_script(fmt::format(R"sh(
    kill -STOP {0}
    trap 'kill -CONT {0}' EXIT
    mv b/1/2/3 b/1/2/final
    test ! -e a/1/2/3/4/5/6/7/8/file
  )sh",
                                     get_node(0).pid)));
}

// The name is in the root, so the getattr during which the lease is renewed is the walk's only one.
TEST_F(MountNameCacheTest, FirstGetattrWaitsForTheLease) {
  std::promise<bool> is_cached;
  std::future<int> error_number;
  const absl::Cleanup resume_node = [&] { kill(get_node(0).pid, SIGCONT); };
  {
    StarvedThreads threads;
    threads.start_thread([&](const std::stop_token& stop) {
      is_cached.set_value(wait_until_cached("a/1/2"));
      threads.starve_current_thread();
      StarvedThreads::spin_until_stopped(stop);
    });
    ASSERT_TRUE(is_cached.get_future().get());
    ASSERT_EQ(kill(get_node(0).pid, SIGSTOP), 0);
    ASSERT_EQ(rename(get_path("b/1").c_str(), get_path("b/final").c_str()), 0);
    error_number = std::async(std::launch::async, [&] {
      return get_error_number(access(get_path("a/1").c_str(), F_OK));
    });
    error_number.wait_for(std::chrono::seconds(3));
  }
  EXPECT_EQ(error_number.get(), ENOENT);
}

// The kernel applies a reply when its caller runs, which can be after the name's recall.
TEST_F(MountNameCacheTest, RemovalIsVisibleAfterADelayedReply) {
  constexpr int kRoundCount = 4;
  constexpr int kThreadCount = 8;
  constexpr int kFileCount = 128;
  ASSERT_TRUE(run_script(fmt::format("mkdir b/round{{1..{0}}}; touch b/round{{1..{0}}}/{{0..{1}}}",
                                     kRoundCount, kFileCount)));
  for (int round = 1; round <= kRoundCount; ++round) {
    const auto format_path = [&](const char* mount, int index) {
      return fmt::format("{}/round{}/{}", mount, round, index);
    };
    const auto check_file = [&](int index) {
      return get_error_number(access(get_path(format_path("a", index)).c_str(), F_OK));
    };
    ASSERT_TRUE(wait_until_cached(format_path("a", kFileCount)));
    // The second lookup of a file does not hold the directory's lock.
    for (int index = 0; index < kFileCount; ++index) ASSERT_EQ(check_file(index), 0);
    {
      std::atomic<int> next_index = 0;
      StarvedThreads threads;
      for (int thread_index = 0; thread_index < kThreadCount; ++thread_index) {
        threads.start_thread([&](const std::stop_token& stop) {
          threads.starve_current_thread();
          for (int index = 0; !stop.stop_requested() && (index = next_index++) < kFileCount;)
            EXPECT_EQ(check_file(index), 0);
        });
      }
      while (next_index < 2 * kThreadCount) usleep(100);
      // Recalls every name of the directory.
      ASSERT_EQ(unlink(get_path(format_path("b", kFileCount)).c_str()), 0);
      usleep(10'000);
    }
    for (int index = 0; index < kFileCount; ++index) {
      ASSERT_EQ(unlink(get_path(format_path("b", index)).c_str()), 0);
      EXPECT_EQ(check_file(index), ENOENT) << format_path("a", index);
    }
  }
}

// Other renames delay the local one between its path walks and its lookups.
TEST_F(MountNameCacheTest, OneOfTwoEqualRenamesOfACachedNameSucceeds) {
  constexpr int kRenameCount = 40;
  ASSERT_TRUE(run_script(fmt::format(
      "cd b/1; mkdir -p queue{{1..{0}}}/job; touch queue{{1..{0}}}/left{{0..3}}", kRenameCount)));
  const auto rename_path = [&](const std::string& source, const std::string& destination) {
    return get_error_number(rename(get_path(source).c_str(), get_path(destination).c_str()));
  };
  const auto claim_job = [&](const char* mount, int index) {
    return rename_path(fmt::format("{}/1/queue{}/job", mount, index),
                       fmt::format("{}/1/queue{}/claimed", mount, index));
  };
  const auto repeat_renames = [&](const std::stop_token& stop, int index, int name) {
    const std::string left = fmt::format("a/1/queue{}/left{}", index, name);
    const std::string right = fmt::format("a/1/queue{}/right{}", index, name);
    while (!stop.stop_requested()) {
      ASSERT_EQ(rename_path(left, right), 0);
      ASSERT_EQ(rename_path(right, left), 0);
    }
  };
  for (int index = 1; index <= kRenameCount; ++index) {
    ASSERT_TRUE(wait_until_cached(fmt::format("a/1/queue{}/job", index)));
    std::array<std::jthread, 4> threads;
    for (int name = 0; std::jthread & thread : threads)
      thread = std::jthread(repeat_renames, index, name++);
    usleep(2000);
    auto remote_result = std::async(std::launch::async, claim_job, "b", index);
    const int local_result = claim_job("a", index);
    EXPECT_EQ(local_result + remote_result.get(), ENOENT) << "index=" << index;
  }
}

// The local rename of a file or directory starts up to 2 ms after the remote one.
TEST_F(MountNameCacheTest, OneOfTwoEqualRenamesSucceedsAtAnyDelay) {
  constexpr int kRenameCount = 120;
  ASSERT_TRUE(
      run_script("cd b/1; mkdir claim{0..119}; touch claim{0..59}/job; mkdir claim{60..119}/job"));
  const auto get_source = [](const char* mount, int index) {
    return fmt::format("{}/1/claim{}/job", mount, index);
  };
  const auto claim_job = [&](const char* mount, int index) {
    const std::string source = get_path(get_source(mount, index));
    return get_error_number(rename(source.c_str(), (source + "-claimed").c_str()));
  };
  for (int index = 0; index < kRenameCount; ++index) {
    ASSERT_TRUE(wait_until_cached(get_source("a", index)));
    auto remote_result = std::async(std::launch::async, claim_job, "b", index);
    usleep(index % 20 * 100);
    const int local_result = claim_job("a", index);
    EXPECT_EQ(local_result + remote_result.get(), ENOENT) << "index=" << index;
  }
}

TEST_F(MountNameCacheTest, DescriptorFromAFileHandleShowsARemoteChangeAtOnce) {
  const FileDescriptor root = open_file("a", O_RDONLY);
  for (const std::string path : {"/1/2", "/1/2/3/4/5/6/7/8/file"}) {
    alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer = {};
    auto* handle = new (buffer.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
    int mount_id = 0;
    ASSERT_EQ(name_to_handle_at(AT_FDCWD, get_path("a" + path).c_str(), handle, &mount_id, 0), 0);
    const FileDescriptor file(open_by_handle_at(root.get_value(), handle, O_PATH | O_CLOEXEC));
    for (const mode_t mode : {0750U, 0755U, 0711U}) {
      ASSERT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
      struct stat attributes = {};
      ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
      ASSERT_EQ(chmod(get_path("b" + path).c_str(), mode), 0);
      ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
      EXPECT_EQ(attributes.st_mode & ALLPERMS, mode) << path;
    }
  }
}

TEST_F(MountNameCacheTest, DescriptorFromAFileHandleSendsARequestPerStat) {
  ASSERT_TRUE(mount_again("--kernel-cache-mode off"));
  ASSERT_TRUE(wait_until_cached("a/1/2/3/4/5/6/7/8/file"));
  const FileDescriptor root = open_file("a", O_RDONLY);
  const FileDescriptor other_root = open_file("b", O_RDONLY);
  for (const char* path : {"a/1/2", "a/1/2/3/4/5/6/7/8/file"}) {
    alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer = {};
    auto* handle = new (buffer.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
    int mount_id = 0;
    ASSERT_EQ(name_to_handle_at(AT_FDCWD, get_path(path).c_str(), handle, &mount_id, 0), 0);
    const FileDescriptor file(open_by_handle_at(root.get_value(), handle, O_PATH | O_CLOEXEC));
    for (int round = 0; round < 10; ++round) {
      read_mode(AT_FDCWD, get_path(path));
      EXPECT_TRUE(does_stat_send_request(file.get_value())) << path;
    }
    const FileDescriptor other(
        open_by_handle_at(other_root.get_value(), handle, O_PATH | O_CLOEXEC));
    struct stat attributes = {};
    struct stat other_attributes = {};
    ASSERT_EQ(fstat(file.get_value(), &attributes), 0);
    ASSERT_EQ(fstat(other.get_value(), &other_attributes), 0);
    EXPECT_EQ(other_attributes.st_ino, attributes.st_ino);
  }
}

}  // namespace
}  // namespace reelfs::cluster_test
