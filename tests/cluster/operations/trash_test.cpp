#include "cluster/support/mount_semantics_fixture.h"

namespace reelfs::cluster_test {
namespace {

using TrashTest = MountSemanticsTest;

TEST_F(TrashTest, RemovedShotReturnsToEveryMount) {
  EXPECT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    reelfs status "${config[@]}" | grep '^trash: *off$'
    reelfs trash set "${config[@]}" --retention 24h
    mkdir -p a/show/shot/{frames,empty,.private}
    chmod 700 a/show/shot/.private
    head -c 3000000 /dev/urandom >a/show/shot/scene
    setfattr -n user.status -v final a/show/shot/scene
    for index in {1..200}; do echo $index >a/show/shot/frames/$index.exr; done
    touch a/show/shot/done
    ln -s frames/200.exr a/show/shot/latest
    cp -a b/show/shot original
    list_tree() { (cd "$1" && find . -printf '%p %y %m %U\n' ! -type d -printf '%p %n %s %T@\n' | sort); }
    list_tree b/show/shot >expected
    exec 3<b/show/shot/scene

    rm -r a/show/shot
    [[ ! -e b/show/shot && $(stat -L -c %h /dev/fd/3) == 0 ]]
    reelfs status "${config[@]}" --json | jq -e '.trash.file_count == 203 and .trash.bytes > 3000000'
    until reelfs du "${config[@]}" --path show --json | jq -e '.bytes == 0'; do sleep 0.2; done
    reelfs fsck "${config[@]}"

    reelfs undelete "${config[@]}" --path show/shot --since 1h | grep '203 files and 4 directories'
    for mount in a b; do
      diff -r original $mount/show/shot
      list_tree $mount/show/shot | diff expected -
      [[ $(getfattr --only-values -n user.status $mount/show/shot/scene) == final ]]
    done
    ln b/show/shot/scene b/show/second-link
    cmp - original/scene <&3
  )sh"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(TrashTest, RestorationReplacesNoNameAndBadArgumentsChangeNothing) {
  EXPECT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    expect_error() {
      local message=$1
      shift
      if reelfs "$@" "${config[@]}" 2>error; then return 1; fi
      grep -F -- "$message" error
    }
    expect_error 'it is off' undelete --path / --since 1h
    reelfs trash set "${config[@]}" --retention 7d
    name=$(printf 'n%.0s' {1..255})
    echo old >a/$name
    echo new >a/temporary
    mv a/temporary a/$name
    for retention in 24 -1h 1.5h h 99999999999d; do
      expect_error 'is not a duration' trash set --retention "$retention"
    done
    expect_error 'empty' trash set --retention ''
    expect_error 'must not contain' undelete --path ../x --since 1h
    expect_error 'has nothing' undelete --path other --since 1h
    reelfs undelete "${config[@]}" --path $name --since 1h | grep 'is restored as'
    [[ $(cat b/$name) == new && $(cat b/n*.undeleted-*) == old ]]
  )sh"));
}

TEST_F(TrashTest, DirectoryWithoutTheStickyBitDoesNotStandForAStickyOne) {
  EXPECT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    reelfs trash set "${config[@]}" --retention 24h
    mkdir -m 1777 a/shared
    echo content >a/shared/file
    rm -r a/shared
    mkdir -m 777 a/shared
    reelfs undelete "${config[@]}" --path shared --since 1h
    [[ ! -e b/shared/file && $(stat -c %a b/shared.undeleted-*) == 1777 ]]
    [[ $(cat b/shared.undeleted-*/file) == content ]]
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
