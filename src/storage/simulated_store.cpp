#include "storage/simulated_store.h"

#include <map>

#include "base/codec.h"
#include "base/hash.h"
#include "runtime/simulated/disk.h"
#include "runtime/test_hooks.h"

namespace reelfs::storage {
namespace {

constexpr uint64_t kSimulatedRewriteSlack = 16384;
// As with RocksDB, a compaction on a small disk needs at most this part of it.
constexpr uint64_t kSimulatedCompactionDiskDivisor = 32;
constexpr uint64_t kSimulatedRowOverheadBytes = 8;

using SimulatedRows = std::map<std::string, Bytes, std::less<>>;

// Erases [begin, end), then stores `value` at `begin` if it is set.
struct SimulatedWrite {
  std::string begin;
  std::string end;
  std::optional<Bytes> value;
};
using SimulatedWrites = std::vector<SimulatedWrite>;

// The file is a sequence of these, one for each flush.
struct SimulatedRecord {
  uint32_t checksum = 0;
  std::string writes;
};

std::string encode_simulated_record(const SimulatedWrites& writes) {
  std::string encoded = encode_value(writes);
  return encode_value(SimulatedRecord{compute_crc32c(encoded), std::move(encoded)});
}

ScanPage scan_simulated_rows(const SimulatedRows& rows, const ScanRequest& request) {
  ScanPage page;
  auto row = rows.lower_bound(request.begin);
  while (row != rows.end() && row->first < request.end &&
         page.append_row(row->first, row->second, request)) {
    ++row;
  }
  return page;
}

// The rows are in memory, but the corruption of SimulatedDisk::set_read_error applies to them.
Status check_simulated_checksums(File& file) {
  const Result<Bytes> result = file.read_at(0, 0);
  return has_error(result, ErrorCode::kCorruptData) ? make_error(result.error()) : Status();
}

class SimulatedSnapshot final : public KeyValueSnapshot {
 public:
  SimulatedSnapshot(std::shared_ptr<const SimulatedRows> rows, std::shared_ptr<File> file)
      : rows_(std::move(rows)), file_(std::move(file)) {}

  Result<ScanPage> scan_rows(const ScanRequest& request) override {
    RETURN_IF_ERROR(check_simulated_checksums(*file_));
    return scan_simulated_rows(*rows_, request);
  }

 private:
  std::shared_ptr<const SimulatedRows> rows_;
  std::shared_ptr<File> file_;
};

class SimulatedStore final : public KeyValueStore {
 public:
  SimulatedStore(Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  Status recover_rows() {
    ASSIGN_OR_RETURN(file_, disk_.open_file(path_, OpenMode::kCreateIfMissing));
    ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
    ASSIGN_OR_RETURN(const Bytes content, file_->read_at(0, size));
    Decoder decoder(content.get_view());
    while (true) {
      const auto record = decoder.read_new_value<SimulatedRecord>();
      if (!decoder.is_valid() || compute_crc32c(record.writes) != record.checksum) break;
      const auto writes = decode_value<SimulatedWrites>(record.writes);
      if (!writes) break;
      apply_writes(*writes);
      file_size_ = size - decoder.get_remaining_input().size();
    }
    RETURN_IF_ERROR(file_->set_size(file_size_));
    // A failed sync can leave records only in clean pages.
    const std::string_view records = content.get_view().substr(0, file_size_);
    RETURN_IF_ERROR(file_->write_at(0, {&records, 1}));
    RETURN_IF_ERROR(file_->sync_data());
    return disk_.sync_directory("");
  }

  Result<std::optional<Bytes>> get_value(std::string_view key, ReadMode mode) override {
    if (is_cache_miss(mode)) return make_error(kCacheMissCode);
    RETURN_IF_ERROR(check_simulated_checksums(*file_));
    const auto row = rows_->find(key);
    if (row == rows_->end()) return std::nullopt;
    return row->second;
  }

  Result<ScanPage> scan_rows(const ScanRequest& request, ReadMode mode) override {
    if (is_cache_miss(mode)) return make_error(kCacheMissCode);
    RETURN_IF_ERROR(check_simulated_checksums(*file_));
    return scan_simulated_rows(*rows_, request);
  }

  std::shared_ptr<KeyValueSnapshot> create_snapshot() override {
    return std::make_shared<SimulatedSnapshot>(rows_, file_);
  }

  std::unique_ptr<KeyValueBatch> create_batch() override { return std::make_unique<Batch>(*this); }

  Status flush_to_disk() override {
    if (unflushed_writes_.empty()) return {};
    if (file_size_ > 2 * live_byte_count_ + kSimulatedRewriteSlack) {
      Status status = rewrite_file();
      if (!has_error(status, ErrorCode::kNoSpace)) return status;
      static_cast<void>(disk_.remove_file(temporary_path_));
    }
    RETURN_IF_ERROR(write_record(*file_, file_size_, unflushed_writes_));
    return compact_if_space_is_low();
  }

  uint64_t estimate_byte_count(std::string_view begin, std::string_view end) override {
    return scan_simulated_rows(*rows_, {std::string(begin), std::string(end)}).byte_count;
  }

 private:
  class Batch final : public KeyValueBatch {
   public:
    explicit Batch(SimulatedStore& store) : store_(store) {}

    void put_value(std::string_view key, std::string_view value) override {
      writes_.push_back({std::string(key), get_successor_key(key), Bytes::copy_from(value)});
    }
    void erase_row(std::string_view key) override { erase_range(key, get_successor_key(key)); }
    void erase_range(std::string_view begin, std::string_view end) override {
      writes_.push_back({std::string(begin), std::string(end), std::nullopt});
    }
    Status commit_writes() override {
      // RocksDB refuses all writes after a compaction has read a corrupt file.
      if (Status status = check_simulated_checksums(*store_.file_);
          !status && should_force_path("storage.compaction_finds_corruption")) {
        return status;
      }
      if (should_force_path("storage.automatic_flush")) RETURN_IF_ERROR(store_.flush_to_disk());
      store_.apply_writes(writes_);
      store_.unflushed_writes_.insert(store_.unflushed_writes_.end(), writes_.begin(),
                                      writes_.end());
      return {};
    }

   private:
    SimulatedStore& store_;
    SimulatedWrites writes_;
  };

  static bool is_cache_miss(ReadMode mode) {
    return mode == ReadMode::kCacheOnly && should_force_path("storage.block_cache_miss");
  }

  void apply_writes(const SimulatedWrites& writes) {
    if (rows_.use_count() > 1) rows_ = std::make_shared<SimulatedRows>(*rows_);
    for (const SimulatedWrite& write : writes) {
      auto row = rows_->lower_bound(write.begin);
      for (; row != rows_->end() && row->first < write.end; row = rows_->erase(row)) {
        live_byte_count_ -= row->first.size() + row->second.size();
      }
      if (!write.value) continue;
      rows_->emplace_hint(row, write.begin, *write.value);
      live_byte_count_ += write.begin.size() + write.value->size();
    }
  }

  Status write_record(File& file, uint64_t offset, const SimulatedWrites& writes) {
    const std::string record = encode_simulated_record(writes);
    const std::string_view buffer = record;
    RETURN_IF_ERROR(file.write_at(offset, {&buffer, 1}));
    RETURN_IF_ERROR(file.sync_data());
    file_size_ = offset + record.size();
    unflushed_writes_.clear();
    return {};
  }

  // Replaces the file with one that holds only the live rows.
  Status rewrite_file() {
    SimulatedWrites writes;
    for (const auto& [key, value] : *rows_) writes.push_back({key, "", value});
    ASSIGN_OR_RETURN(auto file, disk_.open_file(temporary_path_, OpenMode::kCreateIfMissing));
    RETURN_IF_ERROR(file->set_size(0));
    RETURN_IF_ERROR(write_record(*file, 0, writes));
    RETURN_IF_ERROR(disk_.rename_file(temporary_path_, path_));
    file_ = std::move(file);
    return disk_.sync_directory("");
  }

  // Models RocksDbSpaceReclaimer. RocksDB frees its inputs piece by piece, so the disk's capacity
  // does not apply to the whole second copy that rewrite_file makes.
  Status compact_if_space_is_low() {
    auto* const disk = dynamic_cast<SimulatedDisk*>(&disk_);
    if (disk == nullptr) return {};
    ASSIGN_OR_RETURN(const DiskUsage usage, disk->get_usage());
    const uint64_t compacted_bytes = live_byte_count_ + kSimulatedRowOverheadBytes * rows_->size();
    if (file_size_ <= compacted_bytes + kSimulatedRewriteSlack + usage.available_bytes / 4 ||
        usage.available_bytes <
            std::min(compacted_bytes, usage.total_bytes / kSimulatedCompactionDiskDivisor)) {
      return {};
    }
    disk->set_capacity(usage.total_bytes + file_size_);
    const Status status = rewrite_file();
    disk->set_capacity(usage.total_bytes);
    return status;
  }

  Disk& disk_;
  const std::string path_;
  const std::string temporary_path_ = path_ + ".new";
  std::shared_ptr<File> file_;
  uint64_t file_size_ = 0;
  // Shared with snapshots, and copied on write.
  std::shared_ptr<SimulatedRows> rows_ = std::make_shared<SimulatedRows>();
  uint64_t live_byte_count_ = 0;
  SimulatedWrites unflushed_writes_;
};

}  // namespace

Result<std::unique_ptr<KeyValueStore>> open_simulated_store(Disk& disk, std::string path) {
  auto store = std::make_unique<SimulatedStore>(disk, std::move(path));
  RETURN_IF_ERROR(store->recover_rows());
  return store;
}

}  // namespace reelfs::storage
