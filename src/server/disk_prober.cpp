#include "server/disk_prober.h"

#include "chunk/store/segment_files.h"
#include "server/node_options.h"

namespace reelfs::server {
namespace {

constexpr Duration kDiskProbeInterval = 200ms;
constexpr size_t kDiskProbeBytes = 4096;

// Reads a random block of a random file in `directory` whose name ends with `suffix`.
Status read_random_block(Disk& disk, const std::string& directory, std::string_view suffix,
                         uint64_t random_value) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_directory(directory));
  std::erase_if(names, [&](const std::string& name) { return !name.ends_with(suffix); });
  if (names.empty()) return {};
  const std::string path = fmt::format("{}/{}", directory, names[random_value % names.size()]);
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, OpenMode::kExisting));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  if (size > 0) RETURN_IF_ERROR(file->read_at(random_value / names.size() % size, kDiskProbeBytes));
  return {};
}

Status sync_probe_file(Disk& disk) {
  const std::string path = fmt::format("{}/probe", chunk::kSegmentDirectory);
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                   disk.open_file(path, OpenMode::kCreateIfMissing));
  const std::string_view content = "probe";
  Status status = file->write_at(0, {&content, 1}).and_then([&] { return file->sync_data(); });
  RETURN_IF_ERROR(disk.remove_file(path));
  return status;
}

}  // namespace

Task<> probe_faulty_disk_forever(Disk& disk, WorkerPool& pool) {
  while (true) {
    co_await sleep_for(kDiskProbeInterval);
    if (!is_disk_faulty(disk.get_monitor().get_condition())) continue;
    // The disk itself reports durations and errors to its monitor.
    co_await run_blocking(pool, [&disk, random_value = get_loop().generate_random()] {
      static_cast<void>(read_random_block(disk, kStoreDirectory, ".sst", random_value));
      static_cast<void>(read_random_block(disk, kStoreDirectory, ".blob", random_value));
      static_cast<void>(
          read_random_block(disk, chunk::kSegmentDirectory, ".segment", random_value));
      return sync_probe_file(disk).has_value();
    });
  }
}

}  // namespace reelfs::server
