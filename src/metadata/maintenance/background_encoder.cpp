#include "metadata/maintenance/background_encoder.h"

#include "chunk/rewrite_request.h"
#include "metadata/content/write_epochs.h"
#include "metadata/leader_context.h"
#include "raft/status.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::metadata::file {
namespace {

constexpr size_t kEncoderPageRowCount = 256;
constexpr size_t kRoundWindowCount = 8192;
constexpr size_t kConcurrentWindowCount = 4;
// A round then ends, because probably no group has all of its members.
constexpr size_t kRoundFailureLimit = 16;
// A rewrite that adds space runs only while this part of the cluster is available.
constexpr uint64_t kRewriteReserveDivisor = 5;
constexpr Duration kEncoderPagePause = 20ms;

}  // namespace

Task<Status> BackgroundEncoder::run_rounds() {
  const Duration delay = leader_.get_options().files.encoding_delay;
  while (true) {
    const TimePoint start_time = get_loop().get_time() + delay;
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().evaluate_step(
        std::bind_front(&BackgroundEncoder::update_state, this)));
    CO_RETURN_IF_ERROR(co_await read_queue());
    CO_RETURN_IF_ERROR(co_await queue_old_blocks(start_time));
    co_await sleep_for(std::max(Duration(), start_time - get_loop().get_time()));
    failure_count_ = 0;
    std::vector<Task<>> workers;
    while (workers.size() < std::min(kConcurrentWindowCount, windows_.size())) {
      workers.push_back(convert_windows());
    }
    co_await wait_for_all(std::move(workers));
  }
}

Status BackgroundEncoder::update_state(storage::View& view) {
  const ClusterMap& map = leader_.get_router().get_map();
  const auto stored_state = view.get_row<EncoderState>(Key(Table::kEncoderState));
  EncoderState state = stored_state.value_or(EncoderState());
  // An earlier leader may have had a newer map.
  storage_ = map.version.value < state.map_version ? state.storage : describe_bulk_storage(map);
  if (storage_ == state.storage && stored_state) return {};
  if (requires_scan(state.storage, storage_)) state.scan_cursor.emplace(Key(Table::kBlock));
  const uint64_t minimum_file_size =
      !stored_state && storage_ == BulkStorage()
          ? UINT64_MAX
          : std::min(chunk_options_.minimum_bulk_bytes, chunk_options_.minimum_stripe_bytes);
  view.put_row(Key(Table::kEncoderState),
               EncoderState{storage_, map.version.value, minimum_file_size, state.scan_cursor});
  return {};
}

Task<Status> BackgroundEncoder::read_queue() {
  const Key table(Table::kChangedWindow);
  const auto scan_page = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
    return view.scan_rows(queue_cursor_, table.get_prefix_end(), kEncoderPageRowCount);
  };
  if (!windows_.empty()) co_return Status();
  while (windows_.size() < kRoundWindowCount) {
    CO_ASSIGN_OR_RETURN(const auto rows,
                        co_await leader_.get_leadership().evaluate_step(scan_page));
    for (const storage::Row& row : rows) {
      windows_.push_back({{InodeId(Key::parse_integer(row.key, 0)), Key::parse_integer(row.key, 1)},
                          storage::decode_row<uint64_t>(row.value)});
    }
    if (rows.size() < kEncoderPageRowCount) {
      queue_cursor_ = table;
      break;
    }
    queue_cursor_ = storage::get_successor_key(rows.back().key);
    co_await sleep_for(kEncoderPagePause);
  }
  co_return Status();
}

Task<Status> BackgroundEncoder::queue_old_blocks(TimePoint deadline) {
  // The queue stays short while the conversion is slow or fails.
  if (failure_count_ >= kRoundFailureLimit) co_return Status();
  size_t queued_count = windows_.size();
  const auto queue_page = [&](storage::View& view) -> Result<bool> {
    EncoderState state =
        view.get_row<EncoderState>(Key(Table::kEncoderState)).value_or(EncoderState());
    if (!state.scan_cursor) return false;
    const std::vector<storage::Row> rows = view.scan_rows(
        *state.scan_cursor, Key(Table::kBlock).get_prefix_end(), kEncoderPageRowCount);
    for (const storage::Row& row : rows) {
      const auto extents = storage::decode_row<ExtentList>(row.value);
      if (extents.empty() || extents.back().get_end() < state.minimum_file_size) continue;
      record_coverage("file.old_block_queued");
      view.put_row(make_changed_window_key({InodeId(Key::parse_integer(row.key, 0)),
                                            Key::parse_integer(row.key, 1) / kBlocksPerWindow}),
                   uint64_t{0});
      ++queued_count;
    }
    state.scan_cursor.reset();
    if (rows.size() == kEncoderPageRowCount) {
      state.scan_cursor = storage::get_successor_key(rows.back().key);
    }
    view.put_row(Key(Table::kEncoderState), state);
    return state.scan_cursor.has_value();
  };
  while (queued_count < kRoundWindowCount) {
    CO_ASSIGN_OR_RETURN(const bool has_more_blocks,
                        co_await leader_.get_leadership().evaluate_step(queue_page));
    if (!has_more_blocks || get_loop().get_time() >= deadline) break;
    co_await sleep_for(kEncoderPagePause);
  }
  co_return Status();
}

Task<> BackgroundEncoder::convert_windows() {
  while (!windows_.empty() && failure_count_ < kRoundFailureLimit) {
    const QueuedWindow window = windows_.front();
    windows_.pop_front();
    LoggedRewrite rewrite(leader_, window.id.inode);
    const Status status = co_await convert_window(window, rewrite);
    co_await rewrite.erase_row();
    if (!status && is_transient(status.error().code)) ++failure_count_;
    // Requests run between windows, also if these need no rewrite.
    co_await sleep_for(1ms);
  }
}

bool BackgroundEncoder::could_fill_cluster(InodeId inode, const RewritePlan& plan) const {
  const auto& snapshots = leader_.get_snapshot_state().snapshots;
  const ShardRouter& router = leader_.get_router();
  return (plan.adds_space || (!snapshots.empty() && !snapshots.back().precedes_inode(inode))) &&
         router.get_available_bytes().value_or(0) <=
             router.get_total_bytes() / kRewriteReserveDivisor;
}

RewritePlan BackgroundEncoder::plan_or_dequeue(storage::View& view, WindowId window) const {
  RewritePlan plan;
  if (const Result<InodeRow> row = load_inode(view, window.inode)) {
    const ContentReader reader(view, window.inode, *row);
    ExtentList extents;
    for (uint64_t block = 0; block < kBlocksPerWindow; ++block) {
      std::ranges::copy(reader.load_block(window.index * kBlocksPerWindow + block),
                        std::back_inserter(extents));
    }
    plan = plan_rewrite(extents, leader_.get_router().get_map(), storage_, chunk_options_);
  }
  if (plan.source.empty()) view.erase_row(make_changed_window_key(window));
  return plan;
}

Task<Status> BackgroundEncoder::convert_window(QueuedWindow window, LoggedRewrite& rewrite) {
  const InodeId inode = window.id.inode;
  WriteEpoch epoch;
  const auto plan_conversion = [&](storage::View& view) -> Result<RewritePlan> {
    if (view.get_row<uint64_t>(make_changed_window_key(window.id)) != window.change_counter &&
        !should_force_path("file.encode_changing_window")) {
      return RewritePlan();
    }
    epoch = load_write_epochs(view).current;
    RewritePlan plan = plan_or_dequeue(view, window.id);
    if (plan.source.empty() || could_fill_cluster(inode, plan)) return RewritePlan();
    ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, inode));
    rewrite.log_plan(view, row, plan.source, LoggedRewrite::Layout::kConcatenated);
    return plan;
  };
  storage::StepReceipt plan_receipt;
  CO_ASSIGN_OR_RETURN(const RewritePlan plan, co_await leader_.get_leadership().evaluate_step(
                                                  plan_conversion, &plan_receipt));
  if (plan.source.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().confirm_step(plan_receipt));
  // ReplacedChunkReleaser would keep the old chunks for an absent voter.
  if (!rewrite.is_logged())
    CO_RETURN_IF_ERROR(co_await leader_.get_leadership().wait_for_all_voters());
  CO_ASSIGN_OR_RETURN(const std::vector<chunk::ChunkReference> chunks,
                      co_await rewrite_data(inode, epoch, plan, rewrite.get_label()));

  EditOutcome outcome;
  const auto commit_conversion = [&](storage::View& view) -> Status {
    outcome = {};
    Result<InodeRow> row = load_inode(view, inode);
    if (row && is_chunk_committable(load_write_epochs(view), chunks.front().id)) {
      ContentEditor(view, inode, *row, leader_.get_options().files, outcome)
          .commit_rewrite(plan.source, chunks, /*retains_old_chunks=*/!rewrite.is_logged());
      rewrite.log_result(view, chunks);
    }
    plan_or_dequeue(view, window.id);
    return {};
  };
  reach_crash_point("file.before_rewrite_commit");
  CO_RETURN_IF_ERROR(co_await leader_.get_leadership().execute_step(commit_conversion));
  record_coverage(plan.storage_class == StorageClass::kBulkEncoded ? "file.window_encoded"
                                                                   : "file.window_moved");
  maintenance_.handle_outcome(outcome);
  co_return Status();
}

Task<Result<std::vector<chunk::ChunkReference>>> BackgroundEncoder::rewrite_data(
    InodeId inode, WriteEpoch epoch, const RewritePlan& plan,
    std::optional<chunk::ChunkLabel> label) {
  chunk::RewriteChunksRequest request{inode, epoch, {}, plan.storage_class, std::move(label)};
  for (const Extent& extent : plan.source) {
    request.slices.push_back({extent.chunk, extent.chunk_offset, extent.length});
  }
  // A random node, so that the whole cluster converts the files of one shard.
  const ClusterMap& map = leader_.get_router().get_map();
  const size_t start = static_cast<uint32_t>(get_loop().generate_random());
  for (size_t index = 0; index < map.nodes.size(); ++index) {
    const NodeInfo& node = map.nodes[(start + index) % map.nodes.size()];
    if (node.state != NodeState::kActive) continue;
    rpc::Channel& channel = leader_.get_router().get_endpoint().get_channel(
        node.address, chunk::get_rewrite_lane(map), rpc::TrafficClass::kBulk);
    if (channel.is_healthy()) co_return co_await channel.call(request, chunk::kRewriteTimeout);
  }
  co_return make_error(ErrorCode::kUnavailable, "no active node is reachable");
}

}  // namespace reelfs::metadata::file
