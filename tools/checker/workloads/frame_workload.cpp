#include "checker/frame_model.h"
#include "checker/workloads/namespace_calls.h"
#include "checker/workloads/nfs_calls.h"
#include "checker/workloads/nfs_file.h"
#include "checker/workloads/workload.h"
#include "runtime/future.h"

namespace reelfs::checker {
namespace {

class FrameWorkload final : public Workload {
 public:
  FrameWorkload(uint64_t name_count, uint64_t maximum_size)
      : Workload("frames (P1, P4)", ScopeKind::kFrames),
        name_count_(name_count),
        maximum_size_(maximum_size) {}

  Task<> read_final_state(Worker& worker) override {
    for (uint64_t index = 0; index < name_count_; ++index) {
      co_await record_fetch(worker, get_name(index), {});
    }
  }

 private:
  static constexpr Duration kMaximumHoldTime = 20s;

  static std::string get_name(uint64_t index) { return fmt::format("frame.{}.exr", index); }

  Task<> run_session(Worker& worker) override {
    Random& random = worker.get_random();
    // A slow reader runs beside the worker's other calls, which replace and remove its frame.
    std::optional<Future<bool>> slow_fetch;
    TaskScope scope;
    while (co_await worker.wait_for_next_step()) {
      const std::string name = get_name(random.generate_below(name_count_));
      const uint64_t percentile = should_only_read(random) ? 100 : random.generate_below(100);
      if (percentile < 45) {
        const Bytes content =
            worker.generate_data(random.generate_below(1 + random.generate_below(maximum_size_)));
        co_await worker.record_operation(
            get_scope(), PublishCall{name, compute_frame_digest(content.get_view())},
            publish_frame(worker, name, content));
      } else if (percentile < 52) {
        co_await worker.record_operation(
            get_scope(), PublishCall{name},
            perform_namespace_call(worker, RemoveCall{{get_root(), name}}));
      } else if (percentile < 60 && (!slow_fetch || slow_fetch->is_ready())) {
        scope.spawn_task(run_slow_fetch(worker, name, slow_fetch.emplace()));
      } else {
        co_await record_fetch(worker, name, {});
      }
    }
    if (slow_fetch) co_await slow_fetch->get_value();
  }

  Task<> run_slow_fetch(Worker& worker, std::string name, Future<bool> is_finished) {
    co_await record_fetch(worker, name,
                          worker.get_random().generate_duration({}, kMaximumHoldTime));
    is_finished.set_value(true);
  }

  Task<Outcome> record_fetch(Worker& worker, const std::string& name, Duration hold_time) {
    return worker.record_operation(get_scope(), FetchCall{name, hold_time},
                                   fetch_frame(worker, name, hold_time));
  }

  Task<Outcome> fetch_frame(Worker& worker, std::string name, Duration hold_time) {
    const Result<Bytes> content = co_await read_file(worker, std::move(name), hold_time);
    if (!content.has_value()) co_return convert_to_outcome(content);
    co_return Outcome{.value = compute_frame_digest(content->get_view())};
  }

  Task<Result<Bytes>> read_file(Worker& worker, std::string name, Duration hold_time) {
    if (MountAccess* mount = worker.get_mount())
      co_return co_await mount->read_file(name, hold_time);
    if (worker.get_nfs_session() != nullptr)
      co_return co_await read_nfs_file(worker, name, hold_time);
    const bool is_held = hold_time > Duration();
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await worker.get_session().open_entry(
                            Worker::get_credentials(), {get_root(), name}, {.is_direct = is_held}));
    if (is_held) co_await sleep_for(hold_time);
    co_return co_await file->read_at(0, maximum_size_);
  }

  Task<Result<Bytes>> read_nfs_file(Worker& worker, std::string name, Duration hold_time) {
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await open_nfs_file(worker, {get_root(), name}, kAccessRead));
    co_await sleep_for(hold_time);
    const Outcome outcome = co_await file->perform_call(ReadCall{0, maximum_size_});
    if (outcome.error) co_return make_error(*outcome.error);
    CO_RETURN_IF_ERROR(co_await file->close_file());
    co_return outcome.data;
  }

  Task<Outcome> publish_frame(Worker& worker, std::string name, Bytes content) {
    const uint64_t number = ++temporary_file_count_;
    const EntryName temporary{get_root(), worker.get_random().generate_bool()
                                              ? fmt::format(".{}.tmp{}", name, number)
                                              : fmt::format("scratch-{}", number)};
    if (worker.get_nfs_session() != nullptr) {
      co_return convert_to_outcome(co_await publish_over_nfs(worker, temporary, name, content));
    }
    const Status status = co_await write_file(worker, temporary, std::move(content));
    if (!status) co_return convert_to_outcome(status);
    co_return co_await perform_namespace_call(worker, RenameCall{temporary, {get_root(), name}});
  }

  static Task<Status> write_file(Worker& worker, EntryName entry, Bytes content) {
    if (MountAccess* mount = worker.get_mount())
      co_return co_await mount->write_file(entry.name, content);
    CO_ASSIGN_OR_RETURN(const auto file, co_await worker.get_session().create_file(
                                             Worker::get_credentials(), std::move(entry)));
    // The tail is written first, which leaves a hole for a while.
    const size_t split_offset = worker.get_random().generate_below(content.size() + 1);
    CO_RETURN_IF_ERROR(co_await file->write_at(split_offset, content.get_slice(split_offset)));
    if (worker.get_random().generate_bool(0.2)) CO_RETURN_IF_ERROR(co_await file->flush_writes());
    CO_RETURN_IF_ERROR(co_await file->write_at(0, content.get_slice(0, split_offset)));
    co_return co_await file->close_file();
  }

  uint64_t name_count_;
  uint64_t maximum_size_;
  uint64_t temporary_file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> create_frame_workload(Random& random) {
  const uint64_t name_count = random.generate_between(2, 30);
  return std::make_unique<FrameWorkload>(name_count,
                                         random.choose_value<uint64_t>({500, 20'000, 150'000}));
}

}  // namespace reelfs::checker
