#include "fuse/kernel/suspend_guard.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace reelfs::fuse {
namespace {

// Starts as a machine with systemd that can suspend.
class SuspendStateTest : public testing::Test {
 protected:
  void SetUp() override {
    write_file("sys/power/state", "freeze mem disk\n");
    std::filesystem::create_directories(get_path("sys/kernel"));
    std::filesystem::create_directories(get_path("run/systemd/system"));
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const {
    std::filesystem::path path = root_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    return path;
  }
  void write_file(const std::string& name, std::string_view text) const {
    std::ofstream(get_path(name)) << text;
  }
  void install_unit(const std::string& directory) const {
    write_file(directory + "/reelfs-suspend.service", "[Unit]\n");
    std::filesystem::create_symlink(
        "../reelfs-suspend.service",
        get_path(directory + "/sleep.target.requires/reelfs-suspend.service"));
  }
  [[nodiscard]] SuspendState read_state() const { return read_suspend_state(root_.get_path()); }

 private:
  TemporaryDirectory root_;
};

TEST_F(SuspendStateTest, EitherPackageGuardsAMachine) {
  for (const std::string directory : {"usr/lib/systemd/system", "lib/systemd/system"}) {
    EXPECT_EQ(read_state(), SuspendState::kUnguarded);
    install_unit(directory);
    EXPECT_EQ(read_state(), SuspendState::kGuarded);
    std::filesystem::remove(get_path(directory + "/reelfs-suspend.service"));
  }
}

TEST_F(SuspendStateTest, UnitNeedsTheSystemdOfTheHost) {
  install_unit("usr/lib/systemd/system");
  write_file("run/systemd/container", "podman\n");
  EXPECT_EQ(read_state(), SuspendState::kUnguarded);
  std::filesystem::remove_all(get_path("run/systemd"));
  EXPECT_EQ(read_state(), SuspendState::kUnguarded);
}

TEST_F(SuspendStateTest, MaskedDependencyIsNoGuard) {
  install_unit("usr/lib/systemd/system");
  std::filesystem::create_symlink(
      "/dev/null", get_path("etc/systemd/system/sleep.target.requires/reelfs-suspend.service"));
  EXPECT_EQ(read_state(), SuspendState::kUnguarded);
}

TEST_F(SuspendStateTest, MaskedSleepTargetPreventsASuspend) {
  std::filesystem::create_symlink("/dev/null", get_path("etc/systemd/system/sleep.target"));
  EXPECT_EQ(read_state(), SuspendState::kImpossible);
}

TEST_F(SuspendStateTest, OnlySysfsProvesThatTheKernelCannotSuspend) {
  write_file("sys/power/state", "\n");
  EXPECT_EQ(read_state(), SuspendState::kImpossible);
  std::filesystem::remove_all(get_path("sys/power"));
  EXPECT_EQ(read_state(), SuspendState::kImpossible);
  std::filesystem::remove_all(get_path("sys"));
  EXPECT_EQ(read_state(), SuspendState::kUnguarded);
}

}  // namespace
}  // namespace reelfs::fuse
