#include "storage/prefetching_table_factory.h"

#include <rocksdb/advanced_cache.h>

#include "runtime/real/boot_clock.h"

namespace reelfs::storage {
namespace {

class PrefetchingTableFactory final : public rocksdb::TableFactory {
 public:
  PrefetchingTableFactory(const rocksdb::BlockBasedTableOptions& options, TimePoint deadline)
      : inner_(rocksdb::NewBlockBasedTableFactory(options)),
        cache_(options.block_cache),
        deadline_(deadline) {}

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read_options,
                                 const rocksdb::TableReaderOptions& reader_options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t file_size, std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool prefetches_partitions) const override {
    return inner_->NewTableReader(read_options, reader_options, std::move(file), file_size, reader,
                                  prefetches_partitions || should_prefetch());
  }

  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return inner_->NewTableBuilder(options, file);
  }
  [[nodiscard]] std::unique_ptr<TableFactory> Clone() const override {
    return std::make_unique<PrefetchingTableFactory>(
        *inner_->GetOptions<rocksdb::BlockBasedTableOptions>(), deadline_);
  }
  [[nodiscard]] const char* Name() const override { return "PrefetchingTable"; }
  [[nodiscard]] const Customizable* Inner() const override { return inner_.get(); }
  [[nodiscard]] bool IsInstanceOf(const std::string& name) const override {
    return name == Name() || inner_->IsInstanceOf(name);
  }
  [[nodiscard]] bool IsDeleteRangeSupported() const override {
    return inner_->IsDeleteRangeSupported();
  }

 private:
  // A sharded cache starts to evict before its usage reaches its capacity.
  [[nodiscard]] bool should_prefetch() const {
    return read_boot_clock() < deadline_ && cache_->GetUsage() < cache_->GetCapacity() / 8 * 7;
  }

  std::unique_ptr<rocksdb::TableFactory> inner_;
  std::shared_ptr<rocksdb::Cache> cache_;
  TimePoint deadline_;
};

}  // namespace

std::shared_ptr<rocksdb::TableFactory> make_prefetching_table_factory(
    const rocksdb::BlockBasedTableOptions& options, Duration timeout) {
  return std::make_shared<PrefetchingTableFactory>(options, read_boot_clock() + timeout);
}

}  // namespace reelfs::storage
