// Calls below an export for a name whose file leaves the export after each lookup.
#include <linux/fuse.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <fstream>
#include <functional>
#include <future>

#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MountReplacedExportNameTest : public MountSemanticsTest {
 protected:
  // The files a/0 and a/1 take turns as a/show/latest.
  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(mount_through_node(0, "a"));
    ASSERT_TRUE(run_script(R"sh(
      mkdir show a/show; echo version | tee a/0 >a/1; ln a/0 a/show/latest
      reelfs export add --config cluster/client.toml --path /show --network 127.0.0.1 \
        --read-write --no-root-squash
      reelfs issue-credentials --directory cluster --name worker --export /show --output-directory worker
      until REELFS_DELAY_DIRECTORY=$PWD LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
          reelfs mount --config worker/client.toml --kernel-cache-mode off show; do
        ((SECONDS < 30)); sleep 0.2
      done
    )sh"));
  }

  void TearDown() override {
    umount2(get_path("show").c_str(), MNT_FORCE | MNT_DETACH);
    MountSemanticsTest::TearDown();
  }

  // Replaces the name during each reply to a lookup, up to `limit` times. Returns the errno of
  // `call`.
  int call_during_replacements(const std::function<ssize_t(const char*)>& call, int limit = 100) {
    const std::string delay_path =
        get_path(fmt::format("delay-{}", sizeof(fuse_out_header) + sizeof(fuse_entry_out)));
    const std::string path = get_path("show/latest");
    const int first_count = replacement_count_;
    std::ofstream(delay_path).close();
    auto error_number =
        std::async(std::launch::async, [&] { return get_error_number(call(path.c_str())); });
    while (error_number.wait_for(1ms) != std::future_status::ready) {
      if (!std::filesystem::exists(get_path("delayed"))) continue;
      EXPECT_TRUE(run_script(fmt::format("ln a/{} a/show/new; mv -T a/show/new a/show/latest",
                                         ++replacement_count_ % 2)));
      std::filesystem::rename(get_path("delayed"), replacement_count_ - first_count < limit
                                                       ? delay_path
                                                       : get_path("released").string());
    }
    std::filesystem::remove(delay_path);
    std::filesystem::remove(get_path("delayed"));
    EXPECT_GT(replacement_count_, first_count);
    return error_number.get();
  }

 private:
  int replacement_count_ = 0;
};

TEST_F(MountReplacedExportNameTest, AttributesAreChanged) {
  EXPECT_EQ(call_during_replacements([](const char* path) { return chmod(path, 0600); }), 0);
  EXPECT_EQ(call_during_replacements([](const char* path) { return truncate(path, 3); }), 0);
  EXPECT_EQ(call_during_replacements(
                [](const char* path) { return utimensat(AT_FDCWD, path, nullptr, 0); }),
            0);
  EXPECT_TRUE(run_script("stat -c %a a/{0,1} | grep -x 600; stat -c %s a/{0,1} | grep -x 3"));
}

TEST_F(MountReplacedExportNameTest, ExtendedAttributesAreUsed) {
  EXPECT_EQ(call_during_replacements(
                [](const char* path) { return getxattr(path, "user.status", nullptr, 0); }),
            ENODATA);
  EXPECT_EQ(call_during_replacements([](const char* path) { return listxattr(path, nullptr, 0); }),
            0);
  EXPECT_EQ(call_during_replacements(
                [](const char* path) { return setxattr(path, "user.status", "", 0, 0); }),
            0);
  EXPECT_EQ(call_during_replacements(
                [](const char* path) { return removexattr(path, "system.posix_acl_access"); }),
            0);
}

TEST_F(MountReplacedExportNameTest, LinkGetsAFileOfTheName) {
  const std::string copy = get_path("show/copy");
  const auto create_link = [&](const char* path) { return link(path, copy.c_str()); };
  EXPECT_EQ(call_during_replacements(create_link, /*limit=*/1), 0);
  EXPECT_TRUE(run_script("test show/copy -ef show/latest; test a/show/copy -ef a/1"));
}

TEST_F(MountReplacedExportNameTest, LinkGetsNoFileWhosePermissionsTheKernelHasNotChecked) {
  ASSERT_TRUE(run_script("chown 4001 a/1; chmod 600 a/1"));
  const std::string copy = get_path("show/copy");
  const auto create_link = [&](const char* path) { return link(path, copy.c_str()); };
  EXPECT_EQ(call_during_replacements(create_link, /*limit=*/1), ENOENT);
}

TEST_F(MountReplacedExportNameTest, LinkOfADescriptorGetsNoOtherFile) {
  const FileDescriptor file = open_file("show/latest", O_RDONLY);
  ASSERT_NE(link(get_path("show/latest").c_str(), get_path("show").c_str()), 0);
  ASSERT_TRUE(run_script("ln -f a/1 a/show/latest"));
  EXPECT_EQ(get_error_number(linkat(file.get_value(), "", AT_FDCWD, get_path("show/copy").c_str(),
                                    AT_EMPTY_PATH)),
            ENOENT);
}

TEST_F(MountReplacedExportNameTest, TimesOfASymbolicLinkAreChanged) {
  ASSERT_TRUE(run_script("ln -sf first a/0; ln -sf second a/1; ln -f a/0 a/show/latest"));
  EXPECT_EQ(call_during_replacements([](const char* path) {
              return utimensat(AT_FDCWD, path, nullptr, AT_SYMLINK_NOFOLLOW);
            }),
            0);
}

}  // namespace
}  // namespace reelfs::cluster_test
