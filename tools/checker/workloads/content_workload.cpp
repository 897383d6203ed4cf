#include "checker/workloads/file_workload.h"

namespace reelfs::checker {
namespace {

// Calls go through an O_DIRECT file or through a fresh open, which makes each of them linearizable.
class ContentWorkload final : public FileWorkload {
 public:
  ContentWorkload(std::string name, uint64_t size_scale, bool is_append_only)
      : FileWorkload(std::move(name)), size_scale_(size_scale), is_append_only_(is_append_only) {}

 private:
  Task<> run_session(Worker& worker) override {
    const File file = co_await open_file(worker, {.access_mask = kReadAndWrite, .is_direct = true});
    while (file && co_await worker.wait_for_next_step()) {
      const Call call = is_append_only_ ? generate_append(worker) : generate_call(worker);
      if (worker.get_random().generate_bool(0.25)) {
        co_await record_call_with_open(worker, call);
      } else {
        co_await record_call(worker, *file, call);
      }
    }
  }

  Call generate_append(Worker& worker) const {
    constexpr uint64_t kMinimumRecordLength = 8;
    const uint64_t length = kMinimumRecordLength + worker.get_random().generate_below(size_scale_);
    return WriteCall{std::nullopt, worker.generate_data(length)};
  }

  Call generate_call(Worker& worker) const {
    Random& random = worker.get_random();
    const uint64_t offset = random.generate_bool(0.2) ? 0 : random.generate_below(size_scale_);
    const uint64_t length = 1 + random.generate_below(1 + random.generate_below(size_scale_));
    const uint64_t percentile = random.generate_below(100);
    if (percentile < 40) return WriteCall{offset, worker.generate_data(length)};
    if (percentile < 45) return WriteCall{std::nullopt, worker.generate_data(1 + length / 8)};
    if (percentile < 53) return TruncateCall{offset};
    if (percentile < 58) return PunchHoleCall{offset, length};
    if (percentile < 80) return ReadCall{offset, length};
    return ReadCall{0, 2 * size_scale_};
  }

  uint64_t size_scale_;
  bool is_append_only_;
};

}  // namespace

std::unique_ptr<Workload> create_content_workload(Random& random) {
  return std::make_unique<ContentWorkload>("file content (P1, P3)",
                                           random.choose_value<uint64_t>({16, 300, 5000, 40000}),
                                           /*is_append_only=*/false);
}

std::unique_ptr<Workload> create_append_workload(Random& random) {
  return std::make_unique<ContentWorkload>("appends (P3)", random.choose_value<uint64_t>({8, 100}),
                                           /*is_append_only=*/true);
}

}  // namespace reelfs::checker
