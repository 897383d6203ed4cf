#pragma once

#include <string>
#include <utility>
#include <vector>

#include "metadata/directory_router.h"
#include "runtime/read_coalescer.h"

namespace reelfs::gateway {

// Lookups, attribute reads and listings. Concurrent reads of one name or inode share a shard
// request, so the load of a hot directory's shard depends on the number of lanes, not of clients.
class NamespaceReader {
 public:
  NamespaceReader(ShardRouter& router, metadata::DirectoryRouter& directory_router);

  Task<Result<Attributes>> look_up_entry(LookupRequest request);
  Task<Result<ReadDirectoryResponse>> read_directory(ReadDirectoryRequest request);
  Task<Result<Attributes>> read_attributes(InodeId inode) { return attributes_.read_value(inode); }
  // Asks only the inode's own shard, so has_partial_times may be set.
  Task<Result<Attributes>> read_partial_attributes(InodeId inode) {
    return partial_attributes_.read_value(inode);
  }

 private:
  using NameKey = std::pair<InodeId, std::string>;

  // Returns the entry, with attributes if it exists.
  Task<Result<metadata::EntryDetails>> fetch_entry(NameKey key);
  Task<Result<Attributes>> fetch_partial_attributes(InodeId inode);
  Task<> add_remote_attributes(std::vector<DirectoryEntry>& entries);
  Task<> add_attributes_from_shard(ShardId shard, std::vector<DirectoryEntry*> entries);

  ShardRouter& router_;
  metadata::DirectoryRouter& directory_router_;
  ReadCoalescer<InodeId, Result<Attributes>> attributes_;
  ReadCoalescer<InodeId, Result<Attributes>> partial_attributes_;
  ReadCoalescer<NameKey, Result<metadata::EntryDetails>> entries_;
};

}  // namespace reelfs::gateway
