#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "runtime/semaphore.h"
#include "transfer/import_context.h"

namespace reelfs::transfer {

// Begins the names that exist only between two calls of an import, or after its interruption.
inline constexpr std::string_view kTemporaryNamePrefix = ".reelfs-import.";

struct ImportedFile {
  client::Session* session = nullptr;
  SharedSource source;
  std::string path;
  EntryName entry;
  // What `entry` named when it was listed. It is not a directory.
  std::optional<Attributes> existing;
  bool replaces_newer_file = false;
};

// Imports everything but directories. A name appears only with its whole content and attributes.
class FileImporter {
 public:
  explicit FileImporter(ImportContext& context) : context_(context) {}

  Task<Status> import_file(ImportedFile file);

 private:
  // The device and the inode number.
  using SourceId = std::pair<uint64_t, uint64_t>;
  struct LinkedFile {
    Semaphore mutex{1};
    std::optional<InodeId> copy;
    // Of the source when it was copied. The source can reuse the number of a deleted inode.
    FileTime change_time;
  };

  // Returns the inode that file.entry then names.
  Task<Result<InodeId>> update_or_copy(const ImportedFile& file);
  Task<Result<bool>> is_current(const ImportedFile& file);
  Task<Result<InodeId>> copy_regular_file(const ImportedFile& file);
  Task<Status> copy_content(const ImportedFile& file, client::OpenFile& copy);
  Task<Result<bool>> has_equal_content(const ImportedFile& file, InodeId inode);

  ImportContext& context_;
  // Limits the buffers of the files that are being read.
  Semaphore buffer_bytes_{size_t{128} << 20};
  absl::node_hash_map<SourceId, LinkedFile> linked_files_;
  // An inode with several links stays the copy of only one source inode.
  absl::flat_hash_map<InodeId, SourceId> sources_of_linked_copies_;
};

}  // namespace reelfs::transfer
