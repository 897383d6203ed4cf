// Calls on a directory's path, while another mount changes what that path refers to. The kernel
// repeats a call only once after ESTALE, so the mount must not depend on a second repetition.
#include <sys/stat.h>
#include <sys/xattr.h>

#include <deque>
#include <functional>
#include <set>
#include <thread>
#include <vector>

#include "cluster/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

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
