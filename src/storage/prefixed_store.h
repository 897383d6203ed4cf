#pragma once

#include <atomic>
#include <mutex>

#include "storage/key_value_store.h"

namespace reelfs::storage {

// The rows of `store` whose keys start with `prefix`, without that prefix. The keys that are passed
// to it must not start with the byte 0xff.
class PrefixedStore final : public KeyValueStore {
 public:
  using ErrorHandler = std::function<void(const Error&)>;

  // `on_error` runs on the thread of each commit or flush that fails, and of each read that
  // finds corruption.
  PrefixedStore(KeyValueStore& store, std::string prefix, ErrorHandler on_error = {})
      : store_(store), prefix_(std::move(prefix)), on_error_(std::move(on_error)) {}

  Result<std::optional<Bytes>> get_value(std::string_view key, ReadMode mode) override;
  Result<ScanPage> scan_rows(const ScanRequest& request, ReadMode mode) override;
  std::shared_ptr<KeyValueSnapshot> create_snapshot() override;
  std::unique_ptr<KeyValueBatch> create_batch() override;
  Status flush_to_disk() override { return report_write_error(store_.flush_to_disk()); }
  uint64_t estimate_byte_count(std::string_view begin, std::string_view end) override;

  Status erase_all_rows();
  // No batch commits after this has returned.
  // Reads fail too, because another object may change the rows.
  void refuse_writes();

 private:
  class Batch;

  // Returns `status`.
  Status report_write_error(Status status);
  template <typename T>
  Result<T> check_read(Result<T> result) const;

  KeyValueStore& store_;
  const std::string prefix_;
  const ErrorHandler on_error_;
  std::mutex commit_mutex_;
  std::atomic<bool> refuses_writes_ = false;
};

}  // namespace reelfs::storage
