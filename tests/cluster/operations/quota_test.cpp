#include <sys/mount.h>

#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

class QuotaTest : public MountSemanticsTest {
 protected:
  Outcome run_with_show(const std::string& script) {
    return run_script(R"sh(
      config=(--config cluster/client.toml)
      mkdir -p a/shows/dune/shot
      head -c 3000000 /dev/urandom >a/shows/dune/shot/scene
      expect_error() {
        local message=$1
        shift
        if "$@" 2>error; then return 1; fi
        grep -F -- "$message" error
      }
    )sh" + script);
  }
  void TearDown() override {
    umount2(get_path("show").c_str(), MNT_FORCE | MNT_DETACH);
    MountSemanticsTest::TearDown();
  }
};

TEST_F(QuotaTest, FullShowGetsEdquotAndKeepsItsScene) {
  EXPECT_TRUE(run_with_show(R"sh(
    cp a/shows/dune/shot/scene original
    reelfs quota set "${config[@]}" --path shows/dune --size 2MiB
    until reelfs du "${config[@]}" --path /shows --json |
      jq -e '.bytes == 3000000 and .file_count == 1 and .directory_count == 2'; do sleep 0.5; done
    reelfs quota set "${config[@]}" --path shows/dune --size 2MiB 2>&1 | grep 'already has 3000000'

    reelfs export add "${config[@]}" --path /shows/dune/shot --network 127.0.0.1
    reelfs issue-credentials --directory cluster --name worker --export /shows/dune/shot \
      --output-directory worker
    mkdir show
    until reelfs mount --config worker/client.toml show; do sleep 0.2; done
    [[ $(df -B1 --output=size,avail show | tail -1 | xargs) == '2097152 0' ]]
    (($(df -B1 --output=size a | tail -1) > 2097152))

    # A writer that never closes its file.
    expect_error 'Disk quota exceeded' bash -c \
      'while head -c 100000 /dev/zero; do sleep 0.05; done >b/shows/dune/cache; exit 1'
    until ! touch a/shows/dune/probe$RANDOM; do sleep 0.2; done
    expect_error 'Disk quota exceeded' mkdir b/shows/dune/new
    expect_error 'Disk quota exceeded' cp /etc/passwd b/shows/dune/shot/scene
    cmp original a/shows/dune/shot/scene
    cp original a/shows/other
    reelfs quota list "${config[@]}" | grep 'refuses_growth  */shows/dune$'

    reelfs quota set "${config[@]}" --path shows/dune --size 1.5TB --entries 1000
    [[ $(df --output=itotal show | tail -1 | xargs) == 1000 ]]
    cp original b/shows/dune/copy
  )sh"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(QuotaTest, BadInputNamesItsCauseAndChangesNothing) {
  EXPECT_TRUE(run_with_show(R"sh(
    set_quota() { reelfs quota set "${config[@]}" "$@"; }
    set_quota --path /shows/dune/ --size 100G
    for size in 10XB 1.2.3G GiB 1e9 ' 5' 0x10; do
      expect_error 'must be a size such as' set_quota --path shows/dune --size "$size"
    done
    expect_error 'must be a size such as' set_quota --path shows/dune --size=-5G
    expect_error 'must be from 1 to' set_quota --path shows/dune --size 0
    expect_error 'must be from 1 to' set_quota --path shows/dune --size 99999999PiB
    expect_error 'must be an integer' set_quota --path shows/dune --entries 1.5
    expect_error '--size or --entries is required' set_quota --path shows/dune
    expect_error 'needs a size limit or an entry limit' set_quota --path shows/dune --size none
    expect_error 'No such file' set_quota --path shows/missing --size 1G
    expect_error 'Not a directory' set_quota --path shows/dune/shot/scene --size 1G
    expect_error 'has no quota' reelfs quota remove "${config[@]}" --path shows
    reelfs quota list "${config[@]}" --json |
      jq -e '[.quotas[] | [.path, .quota.byte_limit]] == [["/shows/dune", 107374182400]]'
    reelfs quota remove "${config[@]}" --path shows/dune
    reelfs quota list "${config[@]}" | grep 'no quotas'
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
