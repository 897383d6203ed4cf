#include "checker/workloads/file_workload.h"

namespace reelfs::checker {
namespace {

struct ContentParameters {
  // The scale of lengths, and of the offsets within a region.
  uint64_t region_size = 0;
  // Each region but the first lies across a boundary between the server's blocks.
  uint64_t region_count = 1;
  bool is_append_only = false;
};

// Calls go through an O_DIRECT file, through a fresh open, or as single requests, which makes each
// of them linearizable.
class ContentWorkload final : public FileWorkload {
 public:
  ContentWorkload(std::string name, ContentParameters parameters)
      : FileWorkload(std::move(name)), parameters_(parameters) {}

 private:
  static constexpr uint64_t kRegionDistance = uint64_t{4} << 20;

  // After a failed buffered write, the session's open files accept no further write.
  Task<> run_session(Worker& worker) override {
    for (bool has_failed_write = true; has_failed_write;) {
      const File file =
          co_await open_file(worker, {.access_mask = kReadAndWrite, .is_direct = true});
      if (!file) co_return;
      has_failed_write = false;
      while (!has_failed_write && co_await worker.wait_for_next_step()) {
        has_failed_write = co_await run_step(worker, *file);
      }
      static_cast<void>(co_await file->close_file());
    }
  }

  // Returns true if a call through a buffered file got kNoSpace.
  Task<bool> run_step(Worker& worker, WorkloadFile& file) {
    const Call call = generate_call(worker);
    if (worker.get_nfs_session() != nullptr && std::holds_alternative<PunchHoleCall>(call))
      co_return false;
    if (needs_native_request(worker, call)) {
      co_await worker.record_operation(get_scope(), call, send_request(worker.get_session(), call));
    } else if (worker.get_random().generate_bool(0.4)) {
      co_return is_out_of_space(co_await record_call_with_open(worker, call));
    } else {
      co_await record_call(worker, file, call);
    }
    co_return false;
  }

  [[nodiscard]] bool needs_native_request(const Worker& worker, const Call& call) const {
    const auto* write = std::get_if<WriteCall>(&call);
    // NFS has no append operation.
    if (worker.get_nfs_session() != nullptr) return write != nullptr && !write->offset;
    // An open file divides a transfer at block boundaries, and it is then not atomic.
    const bool is_transfer = write != nullptr || std::holds_alternative<ReadCall>(call);
    return std::holds_alternative<GetSizeCall>(call) ||
           (is_transfer && parameters_.region_count > 1);
  }

  Task<Outcome> send_request(client::Session& session, Call call) {
    if (const auto* read = std::get_if<ReadCall>(&call)) {
      const auto response =
          co_await session.call(ReadRequest{.credentials = Worker::get_credentials(),
                                            .inode = get_inode(),
                                            .offset = read->offset,
                                            .length = static_cast<uint32_t>(read->length)});
      co_return response ? Outcome{.data = response->data} : convert_to_outcome(response);
    }
    if (const auto* write = std::get_if<WriteCall>(&call)) {
      const auto response =
          co_await session.call(WriteRequest{.credentials = Worker::get_credentials(),
                                             .inode = get_inode(),
                                             .offset = write->offset,
                                             .data = write->data});
      co_return response ? Outcome{.value = response->offset} : convert_to_outcome(response);
    }
    const Result<Attributes> attributes = co_await session.get_attributes(get_inode());
    co_return attributes ? Outcome{.value = attributes->size} : convert_to_outcome(attributes);
  }

  [[nodiscard]] uint64_t choose_region_offset(Random& random) const {
    const uint64_t index = random.generate_below(parameters_.region_count);
    return index == 0 ? 0 : (index * kRegionDistance) - (parameters_.region_size / 2);
  }

  Call generate_call(Worker& worker) {
    constexpr uint64_t kMinimumRecordLength = 8;
    Random& random = worker.get_random();
    const uint64_t region_size = parameters_.region_size;
    const uint64_t length = 1 + random.generate_below(1 + random.generate_below(region_size));
    if (parameters_.is_append_only) {
      return WriteCall{std::nullopt, worker.generate_data(kMinimumRecordLength + length)};
    }
    const uint64_t region_offset = choose_region_offset(random);
    const uint64_t offset =
        region_offset + (random.generate_bool(0.2) ? 0 : random.generate_below(region_size));
    const uint64_t percentile = random.generate_between(should_only_read(random) ? 58 : 0, 99);
    if (percentile < 40) return WriteCall{offset, worker.generate_data(length)};
    if (percentile < 45) return WriteCall{std::nullopt, worker.generate_data(1 + (length / 8))};
    if (percentile < 53) return TruncateCall{offset};
    if (percentile < 58) return PunchHoleCall{offset, length + choose_region_offset(random)};
    if (percentile < 68) return GetSizeCall();
    if (percentile < 80) return ReadCall{offset, length};
    return ReadCall{region_offset, 2 * region_size};
  }

  ContentParameters parameters_;
};

}  // namespace

std::unique_ptr<Workload> create_content_workload(Random& random) {
  return std::make_unique<ContentWorkload>(
      "file content (P1, P3)",
      ContentParameters{.region_size = random.choose_value<uint64_t>({16, 300, 5000, 40000}),
                        .region_count = random.choose_value<uint64_t>({1, 1, 5})});
}

std::unique_ptr<Workload> create_append_workload(Random& random) {
  return std::make_unique<ContentWorkload>(
      "appends (P3)", ContentParameters{.region_size = random.choose_value<uint64_t>({8, 200}),
                                        .is_append_only = true});
}

}  // namespace reelfs::checker
