// Moves directories through two mounts of one empty directory, and checks the first mount's view.
// Usage: move_stress follow|shuffle LOCAL_DIRECTORY REMOTE_DIRECTORY MOVE_COUNT
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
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

thread_local std::string failure_context;

void require_condition(bool condition, const std::string& message) {
  if (condition) return;
  std::cerr << message + failure_context + "\n";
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

}  // namespace

int main(int argument_count, char** arguments) {
  require_condition(argument_count == 5, "expected four arguments");
  const auto run_load = std::string(arguments[1]) == "follow" ? follow_moves : shuffle_directories;
  run_load(std::filesystem::canonical(arguments[2]), std::filesystem::canonical(arguments[3]),
           std::stoi(arguments[4]));
}
