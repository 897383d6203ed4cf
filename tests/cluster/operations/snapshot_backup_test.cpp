// The incremental backup of docs/snapshots.md.
#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class SnapshotBackupTest : public ClusterFixture {
 protected:
  // Stores the documented script as `update-backup FROM TO`, with the paths of this test. Omits
  // `sync -f`, which would write the data of all concurrent tests.
  [[nodiscard]] testing::AssertionResult extract_documented_script() {
    return run_script(R"sh(
      sed -n '/^set -eo pipefail/,/^```/p' "$SOURCE_DIRECTORY/docs/snapshots.md" |
        sed -e '$d; s/monday/$1/g; s/tuesday/$2/g; s|; sync -f /backup||' \
            -e "s#/\(backup\|studio\)#$PWD&#g; s|client.toml|$PWD/cluster/&|" >update-backup
      grep -q rsync update-backup
    )sh");
  }
};

TEST_F(SnapshotBackupTest, ScriptOfThePreviousReleaseUpdatesACopy) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    config=(--config "$PWD"/cluster/client.toml)
    mkdir -p studio/{wip/shot/frames,final,scratch/cache,library,untouched}
    for name in wip/shot/frames/1 scratch/{a,cache/b} '#notes' untouched/c; do echo old >"studio/$name"; done
    head -c 2MiB /dev/urandom >studio/plate
    mv studio/scratch/a studio/library
    reelfs snapshot create "${config[@]}" --name monday
    rsync -a studio/.snapshot/monday/ backup

    mv studio/wip/shot studio/final
    rm -r studio/scratch/cache
    for name in scratch/cache library/a '#notes' plate $'two\nlines'; do echo newer >"studio/$name"; done
    reelfs snapshot create "${config[@]}" --name tuesday
    diff=(reelfs snapshot diff "${config[@]}" --from monday --to tuesday --null)
    "${diff[@]}" --removed | (cd backup && xargs -0 rm -rf)
    "${diff[@]}" | rsync -aX --ignore-times --from0 --files-from=- studio/.snapshot/tuesday backup
    diff -r studio/.snapshot/tuesday backup
    if "${diff[@]}" | grep -z untouched; then exit 1; fi
    reelfs snapshot list "${config[@]}" | grep -E 'holds +2(.0+)? MiB  monday'
  )sh"));
}

TEST_F(SnapshotBackupTest, MinorityDoesNotListAnOldMap) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(kill_nodes({0}));
  ASSERT_TRUE(run_script("reelfs snapshot create --config cluster/client.toml --name monday"));
  ASSERT_TRUE(kill_nodes({1, 2}));
  ASSERT_TRUE(start_node(0));
  EXPECT_TRUE(run_script(R"sh(
    for subject in snapshot export; do
      (reelfs $subject list --config cluster/client.toml >$subject.output || touch $subject.failed) &
    done
    wait
    test -e snapshot.failed -a -e export.failed -a ! -s snapshot.output -a ! -s export.output
  )sh"));
}

TEST_F(SnapshotBackupTest, RestoreIncludesRealEntriesWithTheReservedName) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -e
    mkdir -p studio/shot/{.snapshot,frames}
    echo old | tee studio/shot/{.snapshot/notes,frames/.snapshot}
    reelfs snapshot create --config cluster/client.toml --name monday
    rm -r studio/shot
    cp -a studio/.snapshot/monday/shot studio
    cmp studio/shot/{.snapshot/notes,frames/.snapshot}
    mkdir -p studio/.snapshot studio/new
    test -d studio/.snapshot/monday -a -d studio/new/.snapshot
  )sh"));
}

TEST_F(SnapshotBackupTest, CopyHasTheHardLinksHolesAndAttributes) {
  ASSERT_TRUE(extract_documented_script());
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    config=(--config "$PWD"/cluster/client.toml)
    describe_tree() { (cd "$1" && find . -printf '%p %M %T@\n' ! -type d -printf '%p %n %s\n' | sort); }
    describe_acls() { (cd "$1" && find . | sort | getfacl --numeric -); }
    update_backup() {
      reelfs snapshot create "${config[@]}" --name "$2"
      bash update-backup "$1" "$2"
      diff <(describe_tree "studio/.snapshot/$2") <(describe_tree backup)
      diff <(describe_acls "studio/.snapshot/$2") <(describe_acls backup)
    }
    mkdir -p studio/{wip/shot,final,library}
    echo texture >studio/library/texture
    echo notes >studio/library/notes
    mkfifo studio/library/pipe
    ln studio/library/{texture,pipe} studio/wip/shot
    ln studio/library/notes studio
    truncate --size 64M studio/wip/sparse
    setfacl -m u:4001:-,g:5001:rw studio/library/texture
    reelfs snapshot create "${config[@]}" --name initial
    rsync -aAHSX --modify-window=-1 studio/.snapshot/initial/ backup

    mv studio/wip/shot studio/final
    echo end >>studio/wip/sparse
    update_backup initial moved
    test "$(stat --format %b backup/wip/sparse)" -lt 2048
    chmod 751 studio
    setfacl -m d:g:5001:rwx studio studio/library
    setfacl -m u:4001:- studio/notes
    setfacl -b studio/library/texture
    update_backup moved restricted
    rm studio/library/pipe
    mkfifo studio/library/pipe
    update_backup restricted replaced
    if reelfs snapshot diff "${config[@]}" --from initial --to moved >/dev/full; then exit 1; fi
  )sh"));
}

TEST_F(SnapshotBackupTest, InterruptedUpdateKeepsEveryFileThatBothSnapshotsHave) {
  ASSERT_TRUE(extract_documented_script());
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    names=(moved current next linked show/left show/right)
    for name in "${names[@]}"; do mkdir -p "studio/$name" && echo "$name" >"studio/$name/frame"; done
    echo scene >studio/scene
    echo notes >studio/notes
    touch studio/current/obsolete
    ln -s current studio/latest
    setfattr -n user.state -v open studio/show
    reelfs snapshot create --config cluster/client.toml --name monday
    (
      cd studio
      mv moved show
      mv current previous && mv next current
      mv linked target && ln -s target linked
      mv show/{left,swapped} && mv show/{right,left} && mv show/{swapped,right}
      mv scene scene.old && echo other >scene && touch --reference scene.old scene
      mv notes text && mkdir notes && mv text notes
      ln -sfn previous latest
      setfattr -x user.state show
    )
    reelfs snapshot create --config cluster/client.toml --name tuesday
    # The first lines only assign variables.
    for line_count in $(seq "$(grep -n -m 1 mkdir update-backup | cut -d: -f1)" "$(wc -l <update-backup)"); do
      rm -rf backup
      rsync -aAHSX studio/.snapshot/monday/ backup
      bash <(head -n "$line_count" update-backup) monday tuesday
      for content in "${names[@]}" scene notes; do
        grep -rqx "$content" backup || { echo "$content is missing after line $line_count" && exit 1; }
      done
      ls backup/{current,show/left,show/right}/frame >/dev/null
      bash update-backup monday tuesday
      rsync -aHXinc --delete studio/.snapshot/tuesday/ backup | diff /dev/null -
    done
    reelfs snapshot create --config cluster/client.toml --name unchanged
    bash update-backup tuesday unchanged
  )sh"));
}

TEST_F(SnapshotBackupTest, KilledDiffLeavesOnlyWholePathsInAPipe) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    # The removed paths exceed the capacity of a pipe.
    directory=studio/$(printf '%0250d/' 1 2 3)
    mkdir -p "$directory"
    touch "$directory"{100..299}
    reelfs snapshot create --config cluster/client.toml --name monday
    rm "$directory"*
    reelfs snapshot create --config cluster/client.toml --name tuesday
    mkfifo pipe
    reelfs snapshot diff --config cluster/client.toml --from monday --to tuesday --removed >pipe &
    exec 3<pipe
    dd bs=1 count=1 status=none <&3 >paths
    kill -KILL $!
    if wait $!; then exit 1; fi
    cat <&3 >>paths
    test -s paths -a $(($(wc -c <paths) % $(head -n 1 paths | wc -c))) = 0
  )sh"));
}

TEST_F(SnapshotBackupTest, RemovedPathAboveTheAtomicSizeOfAPipeNeedsAFile) {
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    directory=studio/$(printf '%0250d/' {1..16})
    name=$(printf '%078d' 1)
    mkdir -p "$directory"
    (cd "$directory" && touch "$name" 0)
    reelfs snapshot create --config cluster/client.toml --name monday
    (cd "$directory" && rm "$name" 0)
    reelfs snapshot create --config cluster/client.toml --name tuesday
    diff=(reelfs snapshot diff --config cluster/client.toml --from monday --to tuesday --removed)
    if "${diff[@]}" | cat >paths; then exit 1; fi
    test ! -s paths
    "${diff[@]}" >paths
    test "$(tail -n 1 paths | wc -c)" = 4097
  )sh"));
}

TEST_F(SnapshotBackupTest, RepetitionAfterAKillDuringTheTransferGivesAnExactCopy) {
  ASSERT_TRUE(extract_documented_script());
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    mkdir studio/shot backup
    reelfs snapshot create --config cluster/client.toml --name monday
    head -c 4MiB /dev/urandom >studio/shot/frame
    reelfs snapshot create --config cluster/client.toml --name tuesday
    # At this rate the transfer would take 7 minutes.
    setsid bash -c 'rsync() { command rsync --bwlimit=10 "$@"; }; . ./update-backup' - monday tuesday &
    until find backup -type f -name '*frame*' | grep .; do kill -0 $! && sleep 0.05; done
    kill -KILL -- -$!
    if wait $!; then exit 1; fi
    bash update-backup monday tuesday
    rsync -aHXinc --delete studio/.snapshot/tuesday/ backup | diff /dev/null -
  )sh"));
}

TEST_F(SnapshotBackupTest, PartlyUpdatedCopyIsNotUpdatedToAnotherSnapshot) {
  ASSERT_TRUE(extract_documented_script());
  ASSERT_TRUE(start_cluster(3));
  ASSERT_TRUE(mount_through_node(0, "studio"));
  EXPECT_TRUE(run_script(R"sh(
    set -eo pipefail
    mkdir backup
    for name in monday tuesday wednesday; do
      rm -f studio/* && echo "$name" >"studio/$name"
      reelfs snapshot create --config cluster/client.toml --name "$name"
    done
    bash <(sed '/rm -rf "[$]staging"$/,$d' update-backup) monday tuesday
    if bash update-backup monday wednesday; then exit 1; fi
    # The repetition needs no space for a second transfer.
    inode=$(stat --format %i backup/tuesday)
    bash update-backup monday tuesday
    test "$(stat --format %i backup/tuesday)" = "$inode"
    bash update-backup tuesday wednesday
    rsync -aHXinc --delete studio/.snapshot/wednesday/ backup | diff /dev/null -
  )sh"));
}

}  // namespace
}  // namespace reelfs::cluster_test
