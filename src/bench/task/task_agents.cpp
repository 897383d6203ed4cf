#include "bench/task/task_agents.h"

#include "bench/expiry_queue.h"

namespace reelfs::bench {
namespace {

class TaskAgent final : public Agent {
 public:
  TaskAgent(const AgentContext& context, std::shared_ptr<StudioTree> tree, PublishOptions options)
      : context_(context), tree_(std::move(tree)), options_(options) {}

  Task<bool> run_operation(TimePoint due_time) override {
    const bool is_first_task = task_count_ == 0;
    const size_t output_index = select_next_output();
    const auto report = std::make_shared<TaskReport>();
    const auto run_task = [tree = tree_, report, output = outputs_[output_index],
                           seed = context_.random()](const std::string& mount_point) -> Status {
      TaskCalls calls(*tree, mount_point, *report);
      RETURN_IF_ERROR(launch_programs(calls));
      RETURN_IF_ERROR(read_texture_tiles(calls, Random(seed)));
      return write_task_output(calls, output);
    };
    if (!co_await context_.session.run_on_mount("task", run_task)) co_return false;
    expiring_outputs_.add_key(output_index);
    get_recorder().record_latency(is_first_task ? Metric::kFirstTask : Metric::kLaterTask,
                                  due_time);
    record_report(*report);
    if (report->stale_answer.empty()) co_return true;
    ++get_recorder().get_measurements().stale_task_count;
    co_return context_.options.allows_stale_tasks ||
        context_.session.report_violation("stale task: " + report->stale_answer);
  }

  Task<> delete_expired_files() override {
    for (const size_t index : expiring_outputs_.take_expired_keys()) {
      const TimePoint start_time = get_loop().get_time();
      const auto report = std::make_shared<TaskReport>();
      const auto delete_files = [tree = tree_, report,
                                 output = outputs_[index]](const std::string& mount_point) {
        TaskCalls calls(*tree, mount_point, *report);
        return delete_task_output(calls, output);
      };
      if (!co_await context_.session.run_on_mount("deletion", delete_files)) continue;
      get_recorder().record_latency(Metric::kDelete, start_time);
      record_report(*report);
      if (!report->stale_answer.empty() && !context_.options.allows_stale_tasks)
        context_.session.report_violation("stale deletion: " + report->stale_answer);
    }
  }

 private:
  Recorder& get_recorder() const { return context_.session.get_recorder(); }

  size_t select_next_output() {
    const size_t index = task_count_++ % std::max<size_t>(options_.frame_limit / kFramesPerTask, 1);
    if (index == outputs_.size()) {
      outputs_.push_back({.shot = shots_.choose_index(context_.random),
                          .name_prefix = fmt::format("beauty_{}_{}", context_.index, index),
                          .frame_size = options_.frame_size});
    }
    outputs_[index].content_seed = mix_seeds(context_.content_seed, task_count_);
    return index;
  }

  void record_report(const TaskReport& report) const {
    Recorder& recorder = get_recorder();
    const TimePoint now = get_loop().get_time();
    recorder.record_call(now - report.longest_call, report.read_bytes, report.written_bytes);
    recorder.record_system_calls(report.system_call_count);
    for (const auto& [phase, duration] : report.phase_durations)
      recorder.record_latency(phase, now - duration);
    for (const PublishSample& sample : report.publishes) {
      const TimePoint start_time =
          now - sample.create_duration - sample.write_duration - sample.rename_duration;
      recorder.record_latency(Metric::kPublish, start_time);
      recorder.record_publish(sample, start_time);
    }
  }

  AgentContext context_;
  std::shared_ptr<StudioTree> tree_;
  PublishOptions options_;
  ZipfDistribution shots_{kStudioShotCount};
  uint64_t task_count_ = 0;
  std::vector<TaskOutput> outputs_;
  ExpiryQueue<size_t> expiring_outputs_{context_.options.retention};
};

// An agent that calls the blocking methods of the tree.
class TreeAgent : public Agent {
 public:
  TreeAgent(const AgentContext& context, std::shared_ptr<StudioTree> tree)
      : context_(context), tree_(std::move(tree)) {}

 protected:
  using Method = Status (StudioTree::*)(const std::string& mount_point, size_t index);

  Task<bool> call_method(std::string_view description, Method method, size_t index) {
    return context_.session.run_on_mount(
        description, [tree = tree_, method, index](const std::string& mount_point) {
          return ((*tree).*method)(mount_point, index);
        });
  }

  Task<bool> call_for_each_index(std::string_view description, Method method, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      if (!co_await call_method(description, method, index)) co_return false;
    }
    co_return true;
  }

  AgentContext context_;
  std::shared_ptr<StudioTree> tree_;
};

class ReleaseAgent final : public TreeAgent {
 public:
  using TreeAgent::TreeAgent;

  Task<> prepare_run() override {
    tree_->set_top_directory(context_.dataset.get_top_directory_name(), context_.content_seed);
    const auto create_directories = std::bind_front(&StudioTree::create_directories, tree_);
    if (co_await context_.session.run_on_mount("setup", create_directories) &&
        co_await call_for_each_index("setup", &StudioTree::release_package, kPackageCount) &&
        co_await call_for_each_index("setup", &StudioTree::create_texture, kStudioTextureCount)) {
      co_await call_for_each_index("setup", &StudioTree::create_shot, kStudioShotCount);
    }
  }

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    return call_method("release", &StudioTree::release_package, context_.random() % kPackageCount);
  }
};

class ShotAgent final : public TreeAgent {
 public:
  using TreeAgent::TreeAgent;

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    return call_method("move", &StudioTree::move_shot, context_.random() % kStudioShotCount);
  }

  Task<> run_untimed_work() override {
    co_await call_for_each_index("verification", &StudioTree::verify_shot, kStudioShotCount);
  }
};

}  // namespace

std::unique_ptr<Agent> make_task_agent(const AgentContext& context,
                                       std::shared_ptr<StudioTree> tree, PublishOptions options) {
  return std::make_unique<TaskAgent>(context, std::move(tree), options);
}

std::unique_ptr<Agent> make_release_agent(const AgentContext& context,
                                          std::shared_ptr<StudioTree> tree) {
  return std::make_unique<ReleaseAgent>(context, std::move(tree));
}

std::unique_ptr<Agent> make_shot_agent(const AgentContext& context,
                                       std::shared_ptr<StudioTree> tree) {
  return std::make_unique<ShotAgent>(context, std::move(tree));
}

}  // namespace reelfs::bench
