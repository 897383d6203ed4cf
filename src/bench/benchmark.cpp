#include "bench/benchmark.h"

#include <set>

#include "base/codec.h"
#include "bench/echo_chain.h"
#include "bench/loop_runner.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::bench {
namespace {

// Lets every loop receive the start time before it is reached.
constexpr Duration kStartDelay = 20ms;

// Returns the values of all processes. A null `group` stands for a single process.
template <typename T>
Task<Result<std::vector<T>>> exchange_values(ProcessGroup* group, T own_value) {
  std::vector<T> values;
  if (group == nullptr) {
    values.push_back(std::move(own_value));
    co_return values;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> messages,
                      co_await group->exchange_messages(encode_value(own_value)));
  for (const std::string& message : messages) {
    CO_ASSIGN_OR_RETURN(T value, decode_value<T>(message));
    values.push_back(std::move(value));
  }
  co_return values;
}

// Runs phases on all loops, in step with the other processes. The state of a loop is created, used
// and destroyed on that loop.
class Coordinator {
 public:
  Coordinator(const RunContext& context, const Environment& environment, ProcessGroup* group)
      : context_(context),
        environment_(environment),
        group_(group),
        slots_(environment.loops.size()) {}

  Task<Result<RunResult>> run_phases() {
    co_await run_on_all_loops([this](Slot& slot) { return create_runner(slot); });
    const Status status = co_await run_workload();
    co_await run_phase(&LoopRunner::close_sessions);
    for (const Slot& slot : slots_)
      result_.measurements.merge_from(slot.runner->get_measurements());
    co_await run_on_all_loops(destroy_runner);
    CO_RETURN_IF_ERROR(status);
    CO_ASSIGN_OR_RETURN(const auto results, co_await exchange_values(group_, result_));
    for (size_t index = 0; index < results.size(); ++index) {
      if (index == context_.options.process_index) continue;
      result_.measurements.merge_from(results[index].measurements);
      for (const auto& [name, amount] : results[index].consumption)
        result_.consumption[name] += amount;
    }
    co_return std::move(result_);
  }

 private:
  struct Slot {
    std::unique_ptr<LoopRunner> runner;
    TaskScope scope;
  };
  using Phase = std::function<Task<bool>(Slot&)>;

  // Returns an error only for a failure of the group. Other failures are in the measurements.
  Task<Status> run_workload() {
    CO_RETURN_IF_ERROR(co_await check_capacity());
    CO_ASSIGN_OR_RETURN(bool has_succeeded,
                        co_await agree_on_success(co_await run_phase(&LoopRunner::open_sessions)));
    if (!has_succeeded) co_return Status();
    if (!context_.workload.is_timed) {
      co_await run_phase(&LoopRunner::create_agents);
      co_await verify_results({});
      co_return Status();
    }
    CO_ASSIGN_OR_RETURN(has_succeeded,
                        co_await agree_on_success(co_await run_phase(&LoopRunner::create_dataset)));
    if (!has_succeeded) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto inodes,
                        co_await exchange_values(group_, context_.dataset.list_inodes()));
    if (!is_first_process()) CO_RETURN_IF_ERROR(context_.dataset.adopt_inodes(inodes.front()));
    if (environment_.adopt_dataset) {
      environment_.adopt_dataset(context_.dataset);
    } else {
      // Agents may move shots, so every process must have finished its lookups first.
      CO_ASSIGN_OR_RETURN(has_succeeded, co_await agree_on_success(
                                             co_await run_phase(&LoopRunner::look_up_dataset)));
      if (!has_succeeded) co_return Status();
    }
    // This exchange is also the barrier at which the processes start together.
    CO_ASSIGN_OR_RETURN(has_succeeded,
                        co_await agree_on_success(co_await run_phase(&LoopRunner::create_agents)));
    if (!has_succeeded) co_return Status();
    CO_ASSIGN_OR_RETURN(has_succeeded, co_await agree_on_success(co_await run_loads()));
    if (!has_succeeded) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto parts,
                        co_await exchange_values(group_, collect_expected_listings()));
    ExpectedListings listings;
    for (const ExpectedListings& part : parts) {
      for (const auto& [directory, digest] : part) listings[directory].merge_from(digest);
    }
    co_await verify_results({listings.begin(), listings.end()});
    co_return Status();
  }

  Task<Status> check_capacity() {
    if (!environment_.check_capacity) co_return Status();
    std::vector<size_t> indexes;
    for (const Slot& slot : slots_) slot.runner->add_mount_indexes(indexes);
    const Status status = environment_.check_capacity(
        std::set(indexes.begin(), indexes.end()).size(), indexes.size());
    CO_ASSIGN_OR_RETURN(const bool has_capacity, co_await agree_on_success(status.has_value()));
    if (has_capacity || !status) co_return status;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "another process of the group has too many mounts");
  }

  Task<Result<bool>> agree_on_success(bool has_succeeded) {
    CO_ASSIGN_OR_RETURN(const auto failure_counts,
                        co_await exchange_values(group_, has_succeeded ? 0 : 1));
    co_return std::ranges::max(failure_counts) == 0;
  }

  [[nodiscard]] bool is_first_process() const { return context_.options.process_index == 0; }

  Task<bool> run_loads() {
    // Without a warm-up, this reading must precede the first operation.
    Result<RequestCounts> initial_counts;
    if (environment_.read_request_counts) initial_counts = environment_.read_request_counts();
    const TimePoint start = get_loop().get_time() + kStartDelay + context_.options.warm_up;
    const TimePoint end = start + context_.options.duration;
    result_.start_time =
        get_loop().get_wall_time().time_since_epoch() + (start - get_loop().get_time());
    TaskScope meters;
    for (const auto& [name, meter] : environment_.meters) {
      if (meter)
        meters.spawn_task(measure_consumption(meter, start, end, result_.consumption[name]));
    }
    if (environment_.read_request_counts)
      meters.spawn_task(count_requests(std::move(initial_counts), start, end));
    if (!environment_.echo_addresses.empty()) meters.spawn_task(measure_network(start, end));
    const bool has_finished =
        co_await run_on_all_loops([=](Slot& slot) { return slot.runner->run_loads(start, end); });
    while (!meters.is_empty()) co_await sleep_for(kStartDelay);
    co_return has_finished;
  }

  Task<> verify_results(std::vector<ExpectedListing> listings) {
    co_await run_on_all_loops([&](Slot& slot) { return slot.runner->verify_results(listings); });
  }

  // Returns this process's share of the entries. The first process also covers the initial entries,
  // and the directories that must have remained empty.
  [[nodiscard]] ExpectedListings collect_expected_listings() const {
    ExpectedListings listings = is_first_process() ? make_initial_listings() : ExpectedListings();
    for (const Slot& slot : slots_) slot.runner->add_expected_entries(listings);
    return listings;
  }

  [[nodiscard]] ExpectedListings make_initial_listings() const {
    const Dataset& dataset = context_.dataset;
    ExpectedListings listings = {{dataset.hot_directory->info.inode, {}}};
    for (const Node* sequence : dataset.sequences.get_nodes()) listings[sequence->info.inode] = {};
    const bool are_shots_moved =
        std::ranges::any_of(context_.workload.shot_locations,
                            [](const auto& shot) { return shot.parent != InodeId(); });
    for (const Node* shot : dataset.shots.get_nodes()) {
      listings[shot->info.inode] = {};
      if (!are_shots_moved) {
        listings[shot->entry.directory].add_entry(shot->entry.name, shot->info.inode);
      }
    }
    return listings;
  }

  Task<> measure_network(TimePoint start, TimePoint end) {
    Recorder recorder(context_.options);
    recorder.start_run(start, end);
    co_await measure_echo_chains(*environment_.echo_network, environment_.echo_addresses, recorder,
                                 end);
    result_.measurements.merge_from(recorder.get_measurements());
  }

  Task<> count_requests(Result<RequestCounts> before, TimePoint start, TimePoint end) {
    if (context_.options.warm_up > Duration()) {
      co_await sleep_for(start - get_loop().get_time());
      before = environment_.read_request_counts();
    }
    co_await sleep_for(end - get_loop().get_time());
    const Result<RequestCounts> after = environment_.read_request_counts();
    if (!before || !after) {
      result_.measurements.errors.add_failure(describe_error((before ? after : before).error()));
      co_return;
    }
    for (const auto& [name, count] : *after) {
      if (count > (*before)[name]) result_.request_counts[name] = count - (*before)[name];
    }
  }

  static Task<> measure_consumption(const Meter& read_meter, TimePoint start, TimePoint end,
                                    uint64_t& total) {
    co_await sleep_for(start - get_loop().get_time());
    const uint64_t initial = read_meter();
    while (get_loop().get_time() < end) {
      co_await sleep_for(std::min<Duration>(1s, end - get_loop().get_time()));
      total = read_meter() - initial;
    }
  }

  Task<bool> create_runner(Slot& slot) {
    const size_t index = (context_.options.process_index * slots_.size()) +
                         static_cast<size_t>(&slot - slots_.data());
    slot.runner = std::make_unique<LoopRunner>(context_, index, environment_.make_connector(index));
    co_return true;
  }

  static Task<bool> destroy_runner(Slot& slot) {
    slot.runner.reset();
    co_return true;
  }

  Task<bool> run_phase(Task<bool> (LoopRunner::*method)()) {
    return run_on_all_loops([method](Slot& slot) { return ((*slot.runner).*method)(); });
  }

  Task<bool> run_on_all_loops(Phase phase) {
    remaining_count_ = slots_.size();
    has_failed_ = false;
    for (size_t index = 0; index < slots_.size(); ++index) {
      environment_.loops[index]->post_from_any_thread([this, &phase, &slot = slots_[index]] {
        slot.scope.spawn_task(report_completion(phase(slot)));
      });
    }
    co_await completion_.wait();
    co_return !has_failed_;
  }

  Task<> report_completion(Task<bool> task) {
    const bool has_succeeded = co_await task;
    // The report waits until this task has left its scope, which the coordinator then may destroy.
    get_loop().post([this, has_succeeded] {
      own_loop_.post_from_any_thread([this, has_succeeded] {
        has_failed_ |= !has_succeeded;
        if (--remaining_count_ == 0) completion_.notify_all();
      });
    });
  }

  RunContext context_;
  const Environment& environment_;
  ProcessGroup* group_;
  EventLoop& own_loop_ = get_loop();
  RunResult result_;
  size_t remaining_count_ = 0;
  bool has_failed_ = false;
  WaitList completion_;
  std::vector<Slot> slots_;
};

}  // namespace

Task<Result<RunResult>> run_benchmark(Options options, Environment environment) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Workload> workload, make_workload(options));
  if (options.process_index >= options.process_count) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "process_index {} is not below process_count {}", options.process_index,
                         options.process_count);
  }
  const std::unique_ptr<ProcessGroup> group =
      options.process_count > 1 ? environment.make_process_group() : nullptr;
  const size_t loop_count = environment.loops.size();
  CO_ASSIGN_OR_RETURN(
      const auto join_messages,
      co_await exchange_values(group.get(), std::pair(get_loop().generate_random(), loop_count)));
  for (const auto& [proposed_run_id, other_loop_count] : join_messages) {
    if (other_loop_count == loop_count) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "processes have {} and {} event loops; pass the same --loops to all",
                         loop_count, other_loop_count);
  }
  const uint64_t run_id = join_messages.front().first;
  const ContentPattern pattern;
  Dataset dataset(workload->shape, options.seed, run_id);
  Coordinator coordinator(
      {options, *workload, pattern, dataset, run_id, loop_count * options.process_count},
      environment, group.get());
  CO_ASSIGN_OR_RETURN(RunResult result, co_await coordinator.run_phases());
  result.frame_size = workload->frame_size;
  for (const Load& load : workload->loads) result.total_session_count += load.session_count;
  if (workload->recorded_frames) result.recorded_frame_count = workload->recorded_frames->size();
  if (workload->is_timed) result.top_directory = dataset.get_top_directory_name();
  co_return result;
}

}  // namespace reelfs::bench
