#include "bench/agents.h"

namespace reelfs::bench {
namespace {

constexpr uint64_t kRecordSize = 16;
constexpr LockOwnerId kHolder{1};
constexpr LockOwnerId kCompetitor{2};

// The log file has no name, so only the handle keeps it from being reclaimed. An append that ran
// twice would shift the offset of the next.
class StormAgent final : public Agent {
 public:
  StormAgent(const AgentContext& context, PublishOptions options)
      : context_(context), publisher_(make_publish_agent(context, options)) {}

  Task<> prepare_run() override {
    const EntryName entry{context_.dataset.shots.choose_node(context_.random).info.inode,
                          fmt::format("log.{}", context_.index)};
    log_ = co_await context_.session.create_unlinked_file(entry);
    if (log_) co_await append_locked_record();
  }

  Task<bool> run_operation(TimePoint due_time) override {
    if (!co_await check_lock_is_held(context_.random() % record_count_)) co_return false;
    if (!co_await append_locked_record()) co_return false;
    co_return co_await publisher_->run_operation(due_time);
  }

  Task<> run_untimed_work() override {
    for (uint64_t index = 0; index < record_count_; ++index) co_await check_lock_is_held(index);
    co_await context_.session.check_held_content(*log_, get_log_content(record_count_));
    co_await publisher_->run_untimed_work();
  }

  void add_expected_entries(ExpectedListings& listings) const override {
    publisher_->add_expected_entries(listings);
  }

 private:
  [[nodiscard]] FileContent get_log_content(uint64_t record_count) const {
    return {context_.content_seed, record_count * kRecordSize};
  }

  static FileLock make_record_lock(LockOwnerId owner, uint64_t index) {
    return {.owner = owner,
            .type = LockType::kExclusive,
            .first_byte = index * kRecordSize,
            .last_byte = (index + 1) * kRecordSize - 1};
  }

  Task<bool> append_locked_record() {
    CheckedSession& session = context_.session;
    const uint64_t index = record_count_++;
    if (!co_await session.check_lock(*log_, make_record_lock(kHolder, index), true))
      co_return false;
    co_return co_await session.check_append(*log_, get_log_content(record_count_),
                                            index * kRecordSize);
  }

  Task<bool> check_lock_is_held(uint64_t index) {
    return context_.session.check_lock(*log_, make_record_lock(kCompetitor, index), false);
  }

  AgentContext context_;
  std::unique_ptr<Agent> publisher_;
  std::unique_ptr<HeldFile> log_;
  uint64_t record_count_ = 0;
};

}  // namespace

std::unique_ptr<Agent> make_storm_agent(const AgentContext& context, PublishOptions options) {
  return std::make_unique<StormAgent>(context, options);
}

}  // namespace reelfs::bench
