#include "bench/benchmark.h"

#include "bench/loop_runner.h"
#include "runtime/task_scope.h"
#include "runtime/wait_list.h"

namespace reelfs::bench {
namespace {

// Lets every loop receive the start time before it is reached.
constexpr Duration kStartDelay = 20ms;

// Runs phases on all loops. The state of a loop is created, used and destroyed on that loop.
class Coordinator {
 public:
  Coordinator(const RunContext& context, const Environment& environment)
      : context_(context), environment_(environment), slots_(environment.loops.size()) {}

  Task<RunResult> run_phases() {
    co_await run_on_all_loops([this](Slot& slot) { return create_runner(slot); });
    if (co_await run_phase(&LoopRunner::open_sessions)) {
      if (!context_.workload.recorded_frames) {
        co_await run_workload();
      } else if (co_await run_phase(&LoopRunner::create_agents)) {
        co_await verify_results({});
      }
    }
    co_await run_phase(&LoopRunner::close_sessions);
    for (const Slot& slot : slots_)
      result_.measurements.merge_from(slot.runner->get_measurements());
    co_await run_on_all_loops(destroy_runner);
    co_return std::move(result_);
  }

 private:
  struct Slot {
    std::unique_ptr<LoopRunner> runner;
    TaskScope scope;
  };
  using Phase = std::function<Task<bool>(Slot&)>;

  Task<> run_workload() {
    if (!co_await run_phase(&LoopRunner::create_dataset)) co_return;
    co_await run_phase(&LoopRunner::create_agents);
    const TimePoint start = get_loop().get_time() + kStartDelay;
    const TimePoint end = start + context_.options.duration;
    TaskScope meters;
    meters.spawn_task(measure_cpu(environment_.read_server_cpu, start, end, result_.server_cpu));
    meters.spawn_task(measure_cpu(environment_.read_client_cpu, start, end, result_.client_cpu));
    const bool has_finished =
        co_await run_on_all_loops([=](Slot& slot) { return slot.runner->run_loads(start, end); });
    while (!meters.is_empty()) co_await sleep_for(kStartDelay);
    if (has_finished) co_await verify_results(collect_expected_listings());
  }

  Task<> verify_results(std::vector<ExpectedListing> listings) {
    co_await run_on_all_loops([&](Slot& slot) { return slot.runner->verify_results(listings); });
  }

  // Covers every directory that a workload changes, also those that must have remained empty.
  [[nodiscard]] std::vector<ExpectedListing> collect_expected_listings() const {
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
    for (const Slot& slot : slots_) slot.runner->add_expected_entries(listings);
    return {listings.begin(), listings.end()};
  }

  static Task<> measure_cpu(const CpuMeter& read_cpu, TimePoint start, TimePoint end,
                            std::optional<Duration>& total) {
    if (!read_cpu) co_return;
    co_await sleep_for(start - get_loop().get_time());
    const Duration initial = read_cpu();
    while (get_loop().get_time() < end) {
      co_await sleep_for(std::min<Duration>(1s, end - get_loop().get_time()));
      total = read_cpu() - initial;
    }
  }

  Task<bool> create_runner(Slot& slot) {
    const auto index = static_cast<size_t>(&slot - slots_.data());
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
  const uint64_t run_id = get_loop().generate_random();
  const ContentPattern pattern;
  Dataset dataset(workload->shape, options.seed, run_id);
  Coordinator coordinator({options, *workload, pattern, dataset, run_id, environment.loops.size()},
                          environment);
  RunResult result = co_await coordinator.run_phases();
  result.frame_size = workload->frame_size;
  for (const Load& load : workload->loads) result.total_session_count += load.session_count;
  if (workload->recorded_frames) {
    result.recorded_frame_count = workload->recorded_frames->size();
  } else {
    result.top_directory = dataset.get_top_directory_name();
  }
  co_return result;
}

}  // namespace reelfs::bench
