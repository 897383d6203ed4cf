#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "bench/system_calls.h"
#include "bench/task/task_phases.h"

namespace reelfs::bench {
namespace {

// These are on the worker's own disk, so their search misses in every package.
constexpr size_t kSystemLibraryCount = 30;
constexpr size_t kStandardModuleCount = 20;
constexpr std::array kLoaderSubdirectories = {
    "/lib/glibc-hwcaps/x86-64-v3", "/lib/glibc-hwcaps/x86-64-v2", "/lib/tls", "/lib/x86_64"};
constexpr std::array kExtensionSuffixes = {".cpython-311-x86_64-linux-gnu.so", ".abi3.so", ".so"};
constexpr size_t kElfHeaderSize = 832;
constexpr size_t kTexturesPerTask = 4;
constexpr size_t kTilesPerTexture = 16;
constexpr size_t kTextureHeaderSize = 4096;
constexpr size_t kTextureTileSize = 16 << 10;

struct ReadFile {
  FileInfo info;
  std::string content;
};

// Makes 5 system calls on the file.
Result<ReadFile> map_library(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_descriptor(path, O_RDONLY));
  ASSIGN_OR_RETURN(std::string content, read_descriptor(file, path, 0, kElfHeaderSize));
  ASSIGN_OR_RETURN(const FileInfo info, stat_descriptor(file, path));
  void* mapping = mmap(nullptr, info.size, PROT_READ, MAP_PRIVATE, file.get_value(), 0);
  if (mapping == MAP_FAILED) return make_system_error("map", path);
  const absl::Cleanup unmap = [&] { munmap(mapping, info.size); };
  // Returns an error where an access would raise SIGBUS. Linux before 5.14 gives EINVAL.
  if (madvise(mapping, info.size, MADV_POPULATE_READ) != 0 && errno != EINVAL)
    return make_system_error("read the mapping of", path);
  content.append(std::string_view(static_cast<const char*>(mapping), info.size),
                 std::min<size_t>(content.size(), info.size));
  RETURN_IF_ERROR(close_descriptor(std::move(file), path));
  return ReadFile{info, std::move(content)};
}

// Makes 6 system calls.
Result<ReadFile> read_bytecode(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_descriptor(path, O_RDONLY));
  ASSIGN_OR_RETURN(const FileInfo info, stat_descriptor(file, path));
  ASSIGN_OR_RETURN(const FileInfo second_info, stat_descriptor(file, path));
  if (second_info != info) return make_error(kWrongAnswer, "{} changed while it was open", path);
  ASSIGN_OR_RETURN(const std::string content, read_descriptor(file, path, 0, info.size + 1));
  ASSIGN_OR_RETURN(const std::string excess, read_descriptor(file, path, content.size(), 1));
  RETURN_IF_ERROR(close_descriptor(std::move(file), path));
  return ReadFile{info, content + excess};
}

Result<FileDescriptor> open_for_reading(const std::string& path) {
  return open_descriptor(path, O_RDONLY);
}

Status check_miss(TaskCalls& calls, size_t package, std::string_view relative_path,
                  const auto& system_call) {
  const std::string path = calls.get_current_path(package, relative_path);
  const auto result = calls.time_call(1, [&] { return system_call(path); });
  if (has_error(result, ErrorCode::kNotFound)) return {};
  if (!result) return make_error(result.error());
  return make_error(kWrongAnswer, "{} exists, expected ENOENT", path);
}

Status check_stat(TaskCalls& calls, size_t package, const std::string& relative_path) {
  return calls.check_package_file(package, relative_path, 1, stat_path,
                                  [](const FileInfo& info, const StudioFile& expected) {
                                    return clear_directory_size(info) == expected.info;
                                  });
}

Status check_read(TaskCalls& calls, size_t package, const std::string& relative_path,
                  size_t system_call_count, Result<ReadFile> (*read)(const std::string&)) {
  const auto matches = [&](const ReadFile& file, const StudioFile& expected) {
    return file.info == expected.info && file.content.size() == expected.content.size &&
           calls.get_tree().get_pattern().matches_content(expected.content, 0, file.content);
  };
  RETURN_IF_ERROR(
      calls.check_package_file(package, relative_path, system_call_count, read, matches));
  calls.get_report().read_bytes +=
      calls.get_tree().get_version(package, 0).at(relative_path).content.size;
  return {};
}

Status list_search_paths(TaskCalls& calls, const std::string& relative_path) {
  const auto matches = [](const std::vector<std::string>& names, const StudioFile& expected) {
    return names == expected.names;
  };
  for (size_t package = 0; package < kPackageCount; ++package) {
    RETURN_IF_ERROR(check_stat(calls, package, relative_path));
    RETURN_IF_ERROR(
        calls.check_package_file(package, relative_path, 5, list_sorted_names, matches));
  }
  return {};
}

Status resolve_versions(TaskCalls& calls) {
  for (size_t package = 0; package < kPackageCount; ++package) {
    RETURN_IF_ERROR(calls.check_release_time(package));
    RETURN_IF_ERROR(calls.check_release_markers(package));
  }
  return {};
}

// The loader tries the subdirectories of a search path only until it knows that they are absent.
Status probe_loader_paths(TaskCalls& calls, size_t package) {
  RETURN_IF_ERROR(check_miss(calls, package, "/bin/renderer", stat_path));
  for (const std::string subdirectory : kLoaderSubdirectories) {
    RETURN_IF_ERROR(check_miss(calls, package, subdirectory + "/lib0.so.1", open_for_reading));
    RETURN_IF_ERROR(check_miss(calls, package, subdirectory, stat_path));
  }
  return check_stat(calls, package, "/lib");
}

// Package N has library N.
Status load_libraries(TaskCalls& calls) {
  for (size_t package = 0; package < kPackageCount; ++package)
    RETURN_IF_ERROR(probe_loader_paths(calls, package));
  for (size_t library = 0; library < kPackageCount + kSystemLibraryCount; ++library) {
    const std::string path = get_library_path(library);
    for (size_t package = 0; package < std::min(library, kPackageCount); ++package)
      RETURN_IF_ERROR(check_miss(calls, package, path, open_for_reading));
    if (library < kPackageCount) RETURN_IF_ERROR(check_read(calls, library, path, 5, map_library));
  }
  return {};
}

Status import_package(TaskCalls& calls, size_t package) {
  const std::string directory = get_python_package_path(package);
  for (const char* suffix : kExtensionSuffixes)
    RETURN_IF_ERROR(check_miss(calls, package, directory + "/__init__" + suffix, stat_path));
  for (const char* module_name : kPythonModuleNames) {
    RETURN_IF_ERROR(check_stat(calls, package, directory));
    RETURN_IF_ERROR(check_stat(calls, package, get_source_path(package, module_name)));
    RETURN_IF_ERROR(
        check_read(calls, package, get_bytecode_path(package, module_name), 6, read_bytecode));
  }
  return {};
}

// Python lists each search path once, and validates that listing with a stat in every import.
Status import_modules(TaskCalls& calls) {
  RETURN_IF_ERROR(list_search_paths(calls, "/python"));
  for (size_t index = 0; index < kPackageCount + kStandardModuleCount; ++index) {
    for (size_t package = 0; package < std::min(index + 1, kPackageCount); ++package)
      RETURN_IF_ERROR(check_stat(calls, package, "/python"));
    if (index < kPackageCount) RETURN_IF_ERROR(import_package(calls, index));
  }
  return {};
}

Status read_tiles(TaskCalls& calls, size_t texture, Random& random) {
  const StudioTree& tree = calls.get_tree();
  const StudioFile& expected = tree.get_texture(texture);
  const std::string path = calls.get_mount_point() + tree.get_texture_path(texture);
  ASSIGN_OR_RETURN(const FileInfo info, calls.time_call(1, [&] { return stat_path(path); }));
  ASSIGN_OR_RETURN(FileDescriptor file, calls.time_call(1, [&] { return open_for_reading(path); }));
  ASSIGN_OR_RETURN(const FileInfo open_info,
                   calls.time_call(1, [&] { return stat_descriptor(file, path); }));
  if (info != expected.info || open_info != expected.info)
    return make_error(kWrongAnswer, "{} has a wrong inode, type or size", path);
  for (size_t index = 0; index <= kTilesPerTexture; ++index) {
    const FileRange range =
        index == 0 ? FileRange{0, kTextureHeaderSize}
                   : FileRange{random() % (info.size - kTextureTileSize), kTextureTileSize};
    ASSIGN_OR_RETURN(const std::string data, calls.time_call(1, [&] {
      return read_descriptor(file, path, range.offset, range.length);
    }));
    if (data.size() != range.length ||
        !tree.get_pattern().matches_content(expected.content, range.offset, data)) {
      return make_error(kWrongAnswer, "{} has wrong content at offset {}", path, range.offset);
    }
    calls.get_report().read_bytes += data.size();
  }
  return calls.time_call(1, [&] { return close_descriptor(std::move(file), path); });
}

}  // namespace

Status launch_programs(TaskCalls& calls) {
  return calls.time_phase(Metric::kLaunch, [&]() -> Status {
    RETURN_IF_ERROR(calls.time_phase(Metric::kVersions, [&] { return resolve_versions(calls); }));
    RETURN_IF_ERROR(calls.time_phase(Metric::kLibraries, [&] { return load_libraries(calls); }));
    RETURN_IF_ERROR(calls.time_phase(Metric::kImports, [&] { return import_modules(calls); }));
    return calls.time_phase(Metric::kPlugins, [&] { return list_search_paths(calls, "/plugins"); });
  });
}

Status read_texture_tiles(TaskCalls& calls, Random random) {
  const ZipfDistribution textures(kStudioTextureCount);
  return calls.time_phase(Metric::kTileReads, [&]() -> Status {
    for (size_t count = 0; count < kTexturesPerTask; ++count)
      RETURN_IF_ERROR(read_tiles(calls, textures.choose_index(random), random));
    return {};
  });
}

}  // namespace reelfs::bench
