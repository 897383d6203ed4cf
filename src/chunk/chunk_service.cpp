#include "chunk/chunk_service.h"

#include <algorithm>

#include "chunk/chunk_search.h"
#include "chunk/peers.h"
#include "chunk/store/segment_format.h"
#include "chunk/validation.h"
#include "runtime/test_hooks.h"

namespace reelfs::chunk {
namespace {

// Nobody waits for a repair, so a slow member is not a reason to read twice.
constexpr Duration kRepairHedgeDelay = 1s;

template <typename Request>
void register_service_method(
    rpc::Endpoint& endpoint, PeerRole minimum_role, ChunkService* service,
    Task<Result<typename Request::Response>> (ChunkService::*method)(Request)) {
  endpoint.register_handler<Request>(minimum_role, [=](Request request, rpc::CallContext) {
    return (service->*method)(std::move(request));
  });
}

}  // namespace

ChunkService::ChunkService(rpc::Endpoint& endpoint, const ClusterMapHolder& map_holder,
                           NodeId own_node, const ChunkStoreSet& stores)
    : map_holder_(map_holder),
      own_node_(own_node),
      stores_(stores),
      peers_(endpoint, map_holder, own_node, get_maintenance_lane(map_holder.get_map())),
      repair_reader_(peers_, {.hedge_delay = kRepairHedgeDelay, .is_repair = true},
                     ChunkReader::RepairHints::kOmit) {
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::restore_chunk);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::write_chunk);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::get_write_progress);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::read_chunk);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::get_label);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::find_labelled_chunks);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::get_group_digests);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::get_data_disk_digests);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::get_bucket_digests);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::compare_bucket);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::list_chunks);
  register_service_method(endpoint, PeerRole::kNode, this, &ChunkService::confirm_copy);
  register_service_method(endpoint, PeerRole::kAdministrator, this, &ChunkService::verify_chunks);
  register_service_method(endpoint, PeerRole::kAdministrator, this,
                          &ChunkService::list_readable_blocks);
  register_service_method(endpoint, PeerRole::kAdministrator, this, &ChunkService::get_usage);
}

template <typename Request>
Status ChunkService::check_membership(const Request& request) const {
  const ClusterMap& map = map_holder_.get_map();
  const ChunkGroupId group = request.chunk.group;
  if (is_group_member(map, group, StorageTarget{own_node_, request.disk}) &&
      request.members == find_chunk_group(map, group)->members &&
      request.member_disks == find_chunk_group(map, group)->member_disks) {
    return {};
  }
  record_coverage("chunk.writer_fenced");
  return make_error(ErrorCode::kConflict,
                    "chunk group {} has other members in map version {} of node {}", group,
                    map.version, own_node_);
}

Task<Semaphore::Permit> ChunkService::acquire_repair_permit(DiskIndex disk) {
  if (disk == kMetadataDisk || is_bug_planted("chunk.unlimited_repair_reads"))
    co_return Semaphore::Permit();
  co_return co_await repair_mutexes_.try_emplace(disk, 1).first->second.acquire();
}

Task<Result<bool>> ChunkService::confirm_copy(ConfirmCopyRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  const Semaphore::Permit permit = co_await acquire_repair_permit(request.disk);
  CO_RETURN_IF_ERROR(check_membership(request));
  // This disk queued the deletion before it rejoined the group, and starts no other as a member.
  if (store->is_deletion_pending(request.chunk))
    co_return make_error(ErrorCode::kUnavailable, "disk {} is deleting the chunk", request.disk);
  co_return co_await store->verify_chunk(request.chunk) == CopyState::kIntact;
}

Task<Result<uint64_t>> ChunkService::write_chunk(WriteChunkRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_RETURN_IF_ERROR(check_membership(request));
  CO_RETURN_IF_ERROR(co_await store->write_chunk(request.chunk, std::move(request.data),
                                                 std::move(request.label)));
  reach_crash_point("chunk.stored_before_reply");
  co_return store->get_available_bytes();
}

Task<Result<WriteProgress>> ChunkService::get_write_progress(GetWriteProgressRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  co_return store->get_write_progress(request.chunk);
}

Task<Result<Bytes>> ChunkService::read_chunk(ReadChunkRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  Semaphore::Permit permit;
  if (request.is_repair) permit = co_await acquire_repair_permit(request.disk);
  Result<Bytes> data = co_await store->read_chunk(request.chunk, request.offset, request.length);
  if (has_error(data, ErrorCode::kNotFound) &&
      !is_group_member(map_holder_.get_map(), request.chunk.group,
                       StorageTarget{own_node_, request.disk})) {
    const bool is_leaving =
        std::ranges::count(list_holder_targets(map_holder_.get_map(), request.chunk.group),
                           StorageTarget{own_node_, request.disk}) > 0;
    co_return make_error(
        {ErrorCode::kUnavailable,
         fmt::format("node {} is not a member of chunk group {}", own_node_, request.chunk.group),
         is_leaving ? ReadChunkRequest::kLeavingMemberDetail : 0});
  }
  co_return data;
}

Task<Result<std::optional<ChunkLabel>>> ChunkService::get_label(GetChunkLabelRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  co_return co_await store->find_label(request.chunk);
}

Task<Result<std::vector<LabelledChunk>>> ChunkService::find_labelled_chunks(
    FindLabelledChunksRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_RETURN_IF_ERROR(check_list_length(request.windows.size()));
  co_return co_await store->find_labelled_chunks(std::move(request.windows));
}

Task<Result<rpc::Empty>> ChunkService::restore_chunk(RestoreChunkRequest request) {
  CO_RETURN_IF_ERROR(check_chunk_size(request.chunk.size, get_stored_size_limit(request.chunk)));
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_ASSIGN_OR_RETURN(Bytes data, co_await repair_reader_.read_stored_chunk(request.chunk));
  std::optional<ChunkLabel> label;
  if (map_holder_.get_map().feature_version >= kFeatureVersion4) {
    CO_ASSIGN_OR_RETURN(label, co_await fetch_label(peers_, request.chunk));
  }
  record_coverage("chunk.copy_restored");
  // A group that is moving here could go to another disk, so it gets no part of the reserve.
  WritePurpose purpose = WritePurpose::kRepair;
  if (is_receiving_member(map_holder_.get_map(), request.chunk.group, {own_node_, request.disk})) {
    CO_ASSIGN_OR_RETURN(const auto missing_chunks,
                        co_await store->find_missing_chunks(std::vector(1, request.chunk)));
    if (!missing_chunks.empty()) purpose = WritePurpose::kNewData;
  }
  CO_RETURN_IF_ERROR(co_await store->write_restored_chunk(request.chunk, std::move(data), purpose,
                                                          std::move(label)));
  co_return rpc::Empty();
}

Task<Result<std::vector<Digest>>> ChunkService::get_group_digests(GetGroupDigestsRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  std::vector<Digest> digests;
  digests.reserve(request.groups.size());
  for (const ChunkGroupId group : request.groups) digests.push_back(store->get_group_digest(group));
  co_return digests;
}

Task<Result<std::vector<std::optional<Digest>>>> ChunkService::get_data_disk_digests(
    GetDataDiskDigestsRequest request) {
  CO_RETURN_IF_ERROR(check_list_length(request.groups.size()));
  std::vector<std::optional<Digest>> digests;
  for (const auto& [disk, group] : request.groups) {
    const Result<ChunkStore*> store = stores_.find_store(disk);
    digests.push_back(store ? std::optional((*store)->get_group_digest(group)) : std::nullopt);
  }
  co_return digests;
}

Task<Result<BucketDigests>> ChunkService::get_bucket_digests(GetBucketDigestsRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  co_return store->get_bucket_digests(request.group);
}

Task<Result<BucketComparison>> ChunkService::compare_bucket(CompareBucketRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_ASSIGN_OR_RETURN(auto chunks, co_await store->list_bucket(request.group, request.bucket));
  const SliceDigests digests = compute_slice_digests(chunks);
  erase_chunks_of_equal_slices(chunks, digests, request.digests);
  co_return BucketComparison{digests, std::move(chunks)};
}

Task<Result<std::vector<ChunkReference>>> ChunkService::list_chunks(ListChunksRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_RETURN_IF_ERROR(check_list_length(request.limit));
  co_return co_await store->list_chunks(request.range, request.limit);
}

Task<Result<std::vector<CopyState>>> ChunkService::verify_chunks(VerifyChunksRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  CO_RETURN_IF_ERROR(check_list_length(request.chunks.size()));
  std::vector<CopyState> states;
  states.reserve(request.chunks.size());
  std::vector<bool> is_scrubbed(request.chunks.size());
  const ScrubStatus scrub = store->get_scrub_log().get_status(get_loop().get_wall_time());
  if (scrub.has_complete_pass && scrub.age < request.maximum_scrub_age)
    is_scrubbed = co_await store->check_chunks_in_index(request.chunks);
  for (size_t index = 0; index < request.chunks.size(); ++index) {
    states.push_back(CopyState::kIntact);
    if (!is_scrubbed[index]) states[index] = co_await store->verify_chunk(request.chunks[index]);
  }
  co_return states;
}

Task<Result<std::vector<uint32_t>>> ChunkService::list_readable_blocks(
    ListReadableBlocksRequest request) {
  CO_RETURN_IF_ERROR(check_chunk_size(request.chunk.size, get_stored_size_limit(request.chunk)));
  std::vector<uint32_t> block_indexes;
  for (uint32_t offset = 0; offset < request.chunk.size; offset += kBlockSize) {
    CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
    const uint32_t length = std::min(kBlockSize, request.chunk.size - offset);
    const Result<Bytes> data = co_await store->read_chunk(request.chunk, offset, length);
    if (!data && is_transient(data.error().code)) co_return make_error(data.error());
    if (data) block_indexes.push_back(offset / kBlockSize);
  }
  co_return block_indexes;
}

Task<Result<ChunkUsage>> ChunkService::get_usage(GetChunkUsageRequest request) {
  CO_ASSIGN_OR_RETURN(ChunkStore* const store, stores_.find_store(request.disk));
  ChunkUsage usage = store->get_usage();
  usage.has_unread_range = store->has_unread_range();
  co_return usage;
}

}  // namespace reelfs::chunk
