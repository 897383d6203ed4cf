#include "checker/workloads/namespace_calls.h"
#include "checker/workloads/workload.h"

namespace reelfs::checker {
namespace {

// Each name is added once and removed once, so a request that ran twice returns an illegal error.
class HotDirectoryWorkload final : public Workload {
 public:
  explicit HotDirectoryWorkload(size_t entry_limit)
      : Workload("hot directory (P1, P3, listings)", ScopeKind::kNamespace),
        entry_limit_(entry_limit) {}

  Task<> read_final_state(Worker& worker) override {
    return record_tree_walk(worker, get_scope(), get_root());
  }

 private:
  Task<> run_session(Worker& worker) override {
    while (co_await worker.wait_for_next_step()) {
      const Call call = generate_call(worker.get_random());
      const Outcome outcome = co_await record_namespace_call(worker, get_scope(), call);
      if (outcome.error) continue;
      if (const auto* create = std::get_if<CreateCall>(&call)) entries_.push_back(create->entry);
      if (const auto* rename = std::get_if<RenameCall>(&call)) {
        entries_.push_back(rename->destination);
      }
    }
  }

  Call generate_call(Random& random) {
    const uint64_t percentile = random.generate_below(100);
    if (percentile < 12) return ListCall{get_root()};
    if (percentile < 15) return GetAttributesCall{get_root()};
    if (percentile < 17) {
      return ChangeModeCall{get_root(), random.choose_value<uint16_t>({0755, 0750, 0700})};
    }
    if (entries_.empty() || (percentile < 55 && entries_.size() < entry_limit_)) {
      return CreateCall{generate_entry(), FileType::kRegular, 0644};
    }
    if (percentile < 62) return LookupCall{random.choose_element(entries_)};
    std::swap(random.choose_element(entries_), entries_.back());
    const EntryName entry = std::move(entries_.back());
    entries_.pop_back();
    if (percentile < 72) return RemoveCall{entry};
    return RenameCall{entry, generate_entry(), RenameMode::kNoReplace};
  }

  EntryName generate_entry() { return {get_root(), fmt::format("f{}", ++name_count_)}; }

  size_t entry_limit_;
  uint64_t name_count_ = 0;
  // The entries that exist and that no worker is changing.
  std::vector<EntryName> entries_;
};

}  // namespace

std::unique_ptr<Workload> create_hot_directory_workload(Random& random) {
  return std::make_unique<HotDirectoryWorkload>(random.generate_between(10, 80));
}

}  // namespace reelfs::checker
