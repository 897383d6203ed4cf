#include "soak/file_worker.h"

#include <map>

#include "client/session/directory_reader.h"

namespace reelfs::soak {
namespace {

// Content is stored in a table file, in a blob file or in a chunk, depending on its size.
uint64_t generate_file_size(Random& random) {
  if (random.generate_bool(0.9)) return random.generate_between(1, 200);
  if (random.generate_bool(0.8)) return random.generate_between(4 << 10, 16 << 10);
  return random.generate_between(65 << 10, 128 << 10);
}

Error add_context(Error error, std::string_view operation_name, const EntryName& entry) {
  error.message = fmt::format("{} of '{}' in directory {}: {}", operation_name, entry.name,
                              entry.directory, describe_error(error));
  return error;
}

}  // namespace

FileWorker::FileWorker(SharedState& shared, std::unique_ptr<client::Session> session,
                       std::string name_prefix, size_t target_file_count, uint64_t seed)
    : shared_(shared),
      session_(std::move(session)),
      name_prefix_(std::move(name_prefix)),
      target_file_count_(target_file_count),
      random_(seed) {}

Task<Status> FileWorker::create_initial_files() {
  while (files_.size() < target_file_count_) CO_RETURN_IF_ERROR(co_await create_file());
  co_return Status();
}

Task<Status> FileWorker::run_random_operation() {
  const uint64_t percentile = random_.generate_below(100);
  if (files_.empty() || (percentile < 40 && files_.size() < target_file_count_))
    return create_file();
  const size_t index = random_.generate_below(files_.size());
  if (percentile < 40) return run_operation("removal", &FileWorker::remove_file, index);
  if (percentile < 50) return run_operation("overwrite", &FileWorker::overwrite_file, index);
  if (percentile < 65) return run_operation("move", &FileWorker::move_file, index);
  if (percentile < 70)
    return run_operation("replacing move", &FileWorker::replace_other_file, index);
  if (percentile < 96) return run_operation("read", &FileWorker::verify_file, index);
  return run_operation("parent listing", &FileWorker::verify_parent_listing, index);
}

Task<Status> FileWorker::empty_directory(InodeId directory) {
  const auto is_in_directory = [&](const File& file) { return file.entry.directory == directory; };
  while (true) {
    const size_t index = std::ranges::find_if(files_, is_in_directory) - files_.begin();
    if (index == files_.size()) co_return Status();
    if (random_.generate_bool()) {
      CO_RETURN_IF_ERROR(co_await run_operation("move", &FileWorker::move_file, index));
    } else {
      CO_RETURN_IF_ERROR(co_await run_operation("removal", &FileWorker::remove_file, index));
      CO_RETURN_IF_ERROR(co_await create_file());
    }
    CO_RETURN_IF_ERROR(co_await run_random_operation());
  }
}

Task<Status> FileWorker::verify_all_files() {
  for (size_t index = 0; index < files_.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await run_operation("read", &FileWorker::verify_file, index));
  }
  co_return Status();
}

Result<size_t> FileWorker::compare_listing(InodeId directory,
                                           std::span<const DirectoryEntry> entries) const {
  std::map<std::string_view, InodeId> expected_inodes;
  for (const File& file : files_) {
    if (file.entry.directory == directory) expected_inodes.emplace(file.entry.name, file.inode);
  }
  const size_t expected_count = expected_inodes.size();
  for (const DirectoryEntry& entry : entries) {
    if (!entry.name.starts_with(name_prefix_)) continue;
    const auto expected = expected_inodes.extract(entry.name);
    if (!expected || expected.mapped() != entry.inode) {
      return make_error(ErrorCode::kCorruptData,
                        "the listing of directory {} has the unexpected entry '{}' with inode {}",
                        directory, entry.name, entry.inode);
    }
  }
  if (expected_inodes.empty()) return expected_count;
  return make_error(ErrorCode::kCorruptData,
                    "the listing of directory {} omits {} of one worker's {} entries, such as '{}'",
                    directory, expected_inodes.size(), expected_count,
                    expected_inodes.begin()->first);
}

Task<Status> FileWorker::run_operation(std::string_view name, Operation operation,
                                       size_t file_index) {
  const EntryName entry = files_[file_index].entry;
  const TimePoint start_time = get_loop().get_time();
  const Status status = co_await (this->*operation)(file_index);
  shared_.record_operation(start_time);
  if (!status) co_return make_error(add_context(status.error(), name, entry));
  co_return Status();
}

Task<Status> FileWorker::create_file() {
  const EntryName entry = generate_entry_name();
  const TimePoint start_time = get_loop().get_time();
  const auto open_file = co_await session_->create_file({}, entry);
  Status status = shared_.check_outcome(open_file).map([](bool /*has_succeeded*/) {});
  if (open_file) {
    files_.push_back({entry, (*open_file)->get_inode()});
    status = co_await write_new_content(**open_file, files_.back());
  }
  shared_.record_operation(start_time);
  if (!status) co_return make_error(add_context(status.error(), "creation", entry));
  co_return Status();
}

Task<Status> FileWorker::overwrite_file(size_t file_index) {
  File& file = files_[file_index];
  const auto open_file = co_await session_->open_entry(
      {}, file.entry, {.access_mask = kAccessWrite, .truncates = true});
  CO_ASSIGN_OR_RETURN(const bool is_truncated, shared_.check_outcome(open_file));
  if (!is_truncated) co_return Status();
  file.content = {};
  co_return co_await write_new_content(**open_file, file);
}

Task<Status> FileWorker::remove_file(size_t file_index) {
  const EntryName entry = files_[file_index].entry;
  CO_RETURN_IF_ERROR(co_await session_->remove_entry({}, entry));
  erase_from_model(file_index);
  co_return co_await verify_absence(entry);
}

Task<Status> FileWorker::move_file(size_t file_index) {
  EntryName& source = files_[file_index].entry;
  const EntryName destination = generate_entry_name();
  const Status status =
      co_await session_->rename_entry({}, source, destination, RenameMode::kNoReplace);
  CO_ASSIGN_OR_RETURN(const bool is_moved, shared_.check_outcome(status));
  co_return co_await verify_absence(is_moved ? std::exchange(source, destination) : destination);
}

Task<Status> FileWorker::replace_other_file(size_t file_index) {
  const size_t replaced_index = random_.generate_below(files_.size());
  if (replaced_index == file_index) co_return Status();
  const EntryName source = files_[file_index].entry;
  const EntryName destination = files_[replaced_index].entry;
  const Status status = co_await session_->rename_entry({}, source, destination);
  if (files_[file_index].has_failed_write && has_error(status, ErrorCode::kIoError)) {
    CO_RETURN_IF_ERROR(co_await verify_file(file_index));
    co_return co_await verify_file(replaced_index);
  }
  CO_ASSIGN_OR_RETURN(const bool is_moved, shared_.check_outcome(status));
  if (!is_moved) co_return Status();
  files_[file_index].entry = destination;
  erase_from_model(replaced_index);
  co_return co_await verify_absence(source);
}

Task<Status> FileWorker::verify_file(size_t file_index) {
  const File& file = files_[file_index];
  ++shared_.read_count;
  CO_ASSIGN_OR_RETURN(const auto open_file, co_await session_->open_entry({}, file.entry));
  const Attributes& attributes = open_file->get_opened_attributes();
  if (attributes.inode != file.inode || attributes.size != file.content.size ||
      attributes.link_count != 1) {
    co_return make_error(
        ErrorCode::kCorruptData,
        "expected inode={} size={} link_count=1, got inode={} size={} link_count={}", file.inode,
        file.content.size, attributes.inode, attributes.size, attributes.link_count);
  }
  CO_ASSIGN_OR_RETURN(const Bytes data, co_await open_file->read_at(0, file.content.size + 1));
  if (data.size() != file.content.size ||
      !shared_.pattern.matches_content(file.content, 0, data.get_view())) {
    co_return make_error(ErrorCode::kCorruptData, "the {} bytes read differ from the {} written",
                         data.size(), file.content.size);
  }
  co_return co_await open_file->close_file();
}

Task<Status> FileWorker::verify_parent_listing(size_t file_index) {
  const InodeId directory = files_[file_index].entry.directory;
  ++shared_.listing_count;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await client::list_directory(*session_, {}, directory));
  CO_RETURN_IF_ERROR(compare_listing(directory, entries));
  co_return Status();
}

Task<Status> FileWorker::verify_absence(EntryName entry) {
  const Result<Attributes> attributes = co_await session_->lookup_entry({}, entry);
  if (has_error(attributes, ErrorCode::kNotFound)) co_return Status();
  CO_RETURN_IF_ERROR(attributes);
  co_return make_error(ErrorCode::kCorruptData, "expected no entry '{}', got inode {}", entry.name,
                       attributes->inode);
}

Task<Status> FileWorker::write_new_content(client::OpenFile& open_file, File& file) {
  const bench::FileContent content{random_.generate_bits(), generate_file_size(random_)};
  const Status write_status = co_await open_file.write_at(0, shared_.pattern.get_block(content, 0));
  const Status close_status = co_await open_file.close_file();
  CO_ASSIGN_OR_RETURN(const bool is_written,
                      shared_.check_outcome(write_status ? close_status : write_status));
  if (is_written) file.content = content;
  file.has_failed_write = !is_written;
  co_return Status();
}

// Directories with a low index receive more files.
EntryName FileWorker::generate_entry_name() {
  const size_t index =
      random_.generate_below(random_.generate_between(1, shared_.directories.size()));
  return {shared_.directories[index], fmt::format("{}{}", name_prefix_, name_count_++)};
}

void FileWorker::erase_from_model(size_t file_index) {
  std::swap(files_[file_index], files_.back());
  files_.pop_back();
}

}  // namespace reelfs::soak
