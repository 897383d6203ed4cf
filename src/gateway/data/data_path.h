#pragma once

#include "chunk/chunk_client.h"
#include "gateway/data/data_locations.h"
#include "gateway/data/epoch_cache.h"
#include "gateway/data/pending_writes.h"
#include "gateway/data/uploads.h"
#include "metadata/file/messages.h"
#include "metadata/file/options.h"

namespace reelfs::gateway {

// Opens, reads and writes files from one lane. It moves data between clients and the chunk store,
// and only inline data passes through the file's shard.
class DataPath {
 public:
  DataPath(ShardRouter& router, chunk::ChunkClient& chunk_client,
           const metadata::file::Options& options);

  // Assigns FileLayout::link_directory to `link_directory`, unless that is null.
  Task<Result<OpenResponse>> open_file(OpenRequest request, InodeId* link_directory);
  Task<Result<ReadResponse>> read_file(ReadRequest request);
  Task<Result<WriteResponse>> write_file(WriteRequest request);
  Task<Result<DataLocations>> locate_data(LocateDataRequest request);
  Task<Result<UploadResponse>> upload_data(UploadRequest request);

 private:
  [[nodiscard]] bool may_fit_inline(const WriteRequest& request) const;
  // Sets commit.chunk. Returns only errors after which the request must not be committed.
  Task<Status> write_chunk(metadata::file::CommitWriteRequest& commit, Bytes data);

  ShardRouter& router_;
  chunk::ChunkClient& chunk_client_;
  uint32_t inline_limit_;
  uint32_t tail_limit_;
  RecentReaders recent_readers_;
  EpochCache epochs_;
  PendingWrites pending_writes_{router_.get_endpoint(), chunk_client_, epochs_};
  ReadCoalescer<metadata::file::ReadLayoutRequest, Result<metadata::file::FileLayout>> layouts_;
};

}  // namespace reelfs::gateway
