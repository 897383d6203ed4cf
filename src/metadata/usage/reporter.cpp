#include "metadata/usage/reporter.h"

#include <algorithm>

#include "metadata/usage/initial_count.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::usage {
namespace {

// A step restarts for each row that is not cached.
constexpr size_t kSourcesPerStep = 32;
constexpr size_t kMaximumBatchSize = 4096;
constexpr Duration kBatchTimeout = 5s;

// Calls `function(view, index)` for each index below `count`, in several steps. Returns the newest
// log index that they have read or written.
template <typename Function>
Task<Result<LogIndex>> process_in_steps(LeaderContext& leader, size_t count, Function function) {
  LogIndex newest_index;
  for (size_t begin = 0; begin < count; begin += kSourcesPerStep) {
    const size_t end = std::min(begin + kSourcesPerStep, count);
    const auto process_page = [&](storage::View& view) -> Status {
      for (size_t index = begin; index < end; ++index) RETURN_IF_ERROR(function(view, index));
      return {};
    };
    storage::StepReceipt receipt;
    CO_RETURN_IF_ERROR(co_await evaluate_background_step(leader, process_page, &receipt));
    newest_index = std::max(newest_index, receipt.index);
  }
  co_return newest_index;
}

// Returns what the directory `total.reported_parent` must store for `directory`.
Contribution make_total_contribution(storage::View& view, InodeId directory,
                                     const TotalRow& total) {
  const bool is_current_parent = total.reported_parent == load_parent(view, directory);
  return {total.reported_parent, directory, is_current_parent ? total.usage : TreeUsage()};
}

}  // namespace

Task<Status> Reporter::run_rounds() {
  while (true) {
    const TimePoint next_round_time = get_loop().get_time() + kReportInterval;
    if (tracker_.get_state().generation == 0)
      request_generation(leader_.get_router().get_map().usage_generation);
    // The count takes at most half of the time.
    CO_RETURN_IF_ERROR(co_await continue_initial_count(leader_, tracker_, requested_generation_,
                                                       next_round_time - kReportInterval / 2));
    CO_RETURN_IF_ERROR(co_await fold_deltas());
    CO_RETURN_IF_ERROR(co_await apply_acknowledgements());
    propagation_.record_round(tracker_.get_state(), tracker_.get_unreported_sources());
    const std::set<Source>& sources = tracker_.get_unreported_sources();
    CO_RETURN_IF_ERROR(co_await send_reports({sources.begin(), sources.end()}));
    CO_RETURN_IF_ERROR(co_await send_urgent_reports_until(next_round_time));
  }
}

void Reporter::mark_total_urgent(InodeId directory) {
  if (leader_.get_router().get_map().quotas.empty()) return;
  urgent_sources_.insert({directory, SourceKind::kTotal});
  request_urgent_reports();
}

void Reporter::request_urgent_reports() {
  if (urgent_sources_.empty()) return;
  are_urgent_reports_due_ = true;
  urgent_report_waiter_.notify_all();
}

Task<Status> Reporter::send_urgent_reports_until(TimePoint deadline) {
  do {
    const Duration remaining_time = std::max(deadline - get_loop().get_time(), Duration());
    if (!are_urgent_reports_due_) co_await urgent_report_waiter_.wait_for(remaining_time);
    if (!std::exchange(are_urgent_reports_due_, false)) continue;
    CO_RETURN_IF_ERROR(co_await apply_acknowledgements());
    std::erase_if(urgent_sources_, [this](Source source) {
      return !tracker_.get_unreported_sources().contains(source);
    });
    if (urgent_sources_.empty()) continue;
    CO_RETURN_IF_ERROR(co_await send_reports({urgent_sources_.begin(), urgent_sources_.end()}));
  } while (get_loop().get_time() < deadline);
  co_return Status();
}

Task<Status> Reporter::send_reports(std::vector<Source> sources) {
  CO_ASSIGN_OR_RETURN(Batches batches, co_await prepare_batches(std::move(sources)));
  for (auto& [receiver, reports] : batches)
    leader_.spawn_task(send_batch(receiver, std::move(reports)));
  co_return Status();
}

Task<Status> Reporter::fold_deltas() {
  std::vector<InodeId> directories;
  for (const auto& [directory, delta] : tracker_.get_deltas()) directories.push_back(directory);
  const ShardId shard = leader_.get_shard_id();
  const auto fold_delta = [&](storage::View& view, size_t index) -> Status {
    const InodeId directory = directories[index];
    const auto delta = tracker_.get_deltas().find(directory);
    if (delta == tracker_.get_deltas().end()) return {};
    const TreeUsage usage = load_usage(view, make_local_usage_key(directory)) + delta->second;
    store_usage(view, make_local_usage_key(directory), usage);
    view.erase_row(make_delta_key(directory));
    if (get_home_shard(directory) == shard) {
      store_contribution(view, {directory, make_shard_contributor(shard), usage});
    } else {
      mark_unreported(view, {directory, SourceKind::kLocalUsage});
    }
    return {};
  };
  CO_RETURN_IF_ERROR(co_await process_in_steps(leader_, directories.size(), fold_delta));
  co_return Status();
}

Task<Status> Reporter::apply_acknowledgements() {
  std::vector<Report> reports;
  for (const auto& [receiver, batch] : std::exchange(acknowledged_batches_, {})) {
    busy_receivers_.erase(receiver);
    if (batch.first == tracker_.get_state().generation)
      reports.insert(reports.end(), batch.second.begin(), batch.second.end());
  }
  CO_RETURN_IF_ERROR(
      co_await process_in_steps(leader_, reports.size(), [&](storage::View& view, size_t index) {
        apply_acknowledgement(view, reports[index]);
        return Status();
      }));
  for (const Report& report : reports) {
    // A total that was retracted has yet to reach its new parent.
    if (!report.contribution.usage.is_zero())
      propagation_.record_acknowledgement(report.source, report.flag_sequence);
  }
  co_return Status();
}

void Reporter::apply_acknowledgement(storage::View& view, const Report& report) const {
  const Source& source = report.source;
  const Contribution& contribution = report.contribution;
  bool is_current = false;
  if (source.kind == SourceKind::kLocalUsage) {
    is_current = load_usage(view, make_local_usage_key(source.directory)) == contribution.usage;
  } else if (TotalRow total = load_total(view, source.directory); contribution.usage.is_zero()) {
    // No directory has a contribution now, so the next report can go to another parent.
    total.reported_parent = InodeId();
    store_total(view, source.directory, total);
  } else {
    is_current = make_total_contribution(view, source.directory, total) == contribution;
  }
  if (is_current) view.erase_row(make_unreported_key(source));
}

Task<Result<Reporter::Batches>> Reporter::prepare_batches(std::vector<Source> sources) {
  // No source is omitted from every full batch.
  if (sources.size() > kMaximumBatchSize) {
    const auto offset = static_cast<ptrdiff_t>(get_loop().generate_random() % sources.size());
    std::ranges::rotate(sources, sources.begin() + offset);
  }
  std::vector<std::optional<Report>> reports(sources.size());
  CO_ASSIGN_OR_RETURN(
      const LogIndex newest_index,
      co_await process_in_steps(leader_, sources.size(), [&](storage::View& view, size_t index) {
        std::optional<Report>& report = reports[index] = prepare_report(view, sources[index]);
        if (!report) return Status();
        report->flag_sequence = propagation_.get_sequence();
        report->is_urgent = urgent_sources_.contains(report->source);
        return Status();
      }));
  // A deposed leader may send: its successor reports the same sources, with higher batch numbers.
  CO_RETURN_IF_ERROR(
      co_await leader_.get_leadership().confirm_step({newest_index, /*has_writes=*/true}));
  Batches batches;
  for (const std::optional<Report>& report : reports) {
    if (!report) continue;
    const ShardId receiver = get_home_shard(report->contribution.directory);
    if (!busy_receivers_.contains(receiver) && batches[receiver].size() < kMaximumBatchSize)
      batches[receiver].push_back(*report);
  }
  co_return batches;
}

std::optional<Reporter::Report> Reporter::prepare_report(storage::View& view, Source source) const {
  const InodeId directory = source.directory;
  if (source.kind == SourceKind::kLocalUsage) {
    return Report{source,
                  {directory, make_shard_contributor(leader_.get_shard_id()),
                   load_usage(view, make_local_usage_key(directory))}};
  }
  TotalRow total = load_total(view, directory);
  if (total.reported_parent == InodeId()) {
    if (!total.usage.is_zero()) total.reported_parent = load_parent(view, directory);
    if (total.reported_parent == InodeId()) {
      view.erase_row(make_unreported_key(source));
      return std::nullopt;
    }
    store_total(view, directory, total);
  }
  return Report{source, make_total_contribution(view, directory, total)};
}

Task<> Reporter::send_batch(ShardId receiver, std::vector<Report> reports) {
  busy_receivers_.insert(receiver);
  const uint64_t generation = tracker_.get_state().generation;
  ReportUsageRequest request{
      generation, leader_.get_shard_id(), {leader_.get_leadership().get_term(), ++batch_count_}};
  for (const Report& report : reports) {
    request.contributions.push_back(report.contribution);
    if (propagation_.is_flagged(report.source))
      request.flagged_directories.push_back(report.contribution.directory);
    if (report.is_urgent) request.urgent_directories.push_back(report.contribution.directory);
  }
  std::ranges::sort(request.flagged_directories);
  if (co_await leader_.get_router().call_leader(receiver, std::move(request), kBatchTimeout)) {
    acknowledged_batches_[receiver] = {generation, std::move(reports)};
    request_urgent_reports();
  } else {
    busy_receivers_.erase(receiver);
  }
}

Task<Result<rpc::Empty>> Reporter::accept_batch(ReportUsageRequest request) {
  const Key number_key(Table::kUsageBatch, request.sender.value);
  const auto accept_contribution = [&](storage::View& view, size_t index) -> Status {
    const CountState& state = tracker_.get_state();
    if (!state.is_active() || state.generation != request.generation) {
      return make_error(ErrorCode::kConflict, "the batch has generation {}, and the shard {}",
                        request.generation, state.generation);
    }
    const auto last_number = view.get_row<BatchNumber>(number_key).value_or(BatchNumber());
    if (request.number < last_number) {
      record_coverage("usage.late_batch_refused");
      return make_error(ErrorCode::kConflict, "shard {} has sent a later batch", request.sender);
    }
    if (request.number != last_number) view.put_row(number_key, request.number);
    const Contribution& contribution = request.contributions[index];
    store_contribution(view, contribution);
    if (std::ranges::binary_search(request.flagged_directories, contribution.directory))
      propagation_.flag_source({contribution.directory, SourceKind::kTotal});
    return {};
  };
  CO_ASSIGN_OR_RETURN(
      const LogIndex newest_index,
      co_await process_in_steps(leader_, request.contributions.size(), accept_contribution));
  for (const InodeId directory : request.urgent_directories) mark_total_urgent(directory);
  CO_RETURN_IF_ERROR(
      co_await leader_.get_leadership().confirm_step({newest_index, /*has_writes=*/true}));
  co_return rpc::Empty();
}

}  // namespace reelfs::metadata::usage
