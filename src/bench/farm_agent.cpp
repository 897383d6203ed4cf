#include "bench/agents.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

// Calls of one worker per second at the studio's peak.
constexpr double kFarmStatRate = 22;
constexpr double kFarmCreateRate = 4.2;
constexpr double kFarmPublishRate = 0.105;
constexpr size_t kWorkingSetSize = 12;
constexpr uint64_t kStatsPerMiss = 6;
constexpr uint64_t kStatsPerNewDirectory = 20;

class FarmAgent final : public Agent {
 public:
  FarmAgent(const AgentContext& context, PublishOptions options)
      : context_(context),
        shot_(context_.dataset.shots.choose_node(context_.random)),
        creator_(make_create_agent(context)),
        next_new_index_(context_.random() % get_directories().size()) {
    options.shot = &shot_;
    publisher_ = make_publish_agent(context, options);
    while (working_set_.size() < kWorkingSetSize) {
      const Node* directory = &context_.dataset.tool_directories.choose_node(context_.random);
      if (!is_in_working_set(directory)) working_set_.push_back(directory);
    }
  }

  Task<bool> run_operation(TimePoint due_time) override {
    const double choice = choose_call(due_time);
    Metric metric = Metric::kPublish;
    bool has_succeeded = false;
    const TimePoint start_time = get_loop().get_time();
    if (choice < kFarmStatRate) {
      const bool is_new = context_.random() % kStatsPerNewDirectory == 0;
      metric = is_new ? Metric::kColdStat : Metric::kWarmStat;
      has_succeeded = co_await stat_file(
          is_new ? take_new_directory() : *working_set_[context_.random() % kWorkingSetSize]);
    } else if (choice < kFarmStatRate + kFarmCreateRate) {
      metric = Metric::kCreate;
      has_succeeded = co_await walk_to_directory(*context_.dataset.hot_directory) &&
                      co_await creator_->run_operation(due_time);
    } else {
      has_succeeded =
          co_await walk_to_directory(*shot_.parent) && co_await publisher_->run_operation(due_time);
    }
    // On a mount, the walk is part of the system call.
    if (metric != Metric::kPublish) context_.session.get_recorder().record_call(start_time);
    if (has_succeeded) context_.session.get_recorder().record_latency(metric, due_time);
    co_return has_succeeded;
  }

  Task<> delete_expired_files() override {
    co_await creator_->delete_expired_files();
    co_await publisher_->delete_expired_files();
  }

  Task<> run_untimed_work() override { return publisher_->run_untimed_work(); }
  void add_expected_entries(ExpectedListings& listings) const override {
    creator_->add_expected_entries(listings);
    publisher_->add_expected_entries(listings);
  }

 private:
  [[nodiscard]] std::span<Node* const> get_directories() const {
    return context_.dataset.tool_directories.get_nodes();
  }
  [[nodiscard]] bool is_in_working_set(const Node* directory) const {
    return std::ranges::count(working_set_, directory) > 0;
  }

  // Returns a point in the consecutive ranges of the stat, create and publish rates.
  double choose_call(TimePoint due_time) {
    constexpr double kOtherRate = kFarmStatRate + kFarmCreateRate;
    const std::optional<Duration> interval = context_.options.frame_interval;
    if (!interval) return generate_fraction(context_.random) * (kOtherRate + kFarmPublishRate);
    if (!next_publish_time_) {
      next_publish_time_ =
          due_time + std::chrono::round<Duration>(*interval * generate_fraction(context_.random));
    }
    if (due_time < *next_publish_time_) return generate_fraction(context_.random) * kOtherRate;
    next_publish_time_ = due_time + *interval;
    return kOtherRate;
  }

  // Directories repeat only after the worker has used all.
  const Node& take_new_directory() {
    while (true) {
      const Node* directory = get_directories()[next_new_index_++ % get_directories().size()];
      if (!is_in_working_set(directory)) return *directory;
    }
  }

  Task<bool> walk_to_directory(const Node& directory) {
    if (directory.parent != nullptr && !co_await walk_to_directory(*directory.parent))
      co_return false;
    co_return co_await context_.session.walk_through_entry(directory.entry);
  }

  Task<bool> stat_file(const Node& directory) {
    if (!co_await walk_to_directory(directory)) co_return false;
    const Node& file = *directory.tools[context_.random() % directory.tools.size()];
    if (context_.random() % kStatsPerMiss != 0) {
      co_return co_await context_.session.check_lookup(file.entry, file.info);
    }
    const EntryName missing = make_missing_entry(directory.info.inode, file);
    co_return co_await context_.session.check_lookup(missing, std::nullopt);
  }

  AgentContext context_;
  const Node& shot_;
  std::unique_ptr<Agent> creator_;
  std::unique_ptr<Agent> publisher_;
  std::vector<const Node*> working_set_;
  size_t next_new_index_;
  std::optional<TimePoint> next_publish_time_;
};

}  // namespace

std::unique_ptr<Agent> make_farm_agent(const AgentContext& context, PublishOptions options) {
  return std::make_unique<FarmAgent>(context, options);
}

}  // namespace reelfs::bench
