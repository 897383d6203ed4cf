#include "bench/checked_session.h"

#include <bitset>

#include "base/hash.h"
#include "bench/distributions.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

constexpr size_t kMaximumCandidateCount = 64;

std::string describe_call(std::string_view operation, const EntryName& entry) {
  return fmt::format("{} of '{}' in directory {}", operation, entry.name, entry.directory);
}

std::string describe_file(const std::optional<FileInfo>& file) {
  if (!file) return "no entry";
  return fmt::format("inode={} type={} size={}", file->inode, static_cast<int>(file->type),
                     file->size);
}

// True for the errors that contradict the acknowledged namespace, as opposed to a failure to serve.
bool is_wrong_answer(ErrorCode code) {
  return code == ErrorCode::kNotFound || code == ErrorCode::kAlreadyExists ||
         code == ErrorCode::kStaleInode || code == ErrorCode::kNotDirectory ||
         code == ErrorCode::kIsDirectory || code == ErrorCode::kNotEmpty ||
         code == ErrorCode::kInvalidArgument;
}

}  // namespace

void ListingDigest::add_entry(std::string_view name, InodeId inode) {
  merge_from({.entry_count = 1, .hash_sum = mix_seeds(compute_crc32c(name), inode.value)});
}

void ListingDigest::remove_entry(std::string_view name, InodeId inode) {
  ListingDigest removed;
  removed.add_entry(name, inode);
  entry_count -= removed.entry_count;
  hash_sum -= removed.hash_sum;
}

void ListingDigest::merge_from(const ListingDigest& other) {
  entry_count += other.entry_count;
  hash_sum += other.hash_sum;
}

bool CheckedSession::report_violation(std::string message) {
  recorder_.get_measurements().violations.add_failure(std::move(message));
  return false;
}

bool CheckedSession::report_error(std::string_view call, const Error& error) {
  std::string message = fmt::format("{} failed: {}", call, describe_error(error));
  if (is_wrong_answer(error.code)) return report_violation(std::move(message));
  recorder_.get_measurements().errors.add_failure(std::move(message));
  return false;
}

Task<bool> CheckedSession::check_lookup(const EntryName& entry, std::optional<FileInfo> expected) {
  const TimePoint start_time = get_loop().get_time();
  const Result<FileInfo> result = co_await session_->look_up_entry(entry);
  recorder_.record_call(start_time);
  std::optional<FileInfo> actual;
  if (result) {
    actual = clear_directory_size(*result);
  } else if (result.error().code != ErrorCode::kNotFound) {
    co_return report_error(describe_call("lookup", entry), result.error());
  }
  if (actual == expected) co_return true;
  co_return report_violation(fmt::format("{} returned {}, expected {}",
                                         describe_call("lookup", entry), describe_file(actual),
                                         describe_file(expected)));
}

Task<bool> CheckedSession::walk_through_entry(const EntryName& entry) {
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->walk_through_entry(entry);
  recorder_.record_call(start_time);
  co_return status.has_value() || report_error(describe_call("lookup", entry), status.error());
}

Task<bool> CheckedSession::check_attributes(FileInfo expected) {
  const TimePoint start_time = get_loop().get_time();
  const Result<FileInfo> actual = co_await session_->get_attributes(expected.inode);
  recorder_.record_call(start_time);
  if (!actual) {
    co_return report_error(fmt::format("getattr of inode {}", expected.inode), actual.error());
  }
  if (clear_directory_size(*actual) == expected) co_return true;
  co_return report_violation(fmt::format("getattr returned {}, expected {}", describe_file(*actual),
                                         describe_file(expected)));
}

Task<bool> CheckedSession::check_content(InodeId inode, FileContent expected) {
  const TimePoint start_time = get_loop().get_time();
  const Result<bool> is_cached = co_await session_->reopen_cached_file(inode);
  if (!is_cached) co_return report_error(fmt::format("open of inode {}", inode), is_cached.error());
  if (!*is_cached) co_return co_await check_any_content(inode, {&expected, 1});
  recorder_.record_call(start_time);
  co_return true;
}

Task<bool> CheckedSession::check_any_content(InodeId inode,
                                             std::span<const FileContent> candidates) {
  std::bitset<kMaximumCandidateCount> is_excluded;
  uint64_t byte_count = 0;
  const auto compare_data = [&](uint64_t offset, std::string_view data) {
    byte_count += data.size();
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (!pattern_.matches_content(candidates[index], offset, data)) is_excluded.set(index);
    }
  };
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->read_file(inode, compare_data);
  recorder_.record_call(start_time, byte_count);
  if (!status) co_return report_error(fmt::format("read of inode {}", inode), status.error());
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (!is_excluded.test(index) && byte_count == candidates[index].size) co_return true;
  }
  co_return report_violation(
      fmt::format("read of inode {} returned wrong content: size={} expected_size={}", inode,
                  byte_count, candidates.front().size));
}

Task<bool> CheckedSession::check_ranges(InodeId inode, FileContent expected,
                                        std::span<const FileRange> ranges) {
  bool has_wrong_data = false;
  uint64_t byte_count = 0;
  const auto compare_data = [&](uint64_t offset, std::string_view data) {
    byte_count += data.size();
    has_wrong_data |= !pattern_.matches_content(expected, offset, data);
  };
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->read_ranges(inode, ranges, compare_data);
  recorder_.record_call(start_time, byte_count);
  if (!status) co_return report_error(fmt::format("read of inode {}", inode), status.error());
  uint64_t expected_byte_count = 0;
  for (const FileRange& range : ranges) expected_byte_count += range.length;
  if (!has_wrong_data && byte_count == expected_byte_count) co_return true;
  co_return report_violation(
      fmt::format("reads of {} ranges of inode {} returned wrong content: size={} expected_size={}",
                  ranges.size(), inode, byte_count, expected_byte_count));
}

Task<bool> CheckedSession::check_named_content(const EntryName& entry,
                                               std::span<const FileContent> candidates) {
  const Result<FileInfo> file = co_await session_->look_up_entry(entry);
  if (!file) co_return report_error(describe_call("lookup", entry), file.error());
  co_return co_await check_any_content(file->inode, candidates);
}

Task<bool> CheckedSession::check_symlink(InodeId inode, std::string_view expected) {
  const TimePoint start_time = get_loop().get_time();
  const Result<std::string> actual = co_await session_->read_symlink(inode);
  recorder_.record_call(start_time);
  if (!actual) co_return report_error(fmt::format("readlink of inode {}", inode), actual.error());
  if (*actual == expected) co_return true;
  co_return report_violation(
      fmt::format("readlink of inode {} returned '{}', expected '{}'", inode, *actual, expected));
}

Task<bool> CheckedSession::check_listing(InodeId directory, ListingDigest expected) {
  ListingDigest actual;
  const auto add_entry = [&](std::string_view name, InodeId inode) {
    actual.add_entry(name, inode);
    recorder_.record_progress();
  };
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->list_directory(directory, add_entry);
  recorder_.record_call(start_time);
  if (!status) {
    co_return report_error(fmt::format("listing of directory {}", directory), status.error());
  }
  if (actual == expected) co_return true;
  co_return report_violation(fmt::format(
      "listing of directory {} differs from the acknowledged entries: count={} expected_count={}",
      directory, actual.entry_count, expected.entry_count));
}

Task<std::optional<InodeId>> CheckedSession::find_entry(const EntryName& entry,
                                                        FileType expected_type) {
  const TimePoint start_time = get_loop().get_time();
  const Result<FileInfo> file = co_await session_->look_up_entry(entry);
  recorder_.record_call(start_time);
  if (file && file->type == expected_type) co_return file->inode;
  if (file) {
    report_violation(fmt::format("{} returned {}, expected type={}", describe_call("lookup", entry),
                                 describe_file(*file), static_cast<int>(expected_type)));
  } else if (file.error().code != ErrorCode::kNotFound) {
    report_error(describe_call("lookup", entry), file.error());
  }
  co_return std::nullopt;
}

Task<std::optional<InodeId>> CheckedSession::create_or_find_entry(const EntryName& entry,
                                                                  FileType type) {
  const TimePoint start_time = get_loop().get_time();
  const Result<InodeId> inode = co_await session_->create_entry(entry, type, {});
  recorder_.record_call(start_time);
  if (inode) co_return *inode;
  std::optional<InodeId> existing;
  if (has_error(inode, ErrorCode::kAlreadyExists)) existing = co_await find_entry(entry, type);
  if (!existing) report_error(describe_call("create", entry), inode.error());
  co_return existing;
}

Task<std::optional<InodeId>> CheckedSession::create_entry(const EntryName& entry, FileType type,
                                                          std::string_view symlink_target) {
  const TimePoint start_time = get_loop().get_time();
  const Result<InodeId> inode = co_await session_->create_entry(entry, type, symlink_target);
  recorder_.record_call(start_time);
  if (inode) co_return *inode;
  report_error(describe_call("create", entry), inode.error());
  co_return std::nullopt;
}

Task<std::optional<WrittenFile>> CheckedSession::write_new_file(const EntryName& entry,
                                                                FileContent content) {
  const TimePoint start_time = get_loop().get_time();
  const Result<WrittenFile> file = co_await session_->write_new_file(entry, pattern_, content);
  recorder_.record_call(start_time, 0, file ? content.size : 0);
  if (file) co_return *file;
  report_error(describe_call("write", entry), file.error());
  co_return std::nullopt;
}

Task<RenameOutcome> CheckedSession::rename_entry(const EntryName& source,
                                                 const EntryName& destination, bool may_form_loop) {
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->rename_entry(source, destination);
  recorder_.record_call(start_time);
  if (status) co_return RenameOutcome::kRenamed;
  if (may_form_loop && status.error().code == ErrorCode::kInvalidArgument) {
    co_return RenameOutcome::kRejectedAsLoop;
  }
  report_error(describe_call("rename", source), status.error());
  co_return RenameOutcome::kFailed;
}

Task<bool> CheckedSession::remove_file(const EntryName& entry) {
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await session_->remove_file(entry);
  recorder_.record_call(start_time);
  if (!status) co_return report_error(describe_call("removal", entry), status.error());
  recorder_.record_latency(Metric::kDelete, start_time);
  co_return true;
}

Task<bool> CheckedSession::run_on_mount(std::string_view description, MountFunction function) {
  const Status status = co_await session_->run_on_mount(function);
  recorder_.record_progress();
  if (has_error(status, kWrongAnswer)) co_return report_violation(status.error().message);
  co_return status.has_value() || report_error(description, status.error());
}

Task<std::unique_ptr<HeldFile>> CheckedSession::create_unlinked_file(const EntryName& entry) {
  Result<std::unique_ptr<HeldFile>> file = co_await session_->create_unlinked_file(entry);
  recorder_.record_progress();
  if (file) co_return std::move(*file);
  report_error(describe_call("create", entry), file.error());
  co_return nullptr;
}

Task<bool> CheckedSession::check_append(HeldFile& file, FileContent content, uint64_t offset) {
  const TimePoint start_time = get_loop().get_time();
  const Result<uint64_t> actual = co_await file.append_data(pattern_.get_block(content, offset));
  recorder_.record_call(start_time, 0, actual ? content.size - offset : 0);
  if (!actual) co_return report_error("append", actual.error());
  if (*actual == offset) co_return true;
  co_return report_violation(
      fmt::format("append returned offset {}, expected {}", *actual, offset));
}

Task<bool> CheckedSession::check_lock(HeldFile& file, FileLock lock, bool expects_grant) {
  const TimePoint start_time = get_loop().get_time();
  const Result<bool> is_granted = co_await file.try_lock(lock);
  recorder_.record_call(start_time);
  if (!is_granted) co_return report_error("lock", is_granted.error());
  if (*is_granted == expects_grant) co_return true;
  co_return report_violation(fmt::format("lock of owner {} at offset {} was {}", lock.owner,
                                         lock.first_byte,
                                         *is_granted ? "granted despite a conflict" : "refused"));
}

Task<bool> CheckedSession::check_held_content(HeldFile& file, FileContent expected) {
  const Result<Bytes> data = co_await file.read_prefix(expected.size + 1);
  recorder_.record_progress();
  if (!data) co_return report_error("read of an open file", data.error());
  if (data->size() == expected.size && pattern_.matches_content(expected, 0, data->get_view()))
    co_return true;
  co_return report_violation(
      fmt::format("read of an open file returned wrong content: size={} expected_size={}",
                  data->size(), expected.size));
}

}  // namespace reelfs::bench
