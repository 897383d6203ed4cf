#pragma once

#include <map>
#include <optional>
#include <utility>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "runtime/simulated/file_content.h"
#include "runtime/simulated/hard_disk_model.h"

namespace reelfs {

// The files of a disk at one instant, including unsynced changes.
struct DiskImage {
  // Directories have no content.
  std::map<std::string, std::optional<FileContent>> entries;
};

class SimulatedDisk final : public Disk {
 public:
  static constexpr uint64_t kDefaultCapacity = uint64_t{1} << 40;

  explicit SimulatedDisk(Random& random) : random_(random) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status remove_file(const std::string& path) override;
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status create_directory(const std::string& path) override;
  Status remove_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<DiskUsage> get_usage() override;
  // Fails while it is the data directory of a live process.
  Status lock_root() override;
  // The durations come from SimulatedWorkerPool.
  DiskMonitor& get_monitor() override { return *monitor_; }
  // Called when a process starts.
  void reset_monitor() { monitor_ = std::make_unique<DiskMonitor>(); }

  // The maximum delay before a work item, and again after one that syncs.
  void set_latency(Duration latency) { latency_ = latency; }
  [[nodiscard]] Duration get_latency() const { return latency_; }
  // With a model, a work item also waits for its reads and syncs, and for those of earlier items.
  void set_hard_disk_model(const std::optional<HardDiskModel::Parameters>& parameters) {
    hard_disk_model_ = parameters ? std::make_unique<HardDiskModel>(*parameters) : nullptr;
  }
  // Returns nullptr if the disk has no model.
  [[nodiscard]] HardDiskModel* get_hard_disk_model() const { return hard_disk_model_.get(); }
  // See SimulatedHost::set_disk_stalled.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Growth beyond `total_bytes` fails with kNoSpace.
  void set_capacity(uint64_t total_bytes) { capacity_ = total_bytes; }
  [[nodiscard]] uint64_t get_used_bytes() const;
  // The next sync_data fails, and either tears its data or leaves it only in clean pages.
  void set_next_sync_failing(bool is_failing) { is_next_sync_failing_ = is_failing; }
  // Reads of the files whose path starts with `path_prefix` fail with `code`, if it is set.
  void set_read_error(std::optional<ErrorCode> code, std::string path_prefix = "") {
    read_error_ = code;
    unreadable_path_prefix_ = std::move(path_prefix);
  }
  // A range of a file whose reads fail with kIoError.
  struct BadSector {
    std::string path;
    uint64_t offset = 0;
    uint64_t length = 512;
    // If set, reads succeed until File::drop_cached_range.
    bool is_cached = false;
  };
  void set_bad_sector(BadSector sector) { bad_sector_ = std::move(sector); }
  // Calls `callback` once, at the start of the next sync_data or sync_directory.
  void call_before_next_sync(Callback callback) { before_next_sync_ = std::move(callback); }
  // While offline, every call fails and has no effect.
  void set_offline(bool is_offline) { is_offline_ = is_offline; }
  // While set, open_file fails with kUnavailable.
  void set_descriptor_shortage(bool has_shortage) { has_descriptor_shortage_ = has_shortage; }
  // Inverts one durable byte. Returns false if the file has no byte at `offset`.
  bool corrupt_byte(const std::string& path, uint64_t offset);
  [[nodiscard]] std::vector<std::string> list_file_paths() const;
  // Each write counts with the whole 4 KiB pages that it touches.
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] uint64_t get_sync_count() const { return sync_count_; }

  // The effect of a power loss. Without `fate`, one is drawn for each file.
  void discard_unsynced_data(std::optional<UnsyncedDataFate> fate = std::nullopt);
  [[nodiscard]] DiskImage copy_image() const;
  void restore_image(const DiskImage& image);
  void wipe_content() { restore_image({}); }

 private:
  friend class SimulatedHost;
  class OpenFile;
  // Directories map to nullptr.
  using Entries = std::map<std::string, std::shared_ptr<FileContent>>;

  // An atomic change of the entries that is not durable yet. Either path may be empty.
  struct EntryChange {
    void apply_to(Entries& entries) const;

    std::string removed_path;
    std::string added_path;
    std::shared_ptr<FileContent> content;
  };

  [[nodiscard]] Status check_online() const;
  [[nodiscard]] Status check_directory(const std::string& path) const;
  Result<std::shared_ptr<FileContent>> find_file(const std::string& path) const;
  // Accounts for a change of the size of `content`, or fails if it does not fit.
  Status reserve_size(const FileContent& content, uint64_t new_size);
  Status begin_sync();
  void change_entries(EntryChange change);

  Random& random_;
  std::unique_ptr<DiskMonitor> monitor_ = std::make_unique<DiskMonitor>();
  Entries entries_;
  Entries durable_entries_;
  std::vector<EntryChange> unsynced_changes_;
  uint64_t capacity_ = kDefaultCapacity;
  // Caches get_used_bytes, which is called for every write. Any change of the entries resets it.
  mutable std::optional<uint64_t> used_bytes_;
  uint64_t sync_count_ = 0;
  bool is_locked_ = false;
  uint64_t written_bytes_ = 0;
  bool is_next_sync_failing_ = false;
  std::optional<ErrorCode> read_error_;
  std::string unreadable_path_prefix_;
  BadSector bad_sector_;
  bool is_offline_ = false;
  bool has_descriptor_shortage_ = false;
  Duration latency_ = 300us;
  std::unique_ptr<HardDiskModel> hard_disk_model_;
  bool is_stalled_ = false;
  Callback before_next_sync_;
};

}  // namespace reelfs
