// Callers that are killed, that exit, or that are outside the daemon's PID namespace.
#include <grp.h>
#include <gtest/gtest-spi.h>
#include <linux/fuse.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <barrier>
#include <future>
#include <numeric>
#include <thread>

#include "base/time.h"
#include "cluster/support/guest_mount_fixture.h"
#include "cluster/support/mount_semantics_fixture.h"
#include "cluster/support/starved_reader.h"

namespace reelfs::cluster_test {
namespace {

// Needs the functions stop_servers and continue_servers. Each job has its own directory, because
// the kernel's wait for a directory's lock cannot be interrupted.
constexpr char kKillJobsScript[] = R"sh(
  mkdir a/{create,rename,unlink,truncate,append,close,lock,survivor,KILL,QUIT,ABRT,TERM}
  for name in rename unlink truncate append close lock; do echo old >a/$name/frame; done
  jobs=()
  start_job() {
    bash -c "cd a/$1; $2; touch $PWD/$1-is-ready
      until test -e $PWD/is-stopped; do read -rt 0.1 <> <(:); done; $3" &
    jobs+=($!)
    until test -e $1-is-ready; do sleep 0.05; done
  }
  start_job create : ': >frame'
  start_job rename : 'exec mv frame final'
  start_job unlink : 'exec unlink frame'
  start_job truncate : ': >frame'
  start_job append 'exec 3>>frame' 'echo killed >&3'
  start_job close 'exec 3<>frame' 'echo new >&3; while :; do :; done'
  start_job lock 'exec 3<frame; flock -s 3' 'exec flock 3'
  killed_jobs=("${jobs[@]}")
  ulimit -c 0
  read_loop='$SIG{QUIT} = "DEFAULT"; $SIG{USR1} = sub {}; open(F, ">", shift);
    stat, select(undef, undef, undef, 0.1) for 1..1200'
  declare -A readers
  for signal in KILL QUIT ABRT TERM; do
    start_job $signal "exec perl -e '$read_loop' $PWD/$signal-is-ready" :
    readers[$signal]=$!
  done
  start_job survivor 'trap : USR1; exec 3>>frame' 'echo once >&3'
  stop_servers
  trap continue_servers EXIT
  touch is-stopped
  sleep 2
  kill -USR1 $! ${readers[TERM]}
  kill -KILL "${killed_jobs[@]}"
  for signal in "${!readers[@]}"; do kill -$signal ${readers[$signal]}; done
  for job in "${readers[@]}"; do timeout 30 tail --pid=$job -s 0.1 -f /dev/null; done
  # A job may exit during the outage only if its change never applies.
  directories=(create rename unlink truncate append close lock)
  unchanged_directories=()
  for index in "${!directories[@]}"; do
    kill -0 ${killed_jobs[index]} || unchanged_directories+=(${directories[index]})
  done
  continue_servers
  for job in "${killed_jobs[@]}"; do timeout 30 tail --pid=$job -s 0.1 -f /dev/null; done
  wait $!
  for name in "${unchanged_directories[@]}"; do
    if [[ $name == create ]]; then test ! -e b/create/frame; else test "$(<b/$name/frame)" = old; fi
  done
  test "$(<b/survivor/frame)" = once
  for name in create rename unlink truncate append; do echo successor >a/$name/frame; done
  flock b/lock/frame true
  for name in create rename unlink truncate append; do test "$(<b/$name/frame)" = successor; done
)sh";

TEST_F(MountSemanticsTest, FatalSignalEndsReadsThatWaitForAQuorum) {
  EXPECT_TRUE(
      run_script(fmt::format("stop_servers() {{ kill -STOP {0} {1}; }}\n"
                             "continue_servers() {{ kill -CONT {0} {1}; }}\n{2}",
                             get_node(1).pid, get_node(2).pid, kKillJobsScript)));
  EXPECT_TRUE(run_fsck());
}

TEST_F(GuestMountTest, FatalSignalEndsReadsThatWaitForTheNetwork) {
  EXPECT_TRUE(run_in_guest(std::string(R"sh(
    stop_servers() { ip route add blackhole 10.0.2.2; }
    continue_servers() { ip route flush type blackhole; }
    set +x
  )sh") + kKillJobsScript));
}

// A paused relay holds the job's request. The successor runs as soon as the job has been reaped.
TEST_F(MountSemanticsTest, KilledChangeDoesNotDestroyAnotherMountsLaterFrame) {
  EXPECT_TRUE(run_script("server=" + get_node(0).address + R"sh(
    setsid socat TCP4-LISTEN:7,bind=127.0.0.1,fork,nodelay TCP4:$server,nodelay &>/dev/null &
    export relay=$!
    trap 'kill -CONT -- -$relay; umount -l relayed; kill -- -$relay' EXIT
    sed '/^addresses/c addresses = ["127.0.0.1:7"]\ndiscover_nodes = false' \
      cluster/client.toml >cluster/relayed.toml
    mkdir relayed
    reelfs mount --config cluster/relayed.toml relayed
    for change in 'unlink("frame")' 'rename("old", "frame")' 'syswrite(F, "obsolete")'; do
      echo obsolete | tee b/{frame,old} >/dev/null
      exec 3< <(exec perl -e 'chdir("relayed") && open(F, "+<frame") or die $!; $| = 1;
        for (1..25) { stat("frame"); stat("old"); select(undef, undef, undef, 0.05) }
        kill("-STOP", $ENV{relay}); print "\n";'"$change; sleep")
      job=$!
      read -r _ <&3
      sleep 0.1
      kill -KILL $job
      timeout 1.5 tail --pid=$job -s 0.02 -f /dev/null || kill -CONT -- -$relay
      wait $job || true
      echo successor >b/frame
      kill -CONT -- -$relay
      touch relayed/other
      sleep 0.5
      test "$(<b/frame)" = successor || { echo "lost after $change"; has_failed=1; }
    done
    test ! -v has_failed
  )sh"));
}

// An event loop that read the status of an exiting job would wait for its own write-back.
TEST_F(MountSemanticsTest, ReaderOfAGrowingFileExitsWithADirtyMapping) {
  const FileDescriptor appended_log = open_file("b/log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor log = open_file("a/log", O_RDONLY);
  const FileDescriptor state = open_file("a/state");
  ASSERT_EQ(ftruncate(state.get_value(), 1), 0);
  // Many groups make the status file slow to read.
  std::vector<gid_t> groups(20'000);
  std::iota(groups.begin(), groups.end(), 1'500'000'000);
  const auto read_log = [&] {
    std::array<char, 4096> buffer;
    return read(log.get_value(), buffer.data(), buffer.size()) >= 0;
  };
  const auto run_job = [&](Duration compute_time) {
    void* mapping = mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, state.get_value(), 0);
    ++*static_cast<char*>(mapping);
    if (setgroups(groups.size(), groups.data()) != 0 || !read_log()) _exit(EXIT_FAILURE);
    const auto end_time = std::chrono::steady_clock::now() + compute_time;
    while (std::chrono::steady_clock::now() < end_time) {
    }
    _exit(EXIT_SUCCESS);
  };
  std::atomic<bool> is_finished = false;
  const std::jthread appender([&] {
    while (!is_finished && write(appended_log.get_value(), "line\n", 5) > 0) {
    }
  });
  const std::jthread follower([&] {
    while (!is_finished && read_log()) usleep(200);
  });
  std::atomic<int> job_count = 0;
  auto jobs = std::async(std::launch::async, [&] {
    int status = 0;
    for (; status == 0 && !is_finished; ++job_count) {
      const pid_t job = fork();
      if (job == 0) run_job(job_count % 100 * 20us);
      waitpid(job, &status, 0);
    }
    return status;
  });
  jobs.wait_for(8s);
  is_finished = true;
  if (jobs.wait_for(30s) != std::future_status::ready) {
    ADD_FAILURE() << "the mount is deadlocked after " << job_count << " jobs";
    umount2(get_path("a").c_str(), MNT_FORCE);
  }
  EXPECT_EQ(jobs.get(), 0);
}

TEST_F(MountSemanticsTest, AppendDoesNotWaitForAReaderThatOnlyComputes) {
  EXPECT_FALSE(do_appends_wait_for_reader(get_path("a/log"), /*attempt_count=*/10));
}

TEST_F(MountSemanticsTest, StatOfAnOpenFifoSucceedsAfterItIsReclaimed) {
  EXPECT_TRUE(run_script(R"sh(
    mkfifo a/fifo
    exec 3<>a/fifo
    rm b/fifo
    while getfattr -d /proc/self/fd/3; do sleep 0.2; done
    stat -Lc '%F with %h links' /proc/self/fd/3
  )sh",
                         "fifo with 0 links"));
}

TEST_F(MountSemanticsTest, LocallyRemovedFileIsHeldUntilItsPathDescriptorIsClosed) {
  EXPECT_TRUE(run_script(R"sh(
    echo pixels | tee b/{removed,replaced,unheld,new}; mkfifo b/fifo
    exec 3<>a/fifo
    perl -e '$O_PATH = 010000000;
      sub open_path { sysopen($files{$_[0]}, $_[0], $O_PATH) or die $!; "/proc/$$/fd/" . fileno($files{$_[0]}) }
      sub wait_for_reclamation { 1 until system("sleep 0.2; getfattr -d $_[0]") }
      @paths = map { open_path("a/$_") } "removed", "replaced";
      @remote_paths = map { open_path("b/$_") } "removed", "replaced", "unheld";
      unlink("a/fifo", "a/removed") == 2 && rename("a/new", "a/replaced") && unlink("a/unheld") or die $!;
      wait_for_reclamation(pop @remote_paths);
      `cat $_` eq "pixels\n" or die "cannot read $_" for @paths;
      chmod(0600, "/proc/self/fd/3") or die "chmod: $!";
      close($files{"a/$_"}) for "removed", "replaced";
      wait_for_reclamation($_) for @remote_paths'
  )sh"));
}

// The size refresh creates a second dentry, which prevents the kernel's FORGET.
TEST_F(MountSemanticsTest, RemovedFileIsReclaimedAfterASizeRefresh) {
  ASSERT_TRUE(run_script("echo old >a/log"));
  ASSERT_TRUE(open_file("a/log", O_PATH).is_open());
  const FileDescriptor remote_file = open_file("b/log", O_PATH);
  EXPECT_TRUE(run_script(fmt::format(R"sh(
    exec 3<a/log; cat <&3; echo longer >>b/log; cat a/log; exec 3<&-
    rm a/log
    while getfattr -d /proc/{}/fd/{}; do sleep 0.2; done
  )sh",
                                     getpid(), remote_file.get_value())));
}

// Gives user 1000 the groups 2001 to 2003 in the name service of a new mount namespace.
constexpr char kNameServiceScript[] = R"sh(
  echo artist:x:1000:1000::/:/bin/false >passwd
  for id in 2001 2002 2003; do echo show$id:x:$id:artist; done >group
  replace_name_service() {
    for file in passwd group; do
      mount --make-private "$(findmnt --first-only -no TARGET --target /etc/$file)"
      mount --bind $file /etc/$file
    done
  }
  export -f replace_name_service
)sh";

// In the /proc of another PID namespace, the caller's thread id names an unrelated process.
TEST_F(MountSemanticsTest, GroupsApplyWithTheProcOfAnyPidNamespace) {
  EXPECT_TRUE(run_script(std::string(kNameServiceScript) + R"sh(
    echo plate >b/plate
    chgrp 2001 b/plate
    chmod 640 b/plate
    chmod 755 .
    setpriv --reuid 1000 --regid 1000 --groups 2001 cat a/plate
    mkdir inner
    unshare --pid --fork --mount bash -euxc '
      replace_name_service
      reelfs mount --config cluster/client.toml inner
      setpriv --reuid 1000 --regid 1000 --groups 2001 cat inner/plate
      umount inner'
  )sh"));
}

// Without CAP_SYS_PTRACE and outside the group 4000, the daemon sees no other user's process.
TEST_F(MountSemanticsTest, CallerThatProcHidesHasTheGroupsOfTheNameService) {
  EXPECT_TRUE(run_script(std::string(kNameServiceScript) + R"sh(
    chmod 755 .; mkdir inner; install -d -m 770 -g 2001 b/show
    unshare --pid --fork --mount bash -euxc '
      replace_name_service
      for level in 1 2; do
        mount -t proc -o hidepid=$level,gid=4000 proc /proc
        setpriv --bounding-set -sys_ptrace reelfs mount --config cluster/client.toml inner
        setpriv --reuid 1000 --regid 1000 --groups 2001 sh -ec "cd inner/show; echo >frame; ls"
        umount inner
      done'
  )sh"));
}

TEST_F(MountSemanticsTest, KnownIssueInvisibleRenameWithALongDelayLosesToAnEqualOne) {
  const Outcome outcome = run_script(
      fmt::format("reply_length={}", sizeof(fuse_out_header) + sizeof(fuse_entry_out)) + R"sh(
    mkdir inner; touch b/task
    export REELFS_DELAY_DIRECTORY=$PWD
    unshare --pid --fork env LD_PRELOAD=)sh" DELAYED_MESSAGE_LIBRARY R"sh( \
      reelfs mount --foreground --config cluster/client.toml inner &>inner.log &
    trap 'rm -f delayed; umount -l inner; wait' EXIT
    until mountpoint -q inner; do kill -0 $!; sleep 0.05; done
    touch delay-$reply_length
    perl -e 'rename("inner/task", "inner/claimed") and die "both succeeded"; $!{ENOENT} or die $!' &
    until test -e delayed; do kill -0 $!; sleep 0.05; done
    mv b/task b/claimed
    sleep 1.1
    rm delayed
    wait $!
  )sh");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "both succeeded at -e");
}

// The parameter is an option of unshare.
class PidNamespaceTest : public ClusterFixture, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(1));
    ASSERT_TRUE(run_script(kNameServiceScript + fmt::format(R"sh(
      mkdir mounts
      chmod 755 .
      mount -t tmpfs -o mode=755 --make-shared tmpfs mounts
      for name in a b; do
        mkdir mounts/$name
        setsid unshare --pid --fork --mount --propagation unchanged {} \
          bash -ec 'replace_name_service; exec "$@"' - \
          reelfs mount --config cluster/client.toml --foreground mounts/$name &>$name.log &
        until mountpoint -q mounts/$name; do kill -0 $!; sleep 0.05; done
      done
    )sh",
                                                            GetParam())));
  }
  void TearDown() override {
    EXPECT_TRUE(run_script("umount mounts/a mounts/b; umount -l mounts"));
    ClusterFixture::TearDown();
  }
};

TEST_P(PidNamespaceTest, SupplementaryGroupsApply) {
  EXPECT_TRUE(run_script(R"sh(
    cd mounts/a
    chmod 755 .
    mkdir -m 770 show show/shot final
    echo plate | tee show/plate excluded >secret
    chgrp 2001 show show/plate excluded
    chgrp 2002 show/shot
    chgrp 2003 final
    chgrp 2009 secret
    chmod 660 show/plate secret
    chmod 604 excluded
    setpriv --reuid 1000 --regid 1000 --groups 2001,2002,2003 bash -euxc '
      ls -l show
      echo more >>show/plate
      cat show/plate
      touch show/plate
      setfattr -n user.take -v 2 show/plate
      getfattr -d show/plate
      echo frame >show/frame
      chgrp 2002 show/frame
      chmod 2750 show/frame
      test "$(stat -c %a.%g show/frame)" = 2750.2002
      ln show/frame final/link
      mv show/shot show/frame final
      rm -r final/*
      if cat secret || cat excluded || chgrp 2009 show/plate; then exit 1; fi'
    setpriv --reuid 1001 --regid 1001 --clear-groups bash -euxc '
      cat excluded
      if ls show || cat show/plate || touch final/frame; then exit 1; fi'
    setpriv --reuid 1000 --regid 1000 --clear-groups bash -euxc '
      if ls show || cat show/plate || touch final/frame; then exit 1; fi'
    test "$(grep -c -- --pid=host ../../a.log)" = 1
  )sh"));
}

// The kernel's check can pass with an old mode, so it is no evidence of a membership.
TEST_P(PidNamespaceTest, PassedCheckOfTheKernelGrantsNoGroup) {
  EXPECT_TRUE(expect_failure(R"sh(
    install -m 660 -g 2009 /dev/null mounts/a/secret
    setpriv --reuid 1000 --regid 1000 --groups 2009 cat mounts/a/secret
  )sh",
                             1, "secret: Permission denied"));
}

TEST_P(PidNamespaceTest, UnknownGroupGivesAccessDeniedForACachedSubdirectory) {
  EXPECT_TRUE(expect_failure(R"sh(
    install -d -m 770 -g 2009 mounts/a/show{,/shot}
    setpriv --reuid 1000 --regid 1000 --groups 2009 stat mounts/a/show/shot
  )sh",
                             1, "Permission denied"));
}

// The check is expected to fail, because the name service lacks the membership.
TEST_P(PidNamespaceTest, GroupFromSetgroupsApplies) {
  ASSERT_TRUE(run_script("install -d -m 770 -g 2009 mounts/a/show"));
  const Outcome outcome =
      run_script("setpriv --reuid 1001 --regid 1001 --groups 2009 touch mounts/a/show/frame");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Permission denied");
}

// The check is expected to fail, because the name service has the membership.
TEST_P(PidNamespaceTest, KnownIssueDroppedGroupDoesNotApply) {
  ASSERT_TRUE(run_script("install -m 604 -g 2001 /dev/null mounts/a/excluded"));
  const Outcome outcome =
      run_script("setpriv --reuid 1000 --regid 1000 --clear-groups cat mounts/a/excluded");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outcome), "Permission denied");
}

TEST_P(PidNamespaceTest, OneOfTwoEqualRenamesSucceeds) {
  constexpr int kRenameCount = 600;
  ASSERT_TRUE(run_script("cd mounts/a; touch {0..399}; mkdir {400..599}"));
  std::barrier start(2);
  const auto claim_entries = [&](const std::string& mount) {
    int success_count = 0;
    for (int index = 0; index < kRenameCount; ++index) {
      const std::string source = get_path(fmt::format("mounts/{}/{}", mount, index));
      start.arrive_and_wait();
      if (mount == "b") usleep(index % 40 * 50);
      if (rename(source.c_str(), (source + "-claimed").c_str()) == 0) ++success_count;
    }
    return success_count;
  };
  auto other_count = std::async(std::launch::async, claim_entries, "b");
  const int own_count = claim_entries("a");
  EXPECT_EQ(own_count + other_count.get(), kRenameCount);
  // Both descriptors must share one page cache.
  EXPECT_TRUE(run_script(R"sh(
    cd mounts
    echo old >a/temporary
    exec 3<>a/temporary
    mv b/temporary b/final
    exec 4<a/final
    read -rn 1 _ <&4
    echo new >&3
    cat <&4
  )sh",
                         "ew\n"));
}

INSTANTIATE_TEST_SUITE_P(Proc, PidNamespaceTest, testing::Values("", "--mount-proc"));

}  // namespace
}  // namespace reelfs::cluster_test
