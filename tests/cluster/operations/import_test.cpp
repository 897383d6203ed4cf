#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class ImportTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(3));
    ASSERT_TRUE(mount_through_node(0, "a"));
  }

  // `script` has a source tree `old`, and functions that import it to a/shows/x and compare them.
  Outcome run_with_source(const std::string& script, std::string_view text = "") {
    return run_script(R"sh(
      import() { reelfs import --config cluster/client.toml --source old --path /shows/x "$@"; }
      describe() (
        cd "$1"
        find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %T@ %s %n %l\n' | sort
        find . ! -type l -print0 | sort -z | xargs -0 getfacl --numeric
        find . ! -type l -print0 | sort -z | xargs -0 getfattr --dump
        find . -type f -size -100M -print0 | sort -z | xargs -0 md5sum
      )
      compare() { diff <(describe old) <(describe a/shows/x); }
      expect_problem() {
        if import "${@:2}" 2>errors; then return 1; fi
        grep -F -- "$1" errors
      }
      mkdir -p old/shot/{plates,empty}
      head -c 5000000 /dev/urandom >old/shot/plates/large
      echo scene >old/shot/scene
    )sh" + script,
                      text);
  }
};

TEST_F(ImportTest, KeepsContentLinksHolesTimesAndPermissions) {
  EXPECT_TRUE(run_with_source(R"sh(
    cd old
    : >$'odd \n\xff name'
    ln shot/scene second-link
    ln -s shot/missing symlink
    mkfifo fifo
    mknod device c 1 3
    echo data | dd of=sparse bs=1M seek=70000 status=none
    truncate --size 1T sparse
    echo program >setuid
    chown -h 1234:5678 setuid symlink shot fifo
    chmod 6750 setuid
    chmod 2770 shot
    setfacl -m u:77:-,g:88:rw shot/plates/large fifo
    setfacl -m d:g:88:rwx shot
    setfattr -n user.status -v final shot/scene shot
    touch -h -d '1999-01-02 03:04:05.123456789' shot/scene symlink shot/empty
    mkdir .snapshot
    cd ..
    import --verify
    [[ ! -e a/shows/x/.snapshot ]]
    rmdir old/.snapshot
    import --verify --json | jq -e '.copied_count == 0 and .verified_bytes > 5000000'
    compare
    [[ $(stat -c %t:%T a/shows/x/device) == 1:3 && $(stat -c %b a/shows/x/sparse) -lt 10000 ]]
    [[ $(dd if=a/shows/x/sparse bs=1M skip=70000 count=1 status=none | tr -d '\0') == data ]]
  )sh"));
  EXPECT_TRUE(run_fsck());
}

TEST_F(ImportTest, RepetitionAppliesOnlyTheChanges) {
  EXPECT_TRUE(run_with_source(R"sh(
    cd old
    mkdir -p removed/deep was-directory
    touch removed/deep/file was-file linked
    ln linked separated
    setfattr -n user.old -v 1 shot/plates/large
    cd ..
    import
    inode=$(stat -c %i a/shows/x/shot/plates/large)
    cd old
    rm -r removed was-file was-directory separated
    mkdir was-file
    touch was-directory
    cp -p linked separated
    echo changed >shot/scene
    ln shot/scene new-link
    chmod 600 shot/plates/large
    setfattr -x user.old shot/plates/large
    cd ..
    expect_problem './was-file: only one of the two is a directory'
    [[ -e a/shows/x/removed/deep/file ]]
    import --delete
    compare
    [[ $(stat -c %i a/shows/x/shot/plates/large) == "$inode" ]]
  )sh"));
}

TEST_F(ImportTest, CopyOfAnUnmountedDirectoryKeepsItsPermissions) {
  EXPECT_TRUE(run_with_source(R"sh(
    chown 1000 old/shot/plates
    chmod 700 old/shot/plates
    setfattr -n user.client -v secret old/shot/plates
    import
    expected=$(describe a/shows/x/shot/plates)
    rm -r old/shot/plates
    mkdir -m 755 old/shot/plates
    for option in '' --delete '--part-count 2 --part-index 1'; do
      expect_problem './shot/plates: the source is empty' $option
      diff - <(describe a/shows/x/shot/plates) <<<"$expected"
    done
  )sh"));
}

TEST_F(ImportTest, KeepsNewerFilesAndTheCopyOfAnUnmountedSource) {
  EXPECT_TRUE(run_with_source(R"sh(
    touch -d yesterday old/shot/scene
    import
    echo newer >a/shows/x/shot/scene
    expect_problem './shot/scene: the file in the cluster is newer'
    grep newer a/shows/x/shot/scene
    import --replace-newer
    compare

    rm old/shot/plates/large
    expect_problem './shot/plates: the source is empty' --delete
    rm -r old/shot
    expect_problem 'is it mounted?' --delete
    rmdir old
    expect_problem 'old: cannot open the source: No such file'
    [[ -s a/shows/x/shot/plates/large ]]
  )sh"));
}

TEST_F(ImportTest, VerificationFindsAndRepairsOtherContent) {
  EXPECT_TRUE(run_with_source(R"sh(
    truncate --size 1G old/hole
    import
    for file in shot/plates/large hole; do
      echo wrong | dd of=a/shows/x/$file bs=1 seek=4000000 conv=notrunc status=none
      touch --reference old/$file a/shows/x/$file
      expect_problem "./$file: the content differs" --verify
    done
    import --verify
    compare
  )sh"));
}

TEST_F(ImportTest, ReportsWhatItCannotCopy) {
  EXPECT_TRUE(run_with_source(R"sh(
    touch old/$'\e[2J'
    setfattr -n trusted.owner -v 1 old/$'\e[2J'
    expect_problem './\x1b[2J: the copy lacks the attribute trusted.owner'
    compare
    mkdir a/shows/inner
    reelfs import --config cluster/client.toml --source a/shows --path /shows/inner 2>errors && exit 1
    grep './inner: this is the destination itself' errors
    ! reelfs import --config cluster/client.toml --source old --path /shows/x/shot/scene/y
  )sh",
                              "cannot use scene of the path"));
}

TEST_F(ImportTest, ContinuesAfterAnEntryThatExceedsALimit) {
  EXPECT_TRUE(run_with_source(R"sh(
    mkdir old/cases
    touch old/cases/{a,A}{b,B}{c,C}{d,D}
    expect_problem 'have the same hash' --json >output
    grep '"copied_count":10,.*"problem_count":8' output
  )sh"));
}

TEST_F(ImportTest, NeverChangesASourceInsideTheDestination) {
  EXPECT_TRUE(run_with_source(R"sh(
    mkdir -p a/shows/x/parent
    cp -a old a/shows/x/parent/source
    rm -r old
    ln -s a/shows/x/parent/source old
    expect_problem './parent: its copy contains the source' --delete
    cmp old/shot/scene a/shows/x/shot/scene
    mkdir -p old/parent/source
    touch old/parent/source/file
    expect_problem './parent/source: its copy contains the source' --delete
    cmp old/shot/scene a/shows/x/shot/scene
  )sh"));
}

// The root's shard and a new tmpfs both number their inodes from 2.
TEST_F(ImportTest, CopiesADirectoryWithTheInodeNumberOfTheDestination) {
  EXPECT_TRUE(run_with_source(R"sh(
    mkdir a/shows a/shows/{1..200}
    read -r inode path < <(stat -c '%i %n' a/shows/* | sort -n)
    mv "$path" a/shows/x
    mount -t tmpfs tmpfs old
    trap 'umount old' EXIT
    seq -f old/%g "$inode" | xargs mkdir
    [[ $(find old -inum "$inode") ]]
    import
  )sh"));
}

TEST_F(ImportTest, PartsResumeAfterAKillAndSurviveANodeFailure) {
  EXPECT_TRUE(run_with_source(R"sh(
    for shot in {1..20}; do
      mkdir old/$shot
      for frame in {1..100}; do echo "$shot $frame" >old/$shot/$frame; done
      ln old/$shot/1 old/link-$shot
    done
    reelfs import --config cluster/client.toml --source old --path /shows/x &
    until [[ -n $(find a/shows -type f -print -quit 2>/dev/null) ]]; do :; done
    kill -KILL $! || true
    wait
    # No name has partial content.
    if diff -r old a/shows/x | grep -v '^Only in old'; then exit 1; fi
    for index in 0 1 2; do
      import --part-count 3 --part-index $index &
      parts+=($!)
    done
    kill -KILL "$(jq '.nodes[1].pid' cluster/cluster.json)"
    for part in "${parts[@]}"; do wait "$part"; done
    import --json | jq -e '.copied_count == 0 and .linked_count == 0'
    compare
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
