// The render task on a local directory, in which the tests plant wrong and stale answers.
#include <gmock/gmock.h>

#include <fstream>

#include "bench/task/task_phases.h"
#include "support/simulated_test.h"
#include "support/temporary_directory.h"

namespace reelfs::bench {
namespace {

using testing::HasSubstr;

class RenderTaskTest : public testing::Test {
 protected:
  void SetUp() override {
    tree_.set_top_directory("top", 1);
    ASSERT_TRUE(is_ok(tree_.create_directories(root_)));
    for (size_t package = 0; package < kPackageCount; ++package)
      ASSERT_TRUE(is_ok(tree_.release_package(root_, package)));
    ASSERT_TRUE(is_ok(tree_.create_shot(root_, 0)));
  }

  static void corrupt_file(const std::string& path) {
    std::fstream(path).seekp(2000) << "other content";
  }
  std::filesystem::path get_output_path(uint64_t move_count) const {
    return root_ + tree_.get_output_path(0, move_count);
  }

  TemporaryDirectory directory_;
  std::string root_ = directory_.get_path();
  StudioTree tree_;
  TaskReport report_;
  TaskCalls calls_{tree_, root_, report_};
  TaskOutput output_{.name_prefix = "beauty", .frame_size = 100'000};
};

TEST_F(RenderTaskTest, LaunchFollowsARelease) {
  ASSERT_TRUE(is_ok(tree_.release_package(root_, 3)));
  ASSERT_TRUE(is_ok(launch_programs(calls_)));
  EXPECT_EQ(report_.stale_answer, "");
  EXPECT_NEAR(report_.system_call_count, 3000, 200);
}

TEST_F(RenderTaskTest, MissedReleaseMakesTheTaskStale) {
  ASSERT_TRUE(is_ok(tree_.release_package(root_, 3)));
  std::filesystem::remove(calls_.get_current_path(3, ""));
  std::filesystem::create_symlink("1.0", calls_.get_current_path(3, ""));
  ASSERT_TRUE(is_ok(launch_programs(calls_)));
  EXPECT_THAT(report_.stale_answer, HasSubstr("had version 0 after the release of version 1"));
}

TEST_F(RenderTaskTest, AbsentReleaseMarkerMakesTheTaskStale) {
  ASSERT_TRUE(is_ok(tree_.release_package(root_, 3)));
  std::filesystem::remove(root_ + tree_.get_package_path(3) + '/' + get_marker_name(1));
  ASSERT_TRUE(is_ok(launch_programs(calls_)));
  EXPECT_THAT(report_.stale_answer, HasSubstr("lacked version 1"));
}

TEST_F(RenderTaskTest, ShotAtItsFormerPathMakesTheTaskStale) {
  ASSERT_TRUE(is_ok(tree_.move_shot(root_, 0)));
  ASSERT_TRUE(is_ok(write_task_output(calls_, output_)));
  EXPECT_EQ(report_.stale_answer, "");
  std::filesystem::create_symlink(get_output_path(1).parent_path(),
                                  get_output_path(0).parent_path());
  ASSERT_TRUE(is_ok(write_task_output(calls_, output_)));
  EXPECT_THAT(report_.stale_answer, HasSubstr("existed after its move"));
}

TEST_F(RenderTaskTest, AbsentShotIsStaleUnlessAMoveOverlapsTheCall) {
  for (const bool has_move : {true, false}) {
    size_t call_count = 0;
    ASSERT_TRUE(calls_.call_in_shot(0, [&](const std::string& directory) -> Status {
      if (++call_count > 1) {
        EXPECT_EQ(directory, get_output_path(1));
        return {};
      }
      if (has_move) RETURN_IF_ERROR(tree_.move_shot(root_, 0));
      return make_error(ErrorCode::kNotFound);
    }));
    EXPECT_EQ(report_.stale_answer.empty(), has_move);
  }
}

TEST_F(RenderTaskTest, LaunchDetectsWrongContentAndUnexpectedNames) {
  for (const std::string& path : {get_library_path(5), get_bytecode_path(5, "core")}) {
    corrupt_file(calls_.get_current_path(5, path));
    EXPECT_TRUE(has_error(launch_programs(calls_), kWrongAnswer)) << path;
    ASSERT_TRUE(is_ok(tree_.release_package(root_, 5)));
  }
  for (const char* path : {"/lib/lib40.so.1", "/plugins/other.so", "/python/module5/core.py"}) {
    std::ofstream(calls_.get_current_path(5, path)) << "other content";
    EXPECT_TRUE(has_error(launch_programs(calls_), kWrongAnswer)) << path;
    ASSERT_TRUE(is_ok(tree_.release_package(root_, 5)));
  }
  ASSERT_TRUE(is_ok(launch_programs(calls_)));
}

TEST_F(RenderTaskTest, TileReadsDetectWrongContent) {
  for (size_t texture = 0; texture < kStudioTextureCount; ++texture)
    ASSERT_TRUE(is_ok(tree_.create_texture(root_, texture)));
  ASSERT_TRUE(is_ok(read_texture_tiles(calls_, Random(1))));
  for (size_t texture = 0; texture < kStudioTextureCount; ++texture)
    corrupt_file(root_ + tree_.get_texture_path(texture));
  EXPECT_TRUE(has_error(read_texture_tiles(calls_, Random(1)), kWrongAnswer));
}

TEST_F(RenderTaskTest, VerificationDetectsDamagedAndUndeletedOutput) {
  for (const char* name : {"beauty.log", "beauty.0003.exr"}) {
    ASSERT_TRUE(is_ok(write_task_output(calls_, output_)));
    ASSERT_TRUE(is_ok(tree_.verify_shot(root_, 0)));
    corrupt_file(get_output_path(0) / name);
    EXPECT_TRUE(has_error(tree_.verify_shot(root_, 0), kWrongAnswer));
    std::filesystem::resize_file(get_output_path(0) / name, 1000);
    EXPECT_TRUE(has_error(tree_.verify_shot(root_, 0), kWrongAnswer));
  }
  ASSERT_TRUE(is_ok(delete_task_output(calls_, output_)));
  ASSERT_TRUE(is_ok(tree_.verify_shot(root_, 0)));
  std::ofstream(get_output_path(0) / "beauty.log") << "line";
  EXPECT_TRUE(has_error(tree_.verify_shot(root_, 0), kWrongAnswer));
}

}  // namespace
}  // namespace reelfs::bench
