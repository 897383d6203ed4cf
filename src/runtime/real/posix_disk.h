#pragma once

#include <filesystem>

#include "runtime/disk.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs {

// The directory tree below `root`, which must exist. New files are private to their owner.
class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(std::filesystem::path root) : root_(std::move(root)) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status remove_file(const std::string& path) override;
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status create_directory(const std::string& path) override;
  Status remove_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<DiskUsage> get_usage() override;
  RootId get_root_id() override;
  Status lock_root() override;
  void unlock_root() override;
  DiskMonitor& get_monitor() override { return *monitor_; }

 private:
  [[nodiscard]] std::string resolve_path(const std::string& path) const { return root_ / path; }
  // The arguments of openat and similar calls.
  [[nodiscard]] int get_base_descriptor() const;
  [[nodiscard]] std::string get_relative_path(const std::string& path) const;

  std::filesystem::path root_;
  // Open after lock_root.
  FileDescriptor root_descriptor_;
  // Shared with the open files.
  std::shared_ptr<DiskMonitor> monitor_ = std::make_shared<DiskMonitor>();
};

}  // namespace reelfs
