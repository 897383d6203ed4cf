#include "transfer/file_importer.h"

#include "protocol/conditional_operations.h"
#include "transfer/attribute_copy.h"

namespace reelfs::transfer {
namespace {

uint64_t get_size(const SourceInode& source) {
  return static_cast<uint64_t>(source.status.st_size);
}

size_t compute_buffer_size(const SourceInode& source) {
  return std::min<uint64_t>(get_size(source), kMaximumTransferSize);
}

EntryName make_temporary_entry(InodeId directory) {
  return {directory, fmt::format("{}{:016x}", kTemporaryNamePrefix, get_loop().generate_random())};
}

Status check_replaceable(const ImportedFile& file) {
  if (!file.existing || file.replaces_newer_file ||
      file.existing->modification_time <= get_modification_time(*file.source))
    return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the file in the cluster is newer; --replace-newer replaces it");
}

// Replaces only the version of the file that check_replaceable has accepted.
Task<Status> rename_copy(const ImportedFile& file, EntryName temporary) {
  if (!file.existing || file.replaces_newer_file) {
    co_return co_await file.session->rename_entry(
        {}, temporary, file.entry, file.existing ? RenameMode::kReplace : RenameMode::kNoReplace);
  }
  const auto reply = co_await file.session->call(
      ReplaceExpectedFileRequest{.entry = file.entry,
                                 .source = std::move(temporary),
                                 .expected_file = file.existing->inode,
                                 .expected_modification_time = file.existing->modification_time});
  if (has_error(reply, ErrorCode::kAlreadyExists)) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "the file in the cluster changed during the import, and is kept");
  }
  CO_RETURN_IF_ERROR(reply);
  co_return Status();
}

Task<Status> publish_entry(const ImportedFile& file, EntryName temporary) {
  const Status status = co_await rename_copy(file, temporary);
  if (!status) std::ignore = co_await file.session->remove_entry({}, temporary);
  co_return status;
}

Task<Status> link_copy(const ImportedFile& file, InodeId copy) {
  const EntryName entry = file.existing ? make_temporary_entry(file.entry.directory) : file.entry;
  CO_RETURN_IF_ERROR(co_await file.session->link_inode({}, copy, entry));
  co_return file.existing ? co_await publish_entry(file, entry) : Status();
}

Task<Result<InodeId>> copy_special_file(const ImportedFile& file) {
  const SourceInode& source = *file.source;
  const EntryName temporary = make_temporary_entry(file.entry.directory);
  CO_ASSIGN_OR_RETURN(
      const Attributes copy,
      co_await file.session->create_entry(
          {.entry = temporary,
           .type = source.type,
           .mode = source.type == FileType::kSymlink ? source.permissions.mode : uint16_t{0},
           .device_number = source.status.st_rdev,
           .symlink_target = source.symlink_target}));
  CO_RETURN_IF_ERROR(
      co_await copy_attributes(*file.session, source, copy, /*includes_times=*/true));
  CO_RETURN_IF_ERROR(co_await publish_entry(file, temporary));
  co_return copy.inode;
}

// Reads no holes.
Task<Result<bool>> has_only_zeros(client::OpenFile& file, uint64_t offset, uint64_t end) {
  while (offset < end) {
    const Result<uint64_t> data_offset = co_await file.seek_offset(offset, /*seeks_hole=*/false);
    if (has_error(data_offset, ErrorCode::kBeyondEndOfFile)) break;
    CO_ASSIGN_OR_RETURN(offset, Result<uint64_t>(data_offset));
    if (offset >= end) break;
    CO_ASSIGN_OR_RETURN(
        const Bytes bytes,
        co_await file.read_at(offset, std::min<uint64_t>(end - offset, kMaximumTransferSize)));
    if (bytes.empty() || bytes.get_view().find_first_not_of('\0') != std::string_view::npos)
      co_return false;
    offset += bytes.size();
  }
  co_return true;
}

}  // namespace

Task<Status> FileImporter::import_file(ImportedFile file) {
  const struct stat& status = file.source->status;
  if (status.st_nlink <= 1) co_return (co_await update_or_copy(file)).map([](InodeId) {});
  LinkedFile& linked = linked_files_[SourceId(status.st_dev, status.st_ino)];
  const Semaphore::Permit permit = co_await linked.mutex.acquire();
  const FileTime change_time = convert_to_file_time(status.st_ctim);
  if (!linked.copy || linked.change_time != change_time) {
    CO_ASSIGN_OR_RETURN(linked.copy, co_await update_or_copy(file));
    linked.change_time = change_time;
  } else if (file.existing && file.existing->inode == *linked.copy) {
    ++context_.counts.unchanged_count;
  } else {
    CO_RETURN_IF_ERROR(check_replaceable(file));
    CO_RETURN_IF_ERROR(co_await link_copy(file, *linked.copy));
    ++context_.counts.linked_count;
  }
  co_return Status();
}

Task<Result<InodeId>> FileImporter::update_or_copy(const ImportedFile& file) {
  CO_ASSIGN_OR_RETURN(const bool is_reusable, co_await is_current(file));
  if (is_reusable) {
    CO_RETURN_IF_ERROR(co_await copy_attributes(*file.session, *file.source, *file.existing,
                                                /*includes_times=*/false));
    CO_RETURN_IF_ERROR(co_await copy_extended_attributes(*file.session, *file.source,
                                                         file.existing->inode, /*is_new=*/false));
    ++context_.counts.unchanged_count;
    co_return file.existing->inode;
  }
  CO_RETURN_IF_ERROR(check_replaceable(file));
  CO_ASSIGN_OR_RETURN(const InodeId copy,
                      co_await (file.source->type == FileType::kRegular ? copy_regular_file(file)
                                                                        : copy_special_file(file)));
  ++context_.counts.copied_count;
  co_return copy;
}

Task<Result<bool>> FileImporter::is_current(const ImportedFile& file) {
  const SourceInode& source = *file.source;
  if (!file.existing || file.existing->type != source.type ||
      file.existing->modification_time != get_modification_time(source))
    co_return false;
  const Attributes& existing = *file.existing;
  const SourceId id(source.status.st_dev, source.status.st_ino);
  if (existing.link_count > 1 &&
      sources_of_linked_copies_.try_emplace(existing.inode, id).first->second != id)
    co_return false;
  if (source.type == FileType::kSymlink) {
    CO_ASSIGN_OR_RETURN(const auto target, co_await file.session->read_symlink(existing.inode));
    co_return target == source.symlink_target;
  }
  if (source.type != FileType::kRegular) co_return existing.device_number == source.status.st_rdev;
  if (existing.size != get_size(source)) co_return false;
  if (!context_.options.verifies_content) co_return true;
  CO_ASSIGN_OR_RETURN(const bool is_equal, co_await has_equal_content(file, existing.inode));
  if (!is_equal)
    context_.add_problem(file.path, "the content differs at the same size and time; copying again");
  co_return is_equal;
}

Task<Result<InodeId>> FileImporter::copy_regular_file(const ImportedFile& file) {
  client::Session& session = *file.session;
  CO_ASSIGN_OR_RETURN(const auto copy, co_await session.create_file(
                                           {}, file.entry, {.mode = 0, .is_anonymous = true}));
  const InodeId inode = copy->get_inode();
  CO_RETURN_IF_ERROR(co_await copy_content(file, *copy));
  if (context_.options.verifies_content) {
    CO_ASSIGN_OR_RETURN(const bool is_equal, co_await has_equal_content(file, inode));
    if (!is_equal) co_return make_error(ErrorCode::kIoError, "a second read had other content");
  }
  CO_RETURN_IF_ERROR(co_await run_blocking(
      context_.pool, [source = file.source] { return check_source_unchanged(*source); }));
  CO_RETURN_IF_ERROR(co_await copy_extended_attributes(session, *file.source, inode, true));
  CO_RETURN_IF_ERROR(co_await copy_attributes(session, *file.source, copy->get_opened_attributes(),
                                              /*includes_times=*/true));
  CO_RETURN_IF_ERROR(co_await link_copy(file, inode));
  CO_RETURN_IF_ERROR(co_await copy->close_file());
  co_return inode;
}

Task<Status> FileImporter::copy_content(const ImportedFile& file, client::OpenFile& copy) {
  const uint64_t size = get_size(*file.source);
  const Semaphore::Permit permit =
      co_await buffer_bytes_.acquire(compute_buffer_size(*file.source));
  uint64_t offset = 0;
  while (offset < size) {
    CO_ASSIGN_OR_RETURN(SourceData data,
                        co_await run_blocking(context_.pool, [source = file.source, offset] {
                          return read_source_data(*source, offset);
                        }));
    if (data.bytes.empty()) break;
    offset = data.offset + data.bytes.size();
    context_.counts.copied_bytes += data.bytes.size();
    CO_RETURN_IF_ERROR(co_await copy.buffer_write(data.offset, Bytes(std::move(data.bytes))));
  }
  CO_RETURN_IF_ERROR(co_await copy.flush_writes());
  co_return offset < size ? co_await copy.truncate_file(size) : Status();
}

Task<Result<bool>> FileImporter::has_equal_content(const ImportedFile& file, InodeId inode) {
  const Semaphore::Permit permit =
      co_await buffer_bytes_.acquire(2 * compute_buffer_size(*file.source));
  CO_ASSIGN_OR_RETURN(const auto copy,
                      co_await file.session->open_file({}, inode, {.is_direct = true}));
  const uint64_t size = get_size(*file.source);
  for (uint64_t offset = 0; offset < size;) {
    CO_ASSIGN_OR_RETURN(const SourceData expected,
                        co_await run_blocking(context_.pool, [source = file.source, offset] {
                          return read_source_data(*source, offset);
                        }));
    const uint64_t hole_end = expected.bytes.empty() ? size : expected.offset;
    CO_ASSIGN_OR_RETURN(const bool is_zero, co_await has_only_zeros(*copy, offset, hole_end));
    if (!is_zero) co_return false;
    if (expected.bytes.empty()) break;
    CO_ASSIGN_OR_RETURN(const Bytes actual,
                        co_await copy->read_at(expected.offset, expected.bytes.size()));
    if (actual.get_view() != expected.bytes) co_return false;
    offset = expected.offset + actual.size();
    context_.counts.verified_bytes += actual.size();
  }
  co_return true;
}

}  // namespace reelfs::transfer
