// Calls on a directory's path, while another mount changes what that path refers to. The kernel
// repeats a call only once after ESTALE, so the mount must not depend on a second repetition.
#include <sched.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <deque>
#include <fstream>
#include <functional>
#include <future>
#include <set>
#include <thread>
#include <vector>

#include "cluster/support/mount_semantics_fixture.h"
#include "runtime/real/wait_until.h"

namespace reelfs::cluster_test {
namespace {

bool is_in_fuse_rename(pid_t thread_id) {
  std::string frames;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stack", thread_id)), frames, '\0');
  return frames.find("fuse_rename") != std::string::npos;
}

// Runs `call` on a thread that gets no CPU time for `delay` after it has sent a FUSE rename.
std::future<void> start_preempted_rename(Duration delay, std::function<void()> call) {
  return std::async(std::launch::async, [delay, call = std::move(call)] {
    cpu_set_t cpus = {};
    CPU_SET(sched_getcpu(), &cpus);
    EXPECT_EQ(sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    std::jthread spinner([delay, thread_id = gettid()](const std::stop_token& stop) {
      while (!stop.stop_requested() && !is_in_fuse_rename(thread_id))
        std::this_thread::sleep_for(100us);
      const auto deadline = std::chrono::steady_clock::now() + delay;
      while (!stop.stop_requested() && std::chrono::steady_clock::now() < deadline) {
      }
    });
    const sched_param parameters = {.sched_priority = 1};
    const int error_number =
        pthread_setschedparam(spinner.native_handle(), SCHED_FIFO, &parameters);
    call();
    if (error_number != 0) GTEST_SKIP() << "SCHED_FIFO is not available";
  });
}

class ReplacedDirectoryTest : public MountSemanticsTest {
 protected:
  void SetUp() override {
    MountSemanticsTest::SetUp();
    ASSERT_TRUE(run_script("mkdir -p a/{p,q}/{x,y}"));
    local_root_ = open_file("a", O_PATH);
    remote_root_ = open_file("b", O_PATH);
  }
  void TearDown() override {
    threads_.clear();
    local_root_ = FileDescriptor();
    remote_root_ = FileDescriptor();
    MountSemanticsTest::TearDown();
  }

  void repeat_in_background(std::function<void()> call) {
    threads_.emplace_back([call = std::move(call)](const std::stop_token& stop) {
      while (!stop.stop_requested()) call();
    });
  }
  // Returns the distinct values of errno, and 0 for a success.
  static std::set<int> collect_results(int call_count, const std::function<int()>& call) {
    std::set<int> results;
    for (int index = 0; index < call_count; ++index) results.insert(get_error_number(call()));
    return results;
  }
  static int rename_path(const FileDescriptor& root, const char* source, const char* destination,
                         unsigned flags = 0) {
    return renameat2(root.get_value(), source, root.get_value(), destination, flags);
  }

  FileDescriptor local_root_;
  FileDescriptor remote_root_;
  std::vector<std::jthread> threads_;
};

TEST_F(ReplacedDirectoryTest, RenameOntoItselfIsNeverStale) {
  repeat_in_background([&] { rename_path(remote_root_, "p", "q", RENAME_EXCHANGE); });
  repeat_in_background([&] { rename_path(remote_root_, "p/x", "p/y", RENAME_EXCHANGE); });
  repeat_in_background([&] { rename_path(remote_root_, "q/x", "q/y", RENAME_EXCHANGE); });
  // If the parent changes between the two walks, the rename replaces one directory by the other.
  repeat_in_background([&] { mkdirat(remote_root_.get_value(), "p/x", 0755); });
  EXPECT_FALSE(collect_results(600, [&] {
                 return rename_path(local_root_, "p/x", "p/x");
               }).contains(ESTALE));
}

TEST_F(ReplacedDirectoryTest, MoveBesideLookupsSucceeds) {
  repeat_in_background([&] { rename_path(remote_root_, "p/x", "p/y", RENAME_EXCHANGE); });
  repeat_in_background([&] { rename_path(remote_root_, "q/x", "q/y", RENAME_EXCHANGE); });
  for (const char* path : {"a/p/x", "a/q/x"}) {
    // The descriptors keep the kernel from forgetting the nodes.
    repeat_in_background([this, path, held = std::make_shared<std::deque<FileDescriptor>>()] {
      held->push_back(open_file(path, O_PATH));
      if (held->size() > 100) held->pop_front();
    });
  }
  EXPECT_EQ(
      collect_results(300, [&] { return rename_path(local_root_, "p/x", "q/x", RENAME_EXCHANGE); }),
      std::set{0});
}

// The relocation of "held" revalidates the dentry at "p/x" before the kernel moves that to "q/z".
TEST_F(ReplacedDirectoryTest, MoveSucceedsAfterARemoteMoveHasRevertedAPreemptedOne) {
  ASSERT_EQ(mkdirat(local_root_.get_value(), "held", 0755), 0);
  const FileDescriptor held = open_file("a/held", O_PATH);
  // The mount leases the name meanwhile, so that its move starts the relocation.
  std::this_thread::sleep_for(1s);
  const auto completion =
      start_preempted_rename(700ms, [&] { EXPECT_EQ(rename_path(local_root_, "p/x", "q/z"), 0); });
  EXPECT_TRUE(wait_until([&] { return rename_path(remote_root_, "q/z", "p/x") == 0; }));
  EXPECT_EQ(rename_path(remote_root_, "held", "p/x/held"), 0);
  completion.wait();
  EXPECT_EQ(get_error_number(rename_path(local_root_, "p/x", "q/z")), 0);
}

TEST_F(ReplacedDirectoryTest, RemovedDirectoryAcceptsAttributeChangesUntilItIsReclaimed) {
  const FileDescriptor directory = open_file("a/p/x", O_RDONLY);
  ASSERT_EQ(rename_path(remote_root_, "p/y", "p/x"), 0);
  const std::set results = {get_error_number(fchmod(directory.get_value(), 0700)),
                            get_error_number(futimens(directory.get_value(), nullptr))};
  struct stat attributes = {};
  ASSERT_EQ(fstat(directory.get_value(), &attributes), 0);
  const bool is_reclaimed = flistxattr(directory.get_value(), nullptr, 0) < 0;
  if (!is_reclaimed) {
    EXPECT_EQ(results, std::set{0});
    EXPECT_EQ(attributes.st_mode, S_IFDIR | 0700);
  }
  EXPECT_TRUE(run_fsck());
}

}  // namespace
}  // namespace reelfs::cluster_test
