#include "storage/prefixed_store.h"

namespace reelfs::storage {
namespace {

std::string prepend_prefix(std::string_view prefix, std::string_view key) {
  std::string result;
  result.reserve(prefix.size() + key.size());
  result.append(prefix).append(key);
  return result;
}

template <typename Scan>
Result<ScanPage> scan_behind_prefix(const std::string& prefix, ScanRequest request,
                                    Scan scan_rows) {
  request.begin.insert(0, prefix);
  request.end.insert(0, prefix);
  ASSIGN_OR_RETURN(ScanPage page, scan_rows(request));
  for (Row& row : page.rows) row.key.erase(0, prefix.size());
  return page;
}

class PrefixedSnapshot final : public KeyValueSnapshot {
 public:
  PrefixedSnapshot(std::shared_ptr<KeyValueSnapshot> snapshot, std::string prefix)
      : snapshot_(std::move(snapshot)), prefix_(std::move(prefix)) {}

  Result<ScanPage> scan_rows(const ScanRequest& request) override {
    return scan_behind_prefix(
        prefix_, request, [this](const ScanRequest& range) { return snapshot_->scan_rows(range); });
  }

 private:
  std::shared_ptr<KeyValueSnapshot> snapshot_;
  std::string prefix_;
};

}  // namespace

class PrefixedStore::Batch final : public KeyValueBatch {
 public:
  explicit Batch(PrefixedStore& owner) : owner_(owner), batch_(owner.store_.create_batch()) {}

  void put_value(std::string_view key, std::string_view value) override {
    batch_->put_value(prepend_prefix(owner_.prefix_, key), value);
  }
  void erase_row(std::string_view key) override {
    batch_->erase_row(prepend_prefix(owner_.prefix_, key));
  }
  void erase_range(std::string_view begin, std::string_view end) override {
    batch_->erase_range(prepend_prefix(owner_.prefix_, begin), prepend_prefix(owner_.prefix_, end));
  }
  Status commit_writes() override {
    const std::lock_guard lock(owner_.commit_mutex_);
    if (owner_.refuses_writes_) return make_error(ErrorCode::kUnavailable, "the store is closed");
    return owner_.report_write_error(batch_->commit_writes());
  }

 private:
  PrefixedStore& owner_;
  std::unique_ptr<KeyValueBatch> batch_;
};

template <typename T>
Result<T> PrefixedStore::check_read(Result<T> result) const {
  if (refuses_writes_) return make_error(ErrorCode::kUnavailable, "the store is closed");
  if (has_error(result, ErrorCode::kCorruptData) && on_error_) on_error_(result.error());
  return result;
}

Result<std::optional<Bytes>> PrefixedStore::get_value(std::string_view key, ReadMode mode) {
  return check_read(store_.get_value(prepend_prefix(prefix_, key), mode));
}

Result<ScanPage> PrefixedStore::scan_rows(const ScanRequest& request, ReadMode mode) {
  const auto scan_range = [&](const ScanRequest& range) { return store_.scan_rows(range, mode); };
  return check_read(scan_behind_prefix(prefix_, request, scan_range));
}

std::shared_ptr<KeyValueSnapshot> PrefixedStore::create_snapshot() {
  return std::make_shared<PrefixedSnapshot>(store_.create_snapshot(), prefix_);
}

std::unique_ptr<KeyValueBatch> PrefixedStore::create_batch() {
  return std::make_unique<Batch>(*this);
}

uint64_t PrefixedStore::estimate_byte_count(std::string_view begin, std::string_view end) {
  return store_.estimate_byte_count(prepend_prefix(prefix_, begin), prepend_prefix(prefix_, end));
}

Status PrefixedStore::erase_all_rows() {
  const ScanRequest request{.end = "\xff", .row_limit = 1};
  ASSIGN_OR_RETURN(const ScanPage page, scan_rows(request, ReadMode::kBlocking));
  if (page.rows.empty()) return {};
  Batch batch(*this);
  batch.erase_range(request.begin, request.end);
  return batch.commit_writes();
}

Status PrefixedStore::report_write_error(Status status) {
  if (!status && on_error_) on_error_(status.error());
  return status;
}

void PrefixedStore::refuse_writes() {
  const std::lock_guard lock(commit_mutex_);
  refuses_writes_ = true;
}

}  // namespace reelfs::storage
