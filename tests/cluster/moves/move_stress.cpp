// Moves directories through two mounts of one empty directory, and checks the first mount's view.
// Usage: move_stress follow|shuffle LOCAL_DIRECTORY REMOTE_DIRECTORY MOVE_COUNT
//        move_stress blocked LOCAL_DIRECTORY REMOTE_DIRECTORY DAEMON_PID
// DAEMON_PID serves a third mount, which must contain the working directory.
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <iostream>
#include <map>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using std::filesystem::path;

constexpr int kMaximumPollCount = 30'000;
constexpr unsigned kRenameLockSeconds = 11;
constexpr int kCachingLookupCount = 100;
constexpr size_t kListingBufferSize = 4096;

thread_local std::string failure_context;
pid_t stopped_daemon = 0;

void require_condition(bool condition, const std::string& message) {
  if (condition) return;
  std::cerr << message + failure_context + "\n";
  // The process cannot exit while it has a file open on a stopped mount.
  if (stopped_daemon != 0) kill(stopped_daemon, SIGCONT);
  _exit(EXIT_FAILURE);
}

int require_success(int result, const char* call_name) {
  require_condition(result >= 0, call_name + (": " + std::generic_category().message(errno)));
  return result;
}

// Accepts the errors that concurrent renames cause in a local file system.
int require_posix_result(int result, const char* call_name) {
  if (result < 0 && (errno == ENOENT || errno == EEXIST || errno == EINVAL)) return result;
  return require_success(result, call_name);
}

int open_handle(const path& directory) {
  return require_success(open(directory.c_str(), O_PATH), "open");
}

std::string read_handle_path(int handle) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(handle));
}

ino_t read_inode_number(int directory, const path& name) {
  struct stat attributes = {};
  require_success(fstatat(directory, name.c_str(), &attributes, 0), "stat");
  return attributes.st_ino;
}

// A lookup of the old path that is still in flight can detach the dentry for a moment.
void check_handle_path(int handle, const std::string& expected_path) {
  for (int poll_count = 0; poll_count < kMaximumPollCount; ++poll_count) {
    const std::string actual_path = read_handle_path(handle);
    if (actual_path == expected_path) return;
    require_condition(actual_path == expected_path + " (deleted)",
                      std::string(actual_path).append(" differs from ").append(expected_path));
    usleep(1000);
  }
  require_condition(false, expected_path + " stays detached");
}

std::jthread repeat_in_background(std::function<void()> call) {
  return std::jthread([call = std::move(call)](const std::stop_token& stop) {
    while (!stop.stop_requested()) call();
  });
}

void look_up_directory(const path& directory, int old_handle, int method_index) {
  switch (method_index % 6) {
    case 0:
      read_inode_number(AT_FDCWD, directory);
      break;
    case 1: {
      const int handle = open_handle(directory);
      check_handle_path(handle, directory);
      close(handle);
      break;
    }
    case 2: {
      require_success(chdir(directory.c_str()), "chdir");
      const int handle = open_handle(".");
      check_handle_path(handle, directory);
      close(handle);
      break;
    }
    case 3:
      require_posix_result(mkdir(directory.c_str(), ACCESSPERMS), "mkdir");
      // The kernel never repeats this call's lookup, so the move follows it.
      for (int poll_count = 0;
           poll_count < kMaximumPollCount && read_handle_path(old_handle) != directory;
           ++poll_count)
        usleep(1000);
      break;
    case 4:
      require_condition(rmdir(directory.c_str()) < 0 && errno == ENOTEMPTY, "expected ENOTEMPTY");
      break;
    default:
      close(require_success(open((directory / "frames").c_str(), O_RDONLY), "open"));
  }
}

// Local renames keep the kernel's rename lock and both parents' locks taken in the second half.
void follow_moves(const path& local, const path& remote, int move_count) {
  const std::array<path, 3> parents = {"wip", "review", "final"};
  for (const path& parent : parents) create_directory(local / parent);
  create_directories(local / "wip/shot/frames");
  const int shot = open_handle(local / "wip/shot");
  const int frames = open_handle(local / "wip/shot/frames");
  std::vector<std::jthread> threads;
  const auto start_load = [&](const path& first, const path& second) {
    const path name = first.filename();
    require_success(mknod((first / name).c_str(), S_IFREG, 0), "mknod");
    threads.push_back(repeat_in_background([=] {
      require_success(rename((first / name).c_str(), (second / name).c_str()), "rename");
      require_success(rename((second / name).c_str(), (first / name).c_str()), "rename");
    }));
    threads.push_back(repeat_in_background([=] {
      struct stat attributes = {};
      require_posix_result(stat((first / "shot/frames").c_str(), &attributes), "stat");
    }));
  };
  for (int move_index = 0; move_index < move_count; ++move_index) {
    for (size_t index = 0; move_index == move_count / 2 && index < parents.size(); ++index)
      start_load(local / parents[index], local / parents[(index + 1) % parents.size()]);
    const path source = parents[move_index % parents.size()] / "shot";
    const path destination = parents[(move_index + 1) % parents.size()] / "shot";
    rename(remote / source, remote / destination);
    if (move_index % 5 < 2) {
      create_directory(remote / source);
      read_inode_number(AT_FDCWD, local / source);
    }
    failure_context = " at move_index=" + std::to_string(move_index);
    look_up_directory(local / destination, shot, move_index);
    check_handle_path(shot, local / destination);
    check_handle_path(frames, local / destination / "frames");
    require_condition(read_inode_number(shot, "..") ==
                          read_inode_number(AT_FDCWD, remote / destination.parent_path()),
                      "wrong parent of " + destination.string());
  }
}

// Both mounts move and exchange a few directories with few names at random, which often makes an
// ancestor a descendant.
void shuffle_directories(const path& local, const path& remote, int move_count) {
  std::vector<int> local_handles;
  std::vector<int> remote_handles;
  for (const char* name : {".", "a", "b", "a/a", "a/b", "b/a", "a/a/a"}) {
    create_directory(local / name);
    local_handles.push_back(open_handle(local / name));
    remote_handles.push_back(open_handle(remote / name));
  }
  thread_local std::mt19937 generator(std::random_device{}());
  const auto pick_item = [](const auto& items) { return items[generator() % items.size()]; };
  const std::array names = {"a", "b", "c", "a", "b", "c", "a/a", "a/b", "b/a", "c/b"};
  const auto move_directory = [&](const std::vector<int>& handles) {
    const unsigned flags = generator() % 2 == 0 ? RENAME_NOREPLACE : RENAME_EXCHANGE;
    return require_posix_result(renameat2(pick_item(handles), pick_item(names), pick_item(handles),
                                          pick_item(names), flags),
                                "rename") == 0;
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < 2; ++index) {
    threads.push_back(repeat_in_background([&] { move_directory(local_handles); }));
    threads.push_back(repeat_in_background([&] {
      struct stat attributes = {};
      require_posix_result(fstatat(pick_item(local_handles), pick_item(names), &attributes, 0),
                           "stat");
      const int handle = openat(pick_item(local_handles), pick_item(names), O_RDONLY);
      if (require_posix_result(handle, "open") >= 0) close(handle);
    }));
  }
  for (int move_index = 0; move_index < move_count;)
    move_index += move_directory(remote_handles) ? 1 : 0;
  threads.clear();

  std::map<ino_t, path> paths = {{read_inode_number(AT_FDCWD, local), local}};
  for (const path& entry : std::filesystem::recursive_directory_iterator(local))
    paths[read_inode_number(AT_FDCWD, entry)] = entry;
  require_condition(paths.size() == local_handles.size(), "a directory is missing");
  for (const int handle : local_handles)
    check_handle_path(handle, paths.at(read_inode_number(handle, ".")));
}

// Holds the rename mutex of `local` until `third_daemon` gets SIGCONT. A rename takes it and waits
// for a directory's lock. A listing holds that while its buffer is paged in from the stopped
// daemon.
std::array<std::jthread, 2> hold_rename_mutex(const path& local, pid_t third_daemon) {
  const int directory = require_success(open((local / "locked").c_str(), O_RDONLY), "open");
  const int file = require_success(open("buffer", O_RDWR | O_CREAT, S_IRWXU), "open");
  require_success(ftruncate(file, kListingBufferSize), "ftruncate");
  void* buffer = mmap(nullptr, kListingBufferSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  stopped_daemon = third_daemon;
  require_success(kill(third_daemon, SIGSTOP), "kill");
  sleep(1);
  std::jthread listing([=] {
    require_condition(getdents64(directory, buffer, kListingBufferSize) > 0, "getdents");
  });
  sleep(1);
  std::jthread renaming([=] { rename(local / "locked/source", local / "target/source"); });
  sleep(1);
  return {std::move(listing), std::move(renaming)};
}

// Each function looks up its argument, a directory with a file named "frame".
std::map<std::string, std::function<void(const path&)>> list_lookup_calls() {
  return {
      {"stat", [](const path& shot) { read_inode_number(AT_FDCWD, shot); }},
      {"open", [](const path& shot) { check_handle_path(open_handle(shot), shot); }},
      {"chdir",
       [](const path& shot) {
         require_success(unshare(CLONE_FS), "unshare");
         require_success(chdir(shot.c_str()), "chdir");
         check_handle_path(open_handle("."), shot);
       }},
      {"realpath",
       [](const path& shot) { require_condition(canonical(shot) == shot, "realpath differs"); }},
      {"chmod", [](const path& shot) { require_success(chmod(shot.c_str(), S_IRWXU), "chmod"); }},
      {"setxattr",
       [](const path& shot) {
         require_success(setxattr(shot.c_str(), "user.state", "", 0, 0), "setxattr");
       }},
      {"mkdir",
       [](const path& shot) { require_success(mkdir((shot / "new").c_str(), S_IRWXU), "mkdir"); }},
      {"symlink", [](const path& shot) { create_symlink("frame", shot / "new"); }},
      {"link", [](const path& shot) { create_hard_link(shot / "frame", shot / "new"); }},
      {"unlink",
       [](const path& shot) { require_success(unlink((shot / "frame").c_str()), "unlink"); }},
      {"rename", [](const path& shot) { rename(shot / "frame", shot / "new"); }},
      {"rmdir",
       [](const path& shot) {
         require_condition(rmdir(shot.c_str()) < 0 && errno == ENOTEMPTY, "expected ENOTEMPTY");
       }},
  };
}

// Every call looks up a path with one moved directory, and one with two, while no dentry can move.
void follow_blocked_moves(const path& local, const path& remote, pid_t third_daemon) {
  for (const char* directory : {"locked/source", "locked/shot", "target"})
    create_directories(remote / directory);
  std::vector<std::function<void()>> checks;
  auto calls = list_lookup_calls();
  // User-Mode Linux lacks this file. The mount needs it for these calls; see docs/semantics.md.
  if (!std::filesystem::exists("/proc/self/syscall")) {
    for (const char* call_name : {"open", "chdir", "realpath", "rmdir"}) calls.erase(call_name);
  }
  for (const auto& [call_name, call] : calls) {
    for (const bool moves_parent : {false, true}) {
      const path root = call_name + (moves_parent ? "-two-moves" : "-one-move");
      const path parent = root / (moves_parent ? "wip/sequence" : "final/sequence");
      const path shot = root / "final/sequence/shot";
      for (const path& directory : {root / "wip/shot", root / "final", parent})
        create_directories(remote / directory);
      require_success(mknod((remote / root / "wip/shot/frame").c_str(), S_IFREG, 0), "mknod");
      open_handle(local / parent);
      const int handle = open_handle(local / root / "wip/shot");
      checks.emplace_back([=, call = call] {
        failure_context = " in " + root.string();
        if (moves_parent) rename(remote / parent, remote / shot.parent_path());
        rename(remote / root / "wip/shot", remote / shot);
        call(local / shot);
        check_handle_path(handle, local / shot);
      });
    }
  }
  // The kernel caches this name, and cannot expire it while the directory is locked.
  const int handle = require_success(open((local / "locked/shot").c_str(), O_RDONLY), "open");
  for (int lookup_count = 0; lookup_count < kCachingLookupCount; ++lookup_count)
    read_inode_number(AT_FDCWD, local / "locked/shot");
  checks.emplace_back([=] {
    rename(remote / "locked/shot", remote / "shot");
    read_inode_number(AT_FDCWD, local / "shot");
    check_handle_path(handle, local / "shot");
  });
  const auto lock_holders = hold_rename_mutex(local, third_daemon);
  const std::vector<std::jthread> threads(checks.begin(), checks.end());
  sleep(kRenameLockSeconds);
  require_success(kill(third_daemon, SIGCONT), "kill");
}

}  // namespace
int main(int argument_count, char** arguments) {
  require_condition(argument_count == 5, "expected four arguments");
  const std::map<std::string, decltype(&follow_moves)> loads = {{"follow", follow_moves},
                                                                {"shuffle", shuffle_directories},
                                                                {"blocked", follow_blocked_moves}};
  const auto run_load = loads.at(arguments[1]);
  run_load(std::filesystem::canonical(arguments[2]), std::filesystem::canonical(arguments[3]),
           std::stoi(arguments[4]));
}
