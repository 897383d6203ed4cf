#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "metadata/leader_context.h"
#include "metadata/usage/rows.h"

namespace reelfs::metadata::usage {

using UsageByDirectory = std::map<InodeId, TreeUsage>;

// The current charges of the inodes below `next_inode`.
struct PartialCount {
  InodeId next_inode;
  UsageByDirectory usage;
};

// Adds the change of each inode's charge to Table::kUsageDelta, in the step that writes the inode.
// It keeps a copy of that table, so it never reads and never restarts a step.
class Tracker final : public storage::StepObserver {
 public:
  explicit Tracker(LeaderContext& leader) : leader_(leader) {}
  ~Tracker() override { leader_.get_leadership().set_step_observer(nullptr); }

  // Precedes every step of the term that writes an inode.
  Task<Status> recover_state();

  // These three are the tables as proposed.
  [[nodiscard]] const CountState& get_state() const { return state_; }
  [[nodiscard]] const UsageByDirectory& get_deltas() const { return deltas_; }
  [[nodiscard]] const std::set<Source>& get_unreported_sources() const { return unreported_; }
  // The total of the root directory, as proposed. It is zero on other shards.
  [[nodiscard]] const TreeUsage& get_root_usage() const { return root_usage_; }

  // At most once per step and directory.
  void stage_delta(storage::View& view, InodeId directory, const TreeUsage& delta) const;
  // Keeps `count` current for as long as it exists.
  void maintain_count(const std::shared_ptr<PartialCount>& count) { counts_.push_back(count); }
  // `handler` gets each directory whose parent a proposal has changed.
  void set_move_handler(std::function<void(InodeId)> handler) {
    move_handler_ = std::move(handler);
  }

 private:
  struct ChargeChange {
    InodeId inode;
    Charge old_charge;
    Charge new_charge;
  };

  void derive_writes(storage::View& view) override;
  void record_proposal(storage::View& view) override;
  void record_row(std::string_view key, const std::optional<Bytes>& value);

  LeaderContext& leader_;
  CountState state_;
  UsageByDirectory deltas_;
  std::set<Source> unreported_;
  TreeUsage root_usage_;
  // Those of the running step.
  absl::InlinedVector<ChargeChange, 2> changes_;
  std::vector<std::weak_ptr<PartialCount>> counts_;
  std::function<void(InodeId)> move_handler_;
};

// Runs `body` as a step of a background task, without confirmation.
template <typename Body>
Task<std::invoke_result_t<Body&, storage::View&>> evaluate_background_step(
    LeaderContext& leader, Body body, storage::StepReceipt* receipt = nullptr) {
  // A step on cached rows does not return to the event loop.
  co_await sleep_for(Duration());
  co_await leader.get_space().wait_for_credit();
  co_return co_await leader.get_leadership().evaluate_step(std::move(body), receipt);
}

}  // namespace reelfs::metadata::usage
