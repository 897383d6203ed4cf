#pragma once

#include <optional>
#include <span>

#include "bench/protocol.h"
#include "bench/recorder.h"

namespace reelfs::bench {

// An order-independent summary of directory entries, which verifies a listing in constant memory.
struct ListingDigest {
  void add_entry(std::string_view name, InodeId inode);
  void remove_entry(std::string_view name, InodeId inode);
  void merge_from(const ListingDigest& other);
  friend bool operator==(const ListingDigest&, const ListingDigest&) = default;

  uint64_t entry_count = 0;
  uint64_t hash_sum = 0;
};

enum class RenameOutcome : uint8_t { kRenamed, kRejectedAsLoop, kFailed };

// Times each call of a session and compares its answer with the expected one. After a wrong answer
// or an error, which it records, a method returns false or nothing.
class CheckedSession {
 public:
  CheckedSession(std::unique_ptr<ProtocolSession> session, Recorder& recorder,
                 const ContentPattern& pattern)
      : session_(std::move(session)), recorder_(recorder), pattern_(pattern) {}

  // An absent `expected` requires that the entry does not exist.
  Task<bool> check_lookup(const EntryName& entry, std::optional<FileInfo> expected);
  Task<bool> walk_through_entry(const EntryName& entry);
  Task<bool> check_attributes(FileInfo expected);
  Task<bool> check_content(InodeId inode, FileContent expected);
  // `ranges` must lie within the file.
  Task<bool> check_ranges(InodeId inode, FileContent expected, std::span<const FileRange> ranges);
  // Requires that `entry` names a file with one of the contents in `candidates`.
  Task<bool> check_named_content(const EntryName& entry, std::span<const FileContent> candidates);
  Task<bool> check_symlink(InodeId inode, std::string_view expected);
  Task<bool> check_listing(InodeId directory, ListingDigest expected);
  // Also returns nothing, without recording a failure, if the entry does not exist.
  Task<std::optional<InodeId>> find_entry(const EntryName& entry, FileType expected_type);

  Task<std::optional<InodeId>> create_or_find_entry(const EntryName& entry, FileType type);
  Task<std::optional<InodeId>> create_entry(const EntryName& entry, FileType type,
                                            std::string_view symlink_target = {});
  Task<std::optional<WrittenFile>> write_new_file(const EntryName& entry, FileContent content);
  Task<RenameOutcome> rename_entry(const EntryName& source, const EntryName& destination,
                                   bool may_form_loop = false);
  // Records the call as Metric::kDelete.
  Task<bool> remove_file(const EntryName& entry);
  // Does not time `function`. `description` names it in a failure.
  Task<bool> run_on_mount(std::string_view description, MountFunction function);

  Task<std::unique_ptr<HeldFile>> create_unlinked_file(const EntryName& entry);
  // Appends the part of `content` from `offset` on, which must be the file's size.
  Task<bool> check_append(HeldFile& file, FileContent content, uint64_t offset);
  Task<bool> check_lock(HeldFile& file, FileLock lock, bool expects_grant);
  Task<bool> check_held_content(HeldFile& file, FileContent expected);

  Task<Status> close_session() { return session_->close_session(); }

  Recorder& get_recorder() { return recorder_; }
  // Returns false.
  bool report_violation(std::string message);

 private:
  Task<bool> check_any_content(InodeId inode, std::span<const FileContent> candidates);
  bool report_error(std::string_view call, const Error& error);

  std::unique_ptr<ProtocolSession> session_;
  Recorder& recorder_;
  const ContentPattern& pattern_;
};

}  // namespace reelfs::bench
