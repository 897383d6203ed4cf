#include "bench/task/studio_tree.h"

#include <filesystem>

#include "base/hash.h"
#include "bench/distributions.h"
#include "bench/system_calls.h"

namespace reelfs::bench {
namespace {

constexpr size_t kStudioSequenceCount = 8;
constexpr uint64_t kLibrarySize = 128 << 10;
constexpr uint64_t kModuleSize = 14'000;
constexpr uint64_t kTextureSize = 8 << 20;
constexpr const char* kTextureDirectory = "/shows/feature/assets/environment/forest/textures";

Status create_all_directories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return make_system_error("create", path, error.value());
  return {};
}

Status verify_output(const std::string& path, const ContentPattern& pattern, FileContent expected) {
  BlockReader reader;
  uint64_t offset = 0;
  while (!reader.is_finished()) {
    ASSIGN_OR_RETURN(const std::string block, reader.read_next_block(path));
    if (!pattern.matches_content(expected, offset, block))
      return make_error(kWrongAnswer, "{} has wrong content after offset {}", path, offset);
    offset += block.size();
  }
  if (offset == expected.size) return {};
  return make_error(kWrongAnswer, "{} has size {}, expected {}", path, offset, expected.size);
}

}  // namespace

std::string get_marker_name(uint64_t version) { return fmt::format("1.{}.released", version); }

std::string get_library_path(size_t library) { return fmt::format("/lib/lib{}.so.1", library); }

std::string get_python_package_path(size_t package) {
  return fmt::format("/python/module{}", package);
}

std::string get_source_path(size_t package, std::string_view module_name) {
  return fmt::format("{}/{}.py", get_python_package_path(package), module_name);
}

std::string get_bytecode_path(size_t package, std::string_view module_name) {
  return fmt::format("{}/__pycache__/{}.cpython-311.pyc", get_python_package_path(package),
                     module_name);
}

void StudioTree::set_top_directory(const std::string& name, uint64_t content_seed) {
  top_path_ = '/' + name;
  content_seed_ = content_seed;
}

std::string StudioTree::get_package_path(size_t package) const {
  return fmt::format("{}/software/packages/linux/package{}", top_path_, package);
}

std::string StudioTree::get_texture_path(size_t texture) const {
  return fmt::format("{}{}/color.{}.tx", top_path_, kTextureDirectory, texture);
}

std::string StudioTree::get_sequence_path(size_t sequence) const {
  return fmt::format("{}/shows/feature/production/sequences/sequence{}", top_path_, sequence);
}

std::string StudioTree::get_shot_path(size_t shot, uint64_t move_count) const {
  return fmt::format("{}/shot{}", get_sequence_path((shot + move_count % 2) % kStudioSequenceCount),
                     shot);
}

std::string StudioTree::get_output_path(size_t shot, uint64_t move_count) const {
  return get_shot_path(shot, move_count) + "/render";
}

const PackageVersion& StudioTree::get_version(size_t package, uint64_t version) const {
  const std::scoped_lock lock(packages_[package].mutex);
  return *packages_[package].versions.at(version);
}

Status StudioTree::create_directories(const std::string& mount_point) const {
  for (size_t package = 0; package < kPackageCount; ++package)
    RETURN_IF_ERROR(create_all_directories(mount_point + get_package_path(package)));
  for (size_t sequence = 0; sequence < kStudioSequenceCount; ++sequence)
    RETURN_IF_ERROR(create_all_directories(mount_point + get_sequence_path(sequence)));
  return create_all_directories(mount_point + top_path_ + kTextureDirectory);
}

Result<StudioFile> StudioTree::write_file(const std::string& mount_point, const std::string& path,
                                          uint64_t size) const {
  const FileContent content{mix_seeds(content_seed_, compute_crc32c(path)), size};
  ASSIGN_OR_RETURN(const WrittenPath file,
                   write_path(mount_point + path, pattern_, content, CreateMode::kExclusive));
  return StudioFile{{file.inode, FileType::kRegular, size}, content};
}

Status StudioTree::create_texture(const std::string& mount_point, size_t texture) {
  ASSIGN_OR_RETURN(textures_[texture],
                   write_file(mount_point, get_texture_path(texture), kTextureSize));
  return {};
}

Status StudioTree::create_shot(const std::string& mount_point, size_t shot) {
  RETURN_IF_ERROR(create_path(mount_point + get_shot_path(shot, 0), FileType::kDirectory, {}));
  ASSIGN_OR_RETURN(shots_[shot].output_inode,
                   create_path(mount_point + get_output_path(shot, 0), FileType::kDirectory, {}));
  return {};
}

Result<PackageVersion> StudioTree::write_version(const std::string& mount_point, size_t package,
                                                 uint64_t version) const {
  // A directory has size 0. The order puts it before its entries, and sorts those.
  std::map<std::string, uint64_t> sizes = {
      {"", 0},
      {"/bin", 0},
      {"/lib", 0},
      {get_library_path(package), kLibrarySize},
      {"/plugins", 0},
      {fmt::format("/plugins/format{}.imageio.so", version), kModuleSize},
      {"/python", 0},
      {get_python_package_path(package), 0},
      {get_python_package_path(package) + "/__pycache__", 0}};
  for (const char* module_name : kPythonModuleNames) {
    sizes[get_source_path(package, module_name)] = kModuleSize;
    sizes[get_bytecode_path(package, module_name)] = kModuleSize;
  }
  PackageVersion files;
  for (const auto& [relative_path, size] : sizes) {
    const std::string path =
        fmt::format("{}/1.{}{}", get_package_path(package), version, relative_path);
    StudioFile& file = files[relative_path];
    if (size > 0) {
      ASSIGN_OR_RETURN(file, write_file(mount_point, path, size));
    } else {
      file.info.type = FileType::kDirectory;
      ASSIGN_OR_RETURN(file.info.inode, create_path(mount_point + path, file.info.type, {}));
    }
    if (relative_path.empty()) continue;
    const size_t slash_index = relative_path.rfind('/');
    files[relative_path.substr(0, slash_index)].names.push_back(
        relative_path.substr(slash_index + 1));
  }
  return files;
}

Status StudioTree::release_package(const std::string& mount_point, size_t package) {
  Package& state = packages_[package];
  const uint64_t version = state.versions.size();
  const std::string directory = mount_point + get_package_path(package) + '/';
  ASSIGN_OR_RETURN(const int64_t previous_time, read_modification_time(directory));
  ASSIGN_OR_RETURN(PackageVersion files, write_version(mount_point, package, version));
  {
    const std::scoped_lock lock(state.mutex);
    state.versions.push_back(std::make_unique<const PackageVersion>(std::move(files)));
  }
  const std::string link = directory + "current";
  RETURN_IF_ERROR(create_path(link + ".new", FileType::kSymlink, fmt::format("1.{}", version)));
  state.releases.started = version;
  RETURN_IF_ERROR(create_path(directory + get_marker_name(version), FileType::kRegular, {}));
  RETURN_IF_ERROR(rename_path(link + ".new", link));
  state.releases.acknowledged = version;
  // A file system with coarse times can keep the previous one. The marker's time cannot be cached.
  ASSIGN_OR_RETURN(const int64_t new_time,
                   read_modification_time(directory + get_marker_name(version)));
  if (new_time > previous_time) state.outdated_time = previous_time;
  return {};
}

Status StudioTree::move_shot(const std::string& mount_point, size_t shot) {
  ChangeCounter& moves = shots_[shot].moves;
  const uint64_t move_count = moves.acknowledged + 1;
  moves.started = move_count;
  RETURN_IF_ERROR(rename_path(mount_point + get_shot_path(shot, move_count - 1),
                              mount_point + get_shot_path(shot, move_count)));
  moves.acknowledged = move_count;
  return {};
}

void StudioTree::record_output(size_t shot, const std::string& name,
                               std::optional<FileContent> content) {
  const std::scoped_lock lock(shots_[shot].mutex);
  if (content) {
    shots_[shot].outputs[name] = *content;
  } else {
    shots_[shot].outputs.erase(name);
  }
}

Status StudioTree::verify_shot(const std::string& mount_point, size_t shot) {
  const std::scoped_lock lock(shots_[shot].mutex);
  const std::string directory = mount_point + get_output_path(shot, get_moves(shot).acknowledged);
  std::vector<std::string> expected_names;
  for (const auto& [name, content] : shots_[shot].outputs) {
    expected_names.push_back(name);
    RETURN_IF_ERROR(verify_output(fmt::format("{}/{}", directory, name), pattern_, content));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_sorted_names(directory));
  if (names == expected_names) return {};
  return make_error(kWrongAnswer,
                    "{} differs from the acknowledged entries: count={} expected_count={}",
                    directory, names.size(), expected_names.size());
}

}  // namespace reelfs::bench
