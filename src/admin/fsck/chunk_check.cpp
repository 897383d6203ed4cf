#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "admin/fsck/checks.h"
#include "admin/fsck/repair.h"
#include "chunk/erasure/stripe.h"
#include "chunk/inspection.h"
#include "chunk/store/segment_format.h"
#include "metadata/maintenance/rewrite_rows.h"
#include "metadata/snapshot/history.h"

namespace reelfs::admin::fsck {
namespace {

using metadata::file::ExtentList;

constexpr size_t kMaximumSuspectChunkCount = 100'000;
// The epoch of a row of the live tree.
constexpr SnapshotEpoch kLiveEpoch{UINT64_MAX};

// A chunk and the block row that refers to it.
enum class Reference : uint8_t { kNone, kLinkedFile, kTrashedFile };

struct ChunkUse {
  std::string block_key;
  chunk::ChunkReference chunk;
  // No later snapshot reads the block row.
  SnapshotEpoch epoch;
  // The ranges of `chunk` to which the block row refers.
  std::vector<chunk::ChunkSlice> slices;
  // Set for a suspect.
  Finding finding;
  bool is_only_in_trash = false;
};

// Returns kDegradedChunk if the chunk can be rebuilt, or may be when absent disks return.
Task<DamageKind> classify_damage(ClusterConnection& connection, const ChunkUse& use,
                                 const std::vector<chunk::CopyReport>& copies) {
  const ptrdiff_t required_count = chunk::is_stripe(use.chunk) ? use.chunk.data_fragment_count : 1;
  const auto possible_count = std::ranges::count(copies, true, &chunk::CopyReport::may_exist);
  if (possible_count >= required_count) co_return DamageKind::kDegradedChunk;
  const auto corrupt_count =
      std::ranges::count(copies, chunk::CopyState::kCorrupt, &chunk::CopyReport::state);
  if (use.chunk.size <= chunk::kBlockSize || possible_count + corrupt_count == 0)
    co_return DamageKind::kUnreadableChunk;
  // A read needs only the blocks in use, and combines parts whose damage is in different blocks.
  const auto has_lost_block = [&](std::vector<chunk::ChunkSlice> slices) {
    return chunk::has_lost_block(connection.get_router().get_endpoint(), connection.share_map(),
                                 std::move(slices), copies);
  };
  if (co_await has_lost_block(use.slices)) co_return DamageKind::kUnreadableChunk;
  const std::vector<chunk::ChunkSlice> whole_chunk = {{use.chunk, 0, use.chunk.size}};
  if (co_await has_lost_block(whole_chunk)) co_return DamageKind::kPartlyCorruptChunk;
  co_return DamageKind::kDegradedChunk;
}

std::optional<Finding> check_copies(const ChunkUse& use,
                                    const std::vector<chunk::CopyReport>& copies, DamageKind kind) {
  constexpr std::array kStateNames = {"intact", "missing", "corrupt", "unreachable"};
  bool is_damaged = copies.empty();
  std::optional<NodeId> unreachable_node;
  std::string details;
  const bool is_stripe = chunk::is_stripe(use.chunk);
  if (is_stripe) {
    details = fmt::format(
        ", is a stripe that needs {} fragments and has {} intact", use.chunk.data_fragment_count,
        std::ranges::count(copies, chunk::CopyState::kIntact, &chunk::CopyReport::state));
  }
  for (const auto& [target, state, may_exist] : copies) {
    if (is_stripe && state == chunk::CopyState::kIntact) continue;
    const NodeId node = target.node;
    is_damaged |= state == chunk::CopyState::kMissing || state == chunk::CopyState::kCorrupt;
    if (state == chunk::CopyState::kUnreachable) unreachable_node = node;
    details += fmt::format("; {} on node {}", kStateNames.at(static_cast<size_t>(state)), node);
  }
  if (is_damaged) {
    return Finding{
        kind,
        fmt::format("chunk {:016x} of inode {}, near offset {}, in group {}{}", use.chunk.id.nonce,
                    use.chunk.id.inode,
                    metadata::Key::parse_integer(use.block_key, 1) * metadata::file::kBlockSize,
                    use.chunk.group, details),
        use.chunk.id.inode};
  }
  if (!unreachable_node) return std::nullopt;
  return Finding{DamageKind::kUnchecked,
                 fmt::format("node {} did not verify its chunks", *unreachable_node)};
}

// Checks the chunks of one shard. A copy can be missing for a moment, because its member was slow
// or is new, or because the chunk was overwritten and collected.
class ChunkCheck {
 public:
  ChunkCheck(Context& context, ShardId shard, bool repairs_damage)
      : context_(context), shard_(shard), repairs_damage_(repairs_damage) {}

  Task<Status> check_blocks() {
    using metadata::Key;
    using metadata::Table;
    CO_ASSIGN_OR_RETURN(const bool is_recovering, co_await check_recovery());
    if (is_recovering) co_return Status();
    // The history is last, so the scan finds the rows that enter it meanwhile.
    for (const Key prefix : std::array{Key(Table::kBlock), Key(Table::kHistory, Table::kBlock)}) {
      CO_RETURN_IF_ERROR(co_await context_.scan_range_pages(
          shard_, std::string(prefix), std::string(prefix.get_prefix_end()),
          [this](std::vector<storage::Row> rows) { return check_page(std::move(rows)); }));
    }
    const TimePoint deadline = get_loop().get_time() + context_.get_options().settle_timeout;
    while (!suspects_.empty()) {
      co_await sleep_for(context_.get_options().recheck_delay);
      CO_RETURN_IF_ERROR(co_await context_.get_connection().refresh_map());
      co_await verify_chunks(std::exchange(suspects_, {}));
      if (repairs_damage_) co_await replace_partly_corrupt_chunks();
      CO_RETURN_IF_ERROR(co_await drop_unreferenced_suspects());
      if (get_loop().get_time() >= deadline) break;
    }
    for (ChunkUse& suspect : suspects_) {
      if (suspect.finding.kind == DamageKind::kUnreadableChunk && suspect.is_only_in_trash) {
        ++context_.get_report().trash_finding_count;
      } else {
        context_.add_finding(suspect.finding.kind, std::move(suspect.finding.description),
                             suspect.finding.file);
      }
    }
    if (!is_truncated_) co_return Status();
    co_return make_error(ErrorCode::kOutOfRange,
                         "shard {} has over {} chunks with a copy that is not intact", shard_,
                         kMaximumSuspectChunkCount);
  }

 private:
  // Returns true if the shard has yet to check its blocks after a forced recovery.
  Task<Result<bool>> check_recovery() {
    CO_ASSIGN_OR_RETURN(const auto recovery,
                        co_await context_.read_row<metadata::file::ChunkRecoveryRow>(
                            shard_, metadata::Key(metadata::Table::kChunkRecovery), 0));
    if (recovery && recovery->next_block) {
      context_.add_finding(DamageKind::kUnfinishedRecovery,
                           fmt::format("shard {} is still checking its file data", shard_));
      co_return true;
    }
    std::vector<InodeId> mixed_files;
    const auto add_mixed_file = [&](std::string_view key, rpc::Empty) {
      mixed_files.emplace_back(metadata::Key::parse_integer(key, 0));
    };
    CO_RETURN_IF_ERROR(co_await context_.scan_table<rpc::Empty>(shard_, metadata::Table::kMixedFile,
                                                                1, add_mixed_file));
    for (const InodeId inode : mixed_files) {
      CO_ASSIGN_OR_RETURN(const auto row, co_await context_.read_row<metadata::InodeRow>(
                                              shard_, metadata::make_inode_key(inode), 1));
      // A repair also erases the kMixedFile rows of removed files.
      if (!repairs_damage_ && (!row || row->is_orphan())) continue;
      if (!repairs_damage_ && row->link_count == 0) {
        ++context_.get_report().trash_finding_count;
        continue;
      }
      context_.add_finding(
          DamageKind::kMixedContent,
          fmt::format("inode {} may have only part of the changes that a forced recovery discarded",
                      inode),
          inode);
    }
    co_return false;
  }

  Task<> replace_partly_corrupt_chunks() {
    for (const ChunkUse& use : suspects_) {
      if (use.finding.kind != DamageKind::kPartlyCorruptChunk || use.epoch != kLiveEpoch) continue;
      const Result<bool> is_replaced = co_await context_.get_connection().get_router().call_leader(
          shard_,
          metadata::repair::ReplaceChunkRequest{use.chunk,
                                                metadata::Key::parse_integer(use.block_key, 1)},
          kShardCallTimeout);
      if (!is_replaced) {
        context_.report_progress(fmt::format("a repair on shard {} failed: {}", shard_,
                                             describe_error(is_replaced.error())));
      } else if (*is_replaced) {
        context_.record_repair(fmt::format("inode {}: copied its data out of chunk {:016x}",
                                           use.chunk.id.inode, use.chunk.id.nonce));
      }
    }
  }

  // The data of such a block is not known to be lost.
  Task<Status> reclassify_incomplete_block(ChunkUse& use) {
    const metadata::Key key = metadata::file::make_incomplete_block_key(
        {use.chunk.id.inode, metadata::Key::parse_integer(use.block_key, 1)});
    CO_ASSIGN_OR_RETURN(const auto row, co_await context_.read_row<rpc::Empty>(shard_, key, 2));
    if (!row) co_return Status();
    use.finding.kind = DamageKind::kUnfinishedRecovery;
    use.finding.description += "; a disk that does not answer may have its data in another chunk";
    co_return Status();
  }

  Task<> check_page(std::vector<storage::Row> rows) {
    std::vector<ChunkUse> uses;
    // The versions of a block share most chunks. The newest one has the slices of all of them.
    std::map<std::pair<std::string, uint64_t>, size_t> use_indexes;
    for (storage::Row& row : std::views::reverse(rows)) {
      SnapshotEpoch epoch = kLiveEpoch;
      if (row.key.starts_with(std::string_view(metadata::Key(metadata::Table::kHistory)))) {
        auto version = metadata::snapshot::HistoryRow::parse_row(row);
        if (!version.value) continue;
        row = {std::move(version.key), std::move(*version.value)};
        epoch = version.epoch;
      }
      const ExtentList extents =
          context_.decode_row<ExtentList>(shard_, row, 2).value_or(ExtentList());
      for (const chunk::ChunkReference& chunk : metadata::file::list_chunks(extents)) {
        const auto [entry, is_new] =
            use_indexes.try_emplace({row.key, chunk.id.nonce}, uses.size());
        if (is_new) uses.push_back({row.key, chunk, epoch});
        ChunkUse& use = uses[entry->second];
        for (const metadata::file::Extent& extent : extents) {
          if (extent.chunk == use.chunk)
            use.slices.push_back({use.chunk, extent.chunk_offset, extent.length});
        }
      }
    }
    context_.get_report().chunk_count += uses.size();
    co_await verify_chunks(std::move(uses));
  }

  Task<> verify_chunks(std::vector<ChunkUse> uses) {
    std::vector<chunk::ChunkReference> chunks;
    chunks.reserve(uses.size());
    for (const ChunkUse& use : uses) chunks.push_back(use.chunk);
    ClusterConnection& connection = context_.get_connection();
    const auto reports = co_await chunk::verify_chunk_copies(
        connection.get_router().get_endpoint(), connection.get_map(), std::move(chunks),
        chunk::kDefaultInspectionTimeout, context_.get_options().maximum_scrub_age);
    for (size_t index = 0; index < uses.size(); ++index) {
      const DamageKind kind = co_await classify_damage(connection, uses[index], reports[index]);
      std::optional<Finding> finding = check_copies(uses[index], reports[index], kind);
      if (!finding) continue;
      if (suspects_.size() == kMaximumSuspectChunkCount) {
        is_truncated_ = true;
        break;
      }
      uses[index].finding = std::move(*finding);
      suspects_.push_back(std::move(uses[index]));
    }
  }

  // A chunk that is referenced after it was found missing was referenced at that time too.
  Task<Status> drop_unreferenced_suspects() {
    for (ChunkUse& suspect : std::exchange(suspects_, {})) {
      if (suspect.finding.kind == DamageKind::kUnreadableChunk)
        CO_RETURN_IF_ERROR(co_await reclassify_incomplete_block(suspect));
      if (suspect.finding.kind != DamageKind::kUnchecked) {
        CO_ASSIGN_OR_RETURN(const bool is_referenced, co_await is_still_referenced(suspect));
        if (!is_referenced) continue;
      }
      suspects_.push_back(std::move(suspect));
    }
    co_return Status();
  }

  // If only snapshots have the chunk, adds the name of the newest to the finding.
  Task<Result<bool>> is_still_referenced(ChunkUse& use) {
    use.is_only_in_trash = false;
    Reference live_reference = Reference::kNone;
    if (use.epoch == kLiveEpoch) {
      CO_ASSIGN_OR_RETURN(live_reference, co_await find_reference_in(SnapshotTag(), use));
      if (live_reference == Reference::kLinkedFile) co_return true;
    }
    const std::shared_ptr<const ClusterMap> map = context_.get_connection().share_map();
    for (const SnapshotInfo& snapshot : std::views::reverse(map->snapshot_catalog.snapshots)) {
      if (snapshot.epoch > use.epoch) continue;
      CO_ASSIGN_OR_RETURN(const Reference reference, co_await find_reference_in(snapshot.tag, use));
      // A snapshot does not keep the files that were in the trash.
      if (reference != Reference::kLinkedFile) continue;
      use.finding.description +=
          fmt::format("; the newest snapshot that has it is {:?}", snapshot.name);
      co_return true;
    }
    use.is_only_in_trash = live_reference == Reference::kTrashedFile;
    co_return use.is_only_in_trash;
  }

  // The chunks of an unlinked inode, or of blocks that are being erased, may be collected already.
  Task<Result<Reference>> find_reference_in(SnapshotTag tag, const ChunkUse& use) {
    const InodeId inode =
        assign_snapshot_tag(InodeId(metadata::Key::parse_integer(use.block_key, 0)), tag);
    const uint64_t block_index = metadata::Key::parse_integer(use.block_key, 1);
    const metadata::Key block_key(metadata::Table::kBlock, inode.value, block_index);
    CO_ASSIGN_OR_RETURN(const auto erasure,
                        co_await context_.read_row<metadata::file::BlockRange>(
                            shard_, metadata::file::make_erasure_key(inode), 1));
    if (erasure && erasure->contains_block(block_index)) co_return Reference::kNone;
    CO_ASSIGN_OR_RETURN(const auto row, co_await context_.read_row<metadata::InodeRow>(
                                            shard_, metadata::make_inode_key(inode), 1));
    if (!row || row->is_orphan()) co_return Reference::kNone;
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await context_.read_row<ExtentList>(shard_, block_key, 2));
    if (!extents || std::ranges::count(*extents, use.chunk, &metadata::file::Extent::chunk) == 0)
      co_return Reference::kNone;
    co_return row->link_count > 0 ? Reference::kLinkedFile : Reference::kTrashedFile;
  }

  Context& context_;
  ShardId shard_;
  bool repairs_damage_;
  std::vector<ChunkUse> suspects_;
  bool is_truncated_ = false;
};

Task<Status> check_shard_chunks(Context& context, ShardId shard, bool repairs_damage) {
  ChunkCheck check(context, shard, repairs_damage);
  co_return co_await check.check_blocks();
}

}  // namespace

Task<Status> check_chunks(Context& context) {
  context.begin_phase("reading file data");
  const bool repairs_damage =
      context.get_options().repairs_damage && check_can_repair(context) &&
      context.get_connection().get_map().feature_version >= kFeatureVersion4;
  context.get_report().maximum_scrub_age = context.get_options().maximum_scrub_age;
  CO_RETURN_IF_ERROR(co_await context.visit_shards(
      context.get_connection().get_map().shards.size(),
      [&](ShardId shard) { return check_shard_chunks(context, shard, repairs_damage); },
      ShardWork::kFileData));
  CO_RETURN_IF_ERROR(co_await add_paths_to_findings(context));
  if (repairs_damage) co_await acknowledge_mixed_files(context);
  co_return Status();
}

}  // namespace reelfs::admin::fsck
