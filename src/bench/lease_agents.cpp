#include "bench/agents.h"
#include "protocol/lease_operations.h"

namespace reelfs::bench {
namespace {

class PathHolderAgent final : public Agent {
 public:
  explicit PathHolderAgent(const AgentContext& context) : context_(context) {}

  Task<bool> run_operation(TimePoint /*due_time*/) override {
    const Node& directory = *context_.dataset.hot_directory;
    return context_.session.check_lookup(directory.entry, directory.info);
  }
  // The lease is renewed before it ends.
  [[nodiscard]] Duration get_pause() const override { return kLeaseDuration / 5; }

 private:
  AgentContext context_;
};

// Moves a shot between the hot directory and that directory's parent, which the holders lease.
class RecallAgent final : public Agent {
 public:
  explicit RecallAgent(const AgentContext& context)
      : context_(context),
        location_{context.dataset.hot_directory->info.inode, "leased-shot"},
        other_location_{context.dataset.hot_directory->entry.directory, location_.name} {}

  Task<> prepare_run() override {
    shot_ = (co_await context_.session.create_entry(location_, FileType::kDirectory))
                .value_or(InodeId());
  }

  // Only a move out of the parent recalls its path lease.
  Task<bool> run_operation(TimePoint /*due_time*/) override {
    if (!co_await move_shot()) co_return false;
    co_return co_await move_shot();
  }
  // Long enough for every holder to obtain its lease again.
  [[nodiscard]] Duration get_pause() const override { return 3 * kLeaseDuration; }

  void add_expected_entries(ExpectedListings& listings) const override {
    listings[location_.directory].add_entry(location_.name, shot_);
  }

 private:
  Task<bool> move_shot() {
    const RenameOutcome outcome =
        co_await context_.session.rename_entry(location_, other_location_);
    if (outcome != RenameOutcome::kRenamed) co_return false;
    std::swap(location_, other_location_);
    co_return true;
  }

  AgentContext context_;
  EntryName location_;
  EntryName other_location_;
  InodeId shot_;
};

}  // namespace

std::unique_ptr<Agent> make_path_holder_agent(const AgentContext& context) {
  return std::make_unique<PathHolderAgent>(context);
}

std::unique_ptr<Agent> make_recall_agent(const AgentContext& context) {
  return std::make_unique<RecallAgent>(context);
}

}  // namespace reelfs::bench
