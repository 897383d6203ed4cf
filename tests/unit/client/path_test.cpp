#include "client/path.h"

#include "unit/client/fake_cluster.h"

namespace reelfs::client {
namespace {

class PathTest : public FakeClusterTest {
 protected:
  InodeId add_entry(InodeId directory, const std::string& name, FileType type) {
    const InodeId inode(100 + state.names.size());
    state.names[{directory, name}] = {.inode = inode, .type = type, .parent = directory};
    return inode;
  }
  void add_symlink(InodeId directory, const std::string& name, const std::string& target) {
    state.symlink_targets[add_entry(directory, name, FileType::kSymlink)] = target;
  }

  InodeId show_ = add_entry(kRootInode, "show", FileType::kDirectory);
  InodeId shot_ = add_entry(show_, "shot", FileType::kDirectory);
  InodeId frame_ = add_entry(shot_, "frame", FileType::kRegular);
};

CO_TEST_F(PathTest, FollowsDotsAndSymbolicLinks) {
  add_symlink(show_, "relative", "shot/../shot");
  add_symlink(show_, "absolute", "/show/relative/frame");
  for (const char* path : {"/show/shot/frame", "./shot//frame", "relative/frame", "absolute"}) {
    CO_ASSERT_OK_AND_ASSIGN(const Attributes attributes,
                            co_await resolve_path(*session_, {}, path, show_));
    EXPECT_EQ(attributes.inode, frame_) << path;
  }
}

CO_TEST_F(PathTest, ReportsMissingNameFileAsDirectoryAndLoop) {
  add_symlink(kRootInode, "loop", "loop");
  EXPECT_TRUE(has_error(co_await resolve_path(*session_, {}, "show/none"), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(co_await resolve_path(*session_, {}, "show/shot/frame/x"),
                        ErrorCode::kNotDirectory));
  EXPECT_TRUE(has_error(co_await resolve_path(*session_, {}, "loop"), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace reelfs::client
