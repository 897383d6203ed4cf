// The loss marks that a client's death would require. See journal/design/loss-marks.md.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/result.h"
#include "client/file/file_authority.h"
#include "protocol/lost_range.h"
#include "protocol/types.h"
#include "runtime/task.h"

namespace reelfs::client {

class Client;

// What another session needs to store a mark.
struct MarkRecord {
  InodeId inode;
  Capability capability;
  UserId user;
  GroupId group;
  OpenToken token;
  LossMark mark;
};

// Has an entry for each file with a buffered write or a pending mark. It has no pointers, so that
// another process can map it. Default initialization touches no entry.
class MarkTable {  // NOLINT(cppcoreguidelines-pro-type-member-init)
 public:
  static constexpr uint32_t kCapacity = 1 << 16;

  // Returns the index of the entry, unless the table is full.
  std::optional<uint32_t> add_entry(const MarkRecord& record);
  void extend_entry(uint32_t index, LossMark mark);
  void remove_entry(uint32_t index);

  [[nodiscard]] bool is_empty() const { return entry_count_ == 0; }
  [[nodiscard]] std::vector<MarkRecord> list_records() const;

 private:
  // Each field is valid by itself, because the process can die between any two stores.
  struct Entry {
    // 0 while the entry is free or incomplete.
    uint64_t inode;
    uint64_t capability;
    uint32_t user;
    uint32_t group;
    uint64_t token_session;
    uint64_t token_signature;
    uint8_t token_access_mask;
    uint64_t begin;
    uint64_t end;
    uint64_t change_counter;
    uint32_t next_free_index;
  };

  std::atomic<uint32_t> entry_count_ = 0;
  // The entries from this index on have never been used.
  std::atomic<uint32_t> used_index_end_ = 0;
  uint32_t first_free_index_ = 0;
  std::array<Entry, kCapacity> entries_;
};

// Owns at most one entry in the MarkTable of a client, if that has one.
class MarkRegistration {
 public:
  explicit MarkRegistration(Client& client) : client_(client) {}
  MarkRegistration(const MarkRegistration&) = delete;
  MarkRegistration& operator=(const MarkRegistration&) = delete;
  ~MarkRegistration() { remove_entry(); }

  // `file` has the newest known attributes.
  void add_range(LostRange range, const Attributes& file, const FileAuthority& writer);
  void remove_entry();
  // True if the table was full for a range since the last remove_entry.
  [[nodiscard]] bool has_omitted_range() const { return has_omitted_range_; }

 private:
  Client& client_;
  std::optional<uint32_t> index_;
  bool has_omitted_range_ = false;
};

// Stores the marks of another process, in a new session.
Task<Status> store_mark_records(Client& client, std::vector<MarkRecord> records);

}  // namespace reelfs::client
