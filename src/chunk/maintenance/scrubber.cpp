#include "chunk/maintenance/scrubber.h"

#include "chunk/maintenance/throttle.h"

namespace reelfs::chunk {
namespace {

// Recovery and repair have the disk first after a restart.
constexpr Duration kMaximumFirstScrubDelay = 10min;

Task<Status> scrub_chunk(const MaintenanceContext* context, ChunkReference chunk) {
  static_cast<void>(co_await context->store.verify_chunk(chunk));
  context->counters.scrubbed_bytes += chunk.size;
  co_return Status();
}

Task<Status> scrub_page(const MaintenanceContext* context, Throttle* throttle, ChunkList chunks) {
  co_return co_await throttle->process_chunks(chunks, std::bind_front(scrub_chunk, context));
}

}  // namespace

Task<> scrub_forever(const MaintenanceContext& context) {
  Throttle throttle(context.options.scrub_bytes_per_second);
  co_await sleep_for(std::min(context.options.scrub_period, kMaximumFirstScrubDelay));
  while (true) {
    co_await context.visit_local_chunks(std::bind_front(scrub_page, &context, &throttle));
    co_await sleep_for(context.options.scrub_period);
  }
}

}  // namespace reelfs::chunk
