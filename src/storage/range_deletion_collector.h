#pragma once

#include <rocksdb/table_properties.h>

namespace reelfs::storage {

// Marks every table file that has a range deletion for compaction, until the deletion reaches the
// last level. RocksDB weighs it as one row, and would keep the rows of a removed replica for weeks.
class RangeDeletionCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new Collector();
  }
  [[nodiscard]] const char* Name() const override { return kName; }

 private:
  static constexpr const char* kName = "RangeDeletionCollector";

  class Collector final : public rocksdb::TablePropertiesCollector {
   public:
    rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
                               rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                               uint64_t /*file_size*/) override {
      has_range_deletion_ |= type == rocksdb::kEntryRangeDeletion;
      return {};
    }
    rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
    [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
      return {};
    }
    [[nodiscard]] const char* Name() const override { return kName; }
    [[nodiscard]] bool NeedCompact() const override { return has_range_deletion_; }

   private:
    bool has_range_deletion_ = false;
  };
};

}  // namespace reelfs::storage
