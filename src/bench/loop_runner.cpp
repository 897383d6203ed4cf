#include "bench/loop_runner.h"

#include <cmath>

#include "runtime/future.h"
#include "runtime/wait_for_all.h"

namespace reelfs::bench {
namespace {

constexpr size_t kOpenConcurrency = 256;
constexpr Duration kCloseTimeout = 5s;
// An open loop that has fallen behind stops starting operations this long after the end.
constexpr Duration kBacklogTimeout = 2s;

template <typename T>
Task<> discard_result(Task<T> task) {
  static_cast<void>(co_await task);
}

Task<> signal_completion(Task<> task, Future<bool> completion) {
  co_await task;
  completion.set_value(true);
}

}  // namespace

LoopRunner::LoopRunner(const RunContext& context, size_t loop_index,
                       std::unique_ptr<Connector> connector)
    : context_(context),
      loop_index_(loop_index),
      random_(mix_seeds(context.options.seed, loop_index)),
      connector_(std::move(connector)) {
  size_t first_mount_index = 0;
  for (size_t load_index = 0; load_index < context.workload.loads.size(); ++load_index) {
    const Load& load = context.workload.loads[load_index];
    const size_t sessions_per_mount =
        load.metric == Metric::kOperation ? context.options.sessions_per_mount : 1;
    for (size_t index = 0; index < load.session_count; ++index) {
      if (index / kMoveGroupSize % context.loop_count != loop_index) continue;
      if (load.has_independent_sessions || assignments_.empty() ||
          assignments_.back().load_index != load_index) {
        schedules_.emplace_back();
      }
      assignments_.push_back({load_index, index, schedules_.size() - 1,
                              first_mount_index + (index / sessions_per_mount)});
      schedules_.back().rate += load.rate / static_cast<double>(load.session_count);
    }
    first_mount_index += (load.session_count + sessions_per_mount - 1) / sessions_per_mount;
  }
}

Task<bool> LoopRunner::run_while_progressing(std::string_view phase, Task<> task, Duration timeout,
                                             TimePoint grace_end) {
  const Future<bool> completion;
  TaskScope scope;
  scope.spawn_task(signal_completion(std::move(task), completion));
  while (true) {
    const uint64_t progress_count = recorder_.get_progress_count();
    if (co_await completion.wait_for(timeout)) co_return true;
    if (recorder_.get_progress_count() == progress_count && get_loop().get_time() > grace_end)
      break;
  }
  get_measurements().errors.add_failure(
      fmt::format("no call finished for {} s during {}", timeout / 1s, phase));
  co_return false;
}

Task<> LoopRunner::open_remaining_sessions(size_t& next_index) {
  while (next_index < sessions_.size() && get_measurements().errors.count == 0) {
    const size_t index = next_index++;
    Result<std::unique_ptr<ProtocolSession>> session =
        co_await connector_->open_session(assignments_[index].mount_index);
    recorder_.record_progress();
    if (session) {
      sessions_[index] =
          std::make_unique<CheckedSession>(std::move(*session), recorder_, context_.pattern);
    } else {
      get_measurements().errors.add_failure("cannot open a session: " +
                                            describe_error(session.error()));
    }
  }
}

Task<bool> LoopRunner::open_sessions() {
  sessions_.resize(assignments_.size());
  size_t next_index = 0;
  std::vector<Task<>> tasks;
  tasks.reserve(kOpenConcurrency);
  for (size_t count = 0; count < kOpenConcurrency; ++count) {
    tasks.push_back(open_remaining_sessions(next_index));
  }
  co_await run_while_progressing("session creation", wait_for_all(std::move(tasks)),
                                 context_.options.progress_timeout);
  co_return get_measurements().errors.count == 0;
}

Task<bool> LoopRunner::create_dataset() {
  if (loop_index_ != 0) co_return true;
  co_return co_await run_setup(discard_result(context_.dataset.create_nodes(sessions_)));
}

Task<bool> LoopRunner::look_up_dataset() {
  const size_t loops_per_process = context_.loop_count / context_.options.process_count;
  if (loop_index_ == 0 || loop_index_ % loops_per_process != 0 || sessions_.empty()) co_return true;
  co_return co_await run_setup(discard_result(context_.dataset.look_up_nodes(sessions_)));
}

Task<bool> LoopRunner::run_setup(Task<> task) {
  co_await run_while_progressing("setup", std::move(task), context_.options.progress_timeout);
  co_return get_measurements().errors.count + get_measurements().violations.count == 0;
}

Task<bool> LoopRunner::create_agents() {
  for (size_t index = 0; index < assignments_.size(); ++index) {
    const auto [load_index, agent_index, schedule_index, mount_index] = assignments_[index];
    const Load& load = context_.workload.loads[load_index];
    const uint64_t agent_id = mix_seeds(load_index, agent_index);
    agents_.push_back(load.make_agent({.session = *sessions_[index],
                                       .dataset = context_.dataset,
                                       .options = context_.options,
                                       .index = agent_index,
                                       .agent_count = load.session_count,
                                       .random = Random(mix_seeds(context_.options.seed, agent_id)),
                                       .content_seed = mix_seeds(context_.run_id, agent_id)}));
  }
  std::vector<Task<>> tasks;
  tasks.reserve(agents_.size());
  for (const auto& agent : agents_) tasks.push_back(agent->prepare_run());
  co_return co_await run_setup(wait_for_all(std::move(tasks)));
}

TimePoint LoopRunner::take_due_time(Schedule& schedule) {
  double rate = schedule.rate;
  if (schedule.next_due_time >= schedule.surge_start &&
      schedule.next_due_time < schedule.surge_end) {
    if (get_loop().get_time() < schedule.surge_end) {
      rate *= context_.options.surge_factor;
    } else {
      schedule.next_due_time = schedule.surge_end;
    }
  }
  const std::chrono::duration<double> interval(-std::log1p(-generate_fraction(random_)) / rate);
  return std::exchange(schedule.next_due_time,
                       schedule.next_due_time + std::chrono::round<Duration>(interval));
}

Task<> LoopRunner::run_agent(size_t index, TimePoint start, TimePoint end) {
  Schedule& schedule = schedules_[assignments_[index].schedule_index];
  const Load& load = context_.workload.loads[assignments_[index].load_index];
  if (!load.runs_operations) co_return;
  const Duration idle_time =
      load.metric == Metric::kOperation ? context_.options.idle_time : Duration();
  while (true) {
    const TimePoint now = get_loop().get_time();
    if (now >= end + kBacklogTimeout) co_return;
    const TimePoint due_time = schedule.rate > 0 ? take_due_time(schedule) : std::max(now, start);
    if (due_time >= end) co_return;
    if (due_time > now) co_await sleep_for(due_time - now);
    if (co_await agents_[index]->run_operation(due_time)) {
      recorder_.record_latency(load.metric, due_time);
      if (context_.options.retention) co_await agents_[index]->delete_expired_files();
      const Duration pause =
          std::min(agents_[index]->get_pause() + idle_time, end - get_loop().get_time());
      if (schedule.rate == 0 && pause > Duration()) co_await sleep_for(pause);
    } else if (get_loop().get_time() == now) {
      // A failure that needs no round trip would otherwise monopolize the loop.
      co_await sleep_for(1ms);
    }
  }
}

Task<bool> LoopRunner::run_loads(TimePoint start, TimePoint end) {
  const TimePoint load_start = start - context_.options.warm_up;
  for (Schedule& schedule : schedules_) {
    schedule.next_due_time = load_start;
    if (schedule.rate > 0) take_due_time(schedule);
  }
  for (const Assignment& assignment : assignments_) {
    if (context_.workload.loads[assignment.load_index].metric != Metric::kOperation) continue;
    schedules_[assignment.schedule_index].surge_start = start;
    schedules_[assignment.schedule_index].surge_end = start + context_.options.surge_duration;
  }
  recorder_.start_run(start, end);
  std::vector<Task<>> tasks;
  tasks.reserve(agents_.size());
  for (size_t index = 0; index < agents_.size(); ++index) {
    tasks.push_back(run_agent(index, load_start, end));
  }
  const bool has_finished = co_await run_while_progressing(
      "the run", wait_for_all(std::move(tasks)), context_.options.progress_timeout, end);
  recorder_.stop_run();
  for (const Schedule& schedule : schedules_) {
    const std::chrono::duration<double> backlog = end - std::min(schedule.next_due_time, end);
    get_measurements().unissued_count += std::llround(backlog.count() * schedule.rate);
  }
  co_return has_finished;
}

void LoopRunner::add_mount_indexes(std::vector<size_t>& indexes) const {
  for (const Assignment& assignment : assignments_) indexes.push_back(assignment.mount_index);
}

void LoopRunner::add_expected_entries(ExpectedListings& listings) const {
  for (const auto& agent : agents_) agent->add_expected_entries(listings);
}

Task<bool> LoopRunner::verify_results(std::span<const ExpectedListing> listings) {
  std::vector<Task<>> tasks;
  tasks.reserve(agents_.size());
  for (const auto& agent : agents_) tasks.push_back(agent->run_untimed_work());
  // The loops that have sessions are the first ones, and the main load is on all of them.
  const size_t stride = std::min(
      context_.loop_count, (context_.options.session_count + kMoveGroupSize - 1) / kMoveGroupSize);
  for (size_t index = loop_index_; loop_index_ < stride && index < listings.size();
       index += stride) {
    CheckedSession& session = *sessions_[index / stride % sessions_.size()];
    tasks.push_back(
        discard_result(session.check_listing(listings[index].first, listings[index].second)));
  }
  co_return co_await run_while_progressing("verification", wait_for_all(std::move(tasks)),
                                           context_.options.progress_timeout);
}

Task<bool> LoopRunner::close_sessions() {
  std::vector<Task<>> tasks;
  for (const auto& session : sessions_) {
    if (session) tasks.push_back(discard_result(session->close_session()));
  }
  // A session that is not closed expires, so a failure here does not affect the result.
  const Future<bool> completion;
  TaskScope scope;
  scope.spawn_task(signal_completion(wait_for_all(std::move(tasks)), completion));
  co_await completion.wait_for(kCloseTimeout);
  co_return true;
}

}  // namespace reelfs::bench
