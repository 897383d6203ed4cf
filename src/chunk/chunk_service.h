#pragma once

#include <map>

#include "chunk/block_query.h"
#include "chunk/chunk_store_set.h"
#include "chunk/client/chunk_reader.h"
#include "chunk/messages.h"
#include "rpc/endpoint.h"
#include "runtime/semaphore.h"
#include "topology/cluster_map.h"

namespace reelfs::chunk {

// Serves a node's chunk stores on one data lane. The constructor registers the handlers.
class ChunkService {
 public:
  ChunkService(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder, NodeId own_node,
               const ChunkStoreSet& stores);

 private:
  Task<Result<uint64_t>> write_chunk(WriteChunkRequest request);
  Task<Result<WriteProgress>> get_write_progress(GetWriteProgressRequest request);
  Task<Result<Bytes>> read_chunk(ReadChunkRequest request);
  Task<Result<std::optional<ChunkLabel>>> get_label(GetChunkLabelRequest request);
  Task<Result<std::vector<LabelledChunk>>> find_labelled_chunks(FindLabelledChunksRequest request);
  Task<Result<std::vector<Digest>>> get_group_digests(GetGroupDigestsRequest request);
  Task<Result<std::vector<std::optional<Digest>>>> get_data_disk_digests(
      GetDataDiskDigestsRequest request);
  Task<Result<BucketDigests>> get_bucket_digests(GetBucketDigestsRequest request);
  Task<Result<BucketComparison>> compare_bucket(CompareBucketRequest request);
  Task<Result<std::vector<ChunkReference>>> list_chunks(ListChunksRequest request);
  Task<Result<std::vector<CopyState>>> verify_chunks(VerifyChunksRequest request);
  Task<Result<std::vector<uint32_t>>> list_readable_blocks(ListReadableBlocksRequest request);
  Task<Result<ChunkUsage>> get_usage(GetChunkUsageRequest request);
  Task<Result<bool>> confirm_copy(ConfirmCopyRequest request);
  Task<Result<rpc::Empty>> restore_chunk(RestoreChunkRequest request);
  // See ReadChunkRequest::is_repair and Peers::get_repair_channel.
  Task<Semaphore::Permit> acquire_repair_permit(DiskIndex disk);
  template <typename Request>
  [[nodiscard]] Status check_membership(const Request& request) const;

  const ClusterMapHolder& map_holder_;
  const NodeId own_node_;
  const ChunkStoreSet& stores_;
  Peers peers_;
  ChunkReader repair_reader_;
  std::map<DiskIndex, Semaphore> repair_mutexes_;
};

}  // namespace reelfs::chunk
