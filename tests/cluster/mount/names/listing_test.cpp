// Listings of a directory that changes while it is open.
#include <dirent.h>

#include <future>
#include <set>

#include "base/time.h"
#include "cluster/support/counted_mount_fixture.h"

namespace reelfs::cluster_test {
namespace {

using MountListingTest = CountedMountFixture;

TEST_F(MountListingTest, DirectoryOfADeletedSnapshotIsStaleAndNotEmpty) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir a/shot; touch a/shot/frame
    reelfs snapshot create --config cluster/client.toml --name nightly
    perl -e 'opendir(D, "a/.snapshot/nightly/shot") or die $!;
      system("reelfs snapshot delete --config cluster/client.toml --name nightly") == 0 or die;
      $path = "/proc/self/fd/" . fileno(D) . "/frame";
      1 while stat($path);
      $!{ESTALE} or die "stat: $!";
      do { rewinddir(D); $! = 0 } while defined(readdir(D));
      $!{ESTALE} or die "readdir: $!"'
  )sh"));
}

TEST_F(MountListingTest, RemovedDirectoryIsEmptyAfterItIsReclaimed) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -p a/shot/take
    perl -e 'opendir(SHOT, "a/shot") && opendir(TAKE, "a/shot/take") or die $!;
      rmdir("b/shot/take") && rmdir("b/shot") or die $!;
      for $handle (*SHOT, *TAKE) {
        1 until system("sleep 0.2; getfattr -d /proc/$$/fd/" . fileno($handle));
      }
      $! = 0, defined(readdir($_)) || $! and die "readdir of $_: $!" for *SHOT, *TAKE'
  )sh"));
}

TEST_F(MountListingTest, RemovedWorkingDirectoryIsOpenedAfterItIsReclaimed) {
  EXPECT_TRUE(run_script(R"sh(
    mkdir -m 755 a/shot; cd a/shot; rmdir "$OLDPWD"/b/shot
    while getfattr -d .; do sleep 0.2; done
    names=$(setpriv --reuid 9 ls -A)
    test -z "$names"
  )sh"));
}

TEST_F(MountListingTest, ReplacedFramesAppearUnderOneName) {
  constexpr int kFrameCount = 1100;
  constexpr int kRenameCount = 400;
  ASSERT_TRUE(run_script(fmt::format("mkdir b/shot; cd b/shot; touch {{1..{}}}.exr {{1..{}}}.tmp",
                                     kFrameCount, kRenameCount)));
  const auto publisher = std::async(std::launch::async, [&] {
    for (int index = 1; index <= kRenameCount; ++index) {
      const std::string stem = get_path(fmt::format("b/shot/{}", index));
      ASSERT_EQ(renameat2(AT_FDCWD, (stem + ".tmp").c_str(), AT_FDCWD, (stem + ".exr").c_str(),
                          index % 2 == 0 ? RENAME_EXCHANGE : 0),
                0);
    }
  });
  while (publisher.wait_for(0s) != std::future_status::ready) {
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(get_path("a/shot").c_str()),
                                                        closedir);
    ASSERT_NE(directory, nullptr);
    std::set<ino_t> inodes;
    int frame_count = 0;
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread uses `directory`.
    while (const dirent* entry = readdir(directory.get())) {
      ASSERT_TRUE(inodes.insert(entry->d_ino).second) << entry->d_name;
      if (std::string_view(entry->d_name).ends_with(".exr")) ++frame_count;
    }
    ASSERT_EQ(frame_count, kFrameCount);
  }
}

TEST_F(MountListingTest, OpenDirectoryStaysReadableAfterAChmod) {
  EXPECT_TRUE(run_script(R"sh(
    chmod 755 .; mkdir -m 755 b/shot; touch b/shot/frame
    perl -e '$> = 9; opendir(D, "a/shot") or die $!; $> = 0; chmod(0700, "b/shot"); $> = 9;
      opendir(E, "a/shot") and die; print readdir(D)'
  )sh",
                         "frame"));
}

TEST_F(MountListingTest, PartlyReadDescriptorsShareALimitedBuffer) {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
  GTEST_SKIP() << "the sanitizers keep freed memory";
#endif
  EXPECT_TRUE(run_script(R"sh(
    mkdir b/shot; touch b/shot/{1..1100}
    ulimit -n 2048
    perl -e 'sub read_mib { `cat daemon/status` =~ /VmRSS:\s*(\d+)/; $1 >> 10 }
      $start_mib = read_mib();
      opendir($handles[$_], "a/shot") && defined(readdir($handles[$_])) or die $! for 0..1200;
      ($growth_mib = read_mib() - $start_mib) < 200 or die "growth_mib=$growth_mib";
      ++$names{$_} for @names = readdir($handles[0]);
      @names == 1101 && keys(%names) == 1101 or die "the listing has " . @names . " names"'
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
