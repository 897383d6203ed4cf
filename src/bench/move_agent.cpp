#include "bench/agents.h"
#include "runtime/event_loop.h"

namespace reelfs::bench {
namespace {

// The share of moves whose destination is another shot of the group.
constexpr double kNestingShare = 0.2;

class MoveAgent final : public Agent {
 public:
  MoveAgent(const AgentContext& context, std::span<ShotLocation> locations, MovePattern pattern)
      : context_(context), locations_(locations), pattern_(pattern) {
    for (size_t shot = context.index; shot < locations.size(); shot += context.agent_count) {
      own_shots_.push_back(shot);
      locations_[shot].parent = get_shot(shot).entry.directory;
    }
  }

  Task<bool> run_operation(TimePoint due_time) override {
    const size_t shot = own_shots_[context_.random() % own_shots_.size()];
    ShotLocation& location = locations_[shot];
    const ShotLocation destination = choose_destination(shot);
    const std::string& name = get_shot(shot).entry.name;
    location.is_moving = true;
    const RenameOutcome outcome = co_await context_.session.rename_entry(
        {location.parent, name}, {destination.parent, name}, destination.parent_shot.has_value());
    location.is_moving = false;
    if (outcome == RenameOutcome::kRejectedAsLoop) {
      context_.session.get_recorder().record_latency(Metric::kRejectedMove, due_time);
    }
    if (outcome != RenameOutcome::kRenamed) co_return false;
    location = destination;
    pause_ = destination.parent_shot ? get_loop().get_time() - due_time : Duration();
    if (!is_own_ancestor(shot)) co_return true;
    co_return context_.session.report_violation(
        fmt::format("acknowledged moves made directory {} its own ancestor", name));
  }

  // A loop is provable only while its directories are at rest, so a nested shot stays for a while.
  [[nodiscard]] Duration get_pause() const override { return pause_; }

  void add_expected_entries(ExpectedListings& listings) const override {
    for (const size_t shot : own_shots_) {
      const Node& node = get_shot(shot);
      listings[locations_[shot].parent].add_entry(node.entry.name, node.info.inode);
    }
  }

 private:
  [[nodiscard]] const Node& get_shot(size_t shot) const {
    return *context_.dataset.shots.get_nodes()[shot];
  }

  // The destination always differs from the current parent.
  ShotLocation choose_destination(size_t shot) {
    if (pattern_ == MovePattern::kTwoSequences) {
      const Node& node = get_shot(shot);
      const bool is_in_first = locations_[shot].parent == node.parent->info.inode;
      return {(is_in_first ? node.alternate_parent : node.parent)->info.inode};
    }
    if (pattern_ == MovePattern::kNested && generate_fraction(context_.random) < kNestingShare) {
      const size_t distance = 1 + context_.random() % (kMoveGroupSize - 1);
      const size_t other = shot - shot % kMoveGroupSize + (shot + distance) % kMoveGroupSize;
      if (other < locations_.size() && other != locations_[shot].parent_shot) {
        return {get_shot(other).info.inode, other};
      }
    }
    while (true) {
      const InodeId sequence = context_.dataset.sequences.choose_node(context_.random).info.inode;
      if (sequence != locations_[shot].parent) return {sequence};
    }
  }

  // Follows only the locations that no move in progress can have changed.
  [[nodiscard]] bool is_own_ancestor(size_t shot) const {
    std::optional<size_t> ancestor = locations_[shot].parent_shot;
    for (size_t step = 0; step < kMoveGroupSize && ancestor; ++step) {
      if (*ancestor == shot) return true;
      if (locations_[*ancestor].is_moving) return false;
      ancestor = locations_[*ancestor].parent_shot;
    }
    return false;
  }

  AgentContext context_;
  std::span<ShotLocation> locations_;
  MovePattern pattern_;
  std::vector<size_t> own_shots_;
  Duration pause_{};
};

}  // namespace

std::unique_ptr<Agent> make_move_agent(const AgentContext& context,
                                       std::span<ShotLocation> locations, MovePattern pattern) {
  return std::make_unique<MoveAgent>(context, locations, pattern);
}

}  // namespace reelfs::bench
