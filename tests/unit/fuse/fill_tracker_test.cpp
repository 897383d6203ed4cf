// Random interleavings of FillTracker with a model of the kernel, the fill thread and a server.
#include "fuse/kernel_cache/fill_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <random>

#include "runtime/test_hooks.h"

namespace reelfs::fuse {
namespace {

// The directories form a chain. Each step can be delayed for any time, as in a stopped process.
class KernelCacheModel {
 public:
  explicit KernelCacheModel(uint64_t seed) : caches_attributes_(seed % 2 == 0), random_(seed) {}

  // Returns false if a call could get an outdated answer after the step.
  bool run_step() {
    const size_t index = random_() % directories_.size();
    const bool is_entry = index > 0 && random_() % 2 == 0;
    switch (random_() % 8) {
      case 0:
        advance_clocks();
        break;
      case 1:
        renew_lease();
        break;
      case 2:
      case 3:
        advance_fill(index, is_entry);
        break;
      case 4:
        expire_entries();
        break;
      default:
        advance_change(index, is_entry);
    }
    send_invalidations();
    return !has_stale_name() && !has_stale_acknowledgment_;
  }

  [[nodiscard]] int get_hit_count() const { return hit_count_; }

 private:
  enum class RecallState : uint8_t { kNone, kSent, kReceived, kAcknowledged };

  struct Value {
    int version = 0;
    std::optional<int> leased_version = 0;
    RecallState recall = RecallState::kNone;
    TimePoint recall_timeout;
    InvalidationId awaited_id;
    int kernel_version = 0;
    TimePoint kernel_deadline;
  };
  struct Directory {
    Value entry;
    Value attributes;
  };
  struct Reply {
    size_t index = 0;
    std::optional<int> entry_version;
    std::optional<int> attribute_version;
    Duration timeout;
    bool is_applied = false;
  };

  static LeaseKey make_key(size_t index, bool is_entry) {
    return {InodeId(index), is_entry ? LeaseScope::kPath : LeaseScope::kContent};
  }
  Value& get_value(size_t index, bool is_entry) {
    return is_entry ? directories_[index].entry : directories_[index].attributes;
  }
  [[nodiscard]] bool is_cached(const Value& value) const {
    return now_.kernel_time < value.kernel_deadline;
  }

  void advance_clocks() {
    const Duration duration = random_() % (random_() % 4 == 0 ? 1500 : 30) * 1ms;
    // Attribute timeouts require that the cache is drained before a suspend.
    const bool is_suspended = !caches_attributes_ && random_() % 10 == 0;
    now_.lease_time += duration;
    if (!is_suspended) now_.kernel_time += duration;
  }

  void renew_lease() {
    for (size_t index = 0; index < directories_.size(); ++index) {
      for (const bool is_entry : {false, true}) {
        Value& value = get_value(index, is_entry);
        if (value.recall == RecallState::kSent ||
            value.leased_version.value_or(value.version) != value.version) {
          receive_recall(index, is_entry);
        }
        if (value.recall == RecallState::kNone) value.leased_version = value.version;
      }
    }
    lease_expiry_ = now_.lease_time + kLeaseDuration;
  }

  void receive_recall(size_t index, bool is_entry) {
    Value& value = get_value(index, is_entry);
    const LeaseKey key = make_key(index, is_entry);
    value.leased_version.reset();
    tracker_.revoke_keys({&key, 1}, now_);
    value.awaited_id = tracker_.get_last_id();
    if (value.recall == RecallState::kSent) value.recall = RecallState::kReceived;
  }

  void advance_change(size_t index, bool is_entry) {
    Value& value = get_value(index, is_entry);
    if (value.recall == RecallState::kNone) {
      if (random_() % 4 == 0) value.recall = RecallState::kSent;
      value.recall_timeout = lease_expiry_;
    } else if (value.recall == RecallState::kAcknowledged ||
               now_.lease_time >= value.recall_timeout) {
      ++value.version;
      value.recall = RecallState::kNone;
    } else if (value.recall == RecallState::kSent) {
      receive_recall(index, is_entry);
    } else if (tracker_.has_completed(value.awaited_id)) {
      value.recall = RecallState::kAcknowledged;
      const bool has_unapplied_reply =
          reply_ && !reply_->is_applied && reply_->index == index &&
          (is_entry ? reply_->entry_version : reply_->attribute_version);
      has_stale_acknowledgment_ |= is_cached(value) || has_unapplied_reply;
    }
  }

  // A lookup can carry both timeouts, and a getattr only that of the attributes.
  void advance_fill(size_t index, bool is_lookup) {
    if (reply_ && reply_->is_applied) {
      tracker_.end_fill(now_);
      reply_.reset();
    } else if (reply_) {
      apply_reply(*reply_);
    } else {
      Reply reply{
          index, is_lookup ? directories_[index].entry.leased_version : std::nullopt,
          caches_attributes_ ? directories_[index].attributes.leased_version : std::nullopt};
      Fill fill{.node = KernelNodeId(index), .lease_expiry = lease_expiry_};
      if (reply.entry_version) fill.entry_key = make_key(index, /*is_entry=*/true);
      if (reply.attribute_version) fill.attribute_key = make_key(index, /*is_entry=*/false);
      reply.timeout = tracker_.begin_fill(fill, now_);
      if (reply.timeout > Duration()) reply_ = reply;
    }
  }

  void apply_reply(Reply& reply) {
    reply.is_applied = true;
    for (const bool is_entry : {false, true}) {
      const std::optional<int> version = is_entry ? reply.entry_version : reply.attribute_version;
      if (!version) continue;
      get_value(reply.index, is_entry).kernel_version = *version;
      get_value(reply.index, is_entry).kernel_deadline = now_.kernel_time + reply.timeout + 20ms;
    }
  }

  // An invalidation does not affect a reply that is still unapplied, as for a new inode.
  void send_invalidations() {
    for (Invalidation& invalidation : tracker_.take_invalidations()) {
      for (const KernelNodeId id : invalidation.attribute_nodes)
        directories_[id.value].attributes.kernel_deadline = {};
      queued_invalidations_.push_back(std::move(invalidation));
    }
  }

  void expire_entries() {
    if (queued_invalidations_.empty()) return;
    if (const bool is_mount_reachable = random_() % 4 != 0; is_mount_reachable) {
      for (const KernelNodeId id : queued_invalidations_.front().entry_nodes)
        directories_[id.value].entry.kernel_deadline = {};
      tracker_.finish_invalidation(queued_invalidations_.front().id);
    }
    queued_invalidations_.pop_front();
  }

  // Without cached attributes of the parent, a walk sends a getattr before it uses the name.
  bool has_stale_name() {
    for (size_t index = 1; index < directories_.size(); ++index) {
      const Value& entry = directories_[index].entry;
      if (!is_cached(entry)) continue;
      const bool sends_getattr = !is_cached(directories_[index - 1].attributes);
      if (!sends_getattr) ++hit_count_;
      if (entry.kernel_version == entry.version) continue;
      if (!sends_getattr) return true;
      tracker_.advance_time(now_);
      send_invalidations();
      if (!tracker_.has_barrier(now_)) return true;
    }
    return false;
  }

  const bool caches_attributes_;
  std::mt19937_64 random_;
  ClockReading now_;
  TimePoint lease_expiry_;
  FillTracker tracker_;
  std::array<Directory, 3> directories_;
  std::optional<Reply> reply_;
  std::deque<Invalidation> queued_invalidations_;
  bool has_stale_acknowledgment_ = false;
  int hit_count_ = 0;
};

struct ModelOutcome {
  std::optional<uint64_t> failed_seed;
  int hit_count = 0;
};

ModelOutcome explore_kernel_cache_model() {
  ModelOutcome outcome;
  for (uint64_t seed = 0; seed < 2000 && !outcome.failed_seed; ++seed) {
    KernelCacheModel model(seed);
    for (int step_index = 0; step_index < 1000 && !outcome.failed_seed; ++step_index) {
      if (!model.run_step()) outcome.failed_seed = seed;
    }
    outcome.hit_count += model.get_hit_count();
  }
  return outcome;
}

TEST(FillTrackerTest, KernelUsesNoStaleNameAndKeepsNothingAfterAnAcknowledgment) {
  const ModelOutcome outcome = explore_kernel_cache_model();
  EXPECT_EQ(outcome.failed_seed, std::nullopt);
  EXPECT_GT(outcome.hit_count, 1000);
}

class FillTrackerPlantedBugTest : public testing::TestWithParam<std::string>, public TestHooks {
  bool should_force_path(std::string_view /*name*/) override { return false; }
  void record_coverage(std::string_view /*name*/) override {}
  bool is_bug_planted(std::string_view name) override {
    return name == "kernel_cache." + GetParam();
  }
  void reach_crash_point(std::string_view /*name*/) override {}
};

TEST_P(FillTrackerPlantedBugTest, ModelDetectsBug) {
  current_test_hooks = this;
  const absl::Cleanup reset_hooks = [] { current_test_hooks = nullptr; };
  EXPECT_NE(explore_kernel_cache_model().failed_seed, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(, FillTrackerPlantedBugTest,
                         testing::Values("fill_follows_late_fill", "late_fill_is_kept",
                                         "recall_ignores_running_fill", "suspend_is_ignored",
                                         "no_barrier_for_running_fill",
                                         "no_barrier_for_invalidation",
                                         "acknowledgment_precedes_fill",
                                         "acknowledgment_precedes_invalidation"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace reelfs::fuse
