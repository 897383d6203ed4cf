#include "fuse/locks/running_opens.h"

#include <ranges>

namespace reelfs::fuse {

auto RunningOpens::get_opens(KernelNodeId node) const {
  return std::ranges::subrange(opens_.lower_bound({node, HandleId()}),
                               opens_.lower_bound({node.get_next(), HandleId()}));
}

Task<> RunningOpens::wait_for_truncations() {
  const uint64_t last_sequence = last_sequence_;
  while (!unanswered_truncations_.empty() && *unanswered_truncations_.begin() <= last_sequence)
    co_await reply_waiters_.wait();
}

std::optional<RunningOpens::Open> RunningOpens::take_create(KernelNodeId node, pid_t thread_id) {
  for (const auto& [key, open] : get_opens(node)) {
    if (!open.create_refresh_count || open.thread_id != thread_id) continue;
    const Open create = open;
    remove_open(node, create.handle);
    return create;
  }
  return std::nullopt;
}

std::vector<RunningOpens::Open> RunningOpens::list_truncations(KernelNodeId node) const {
  std::vector<Open> truncations;
  for (const auto& [key, open] : get_opens(node)) {
    if (!open.create_refresh_count) truncations.push_back(open);
  }
  return truncations;
}

}  // namespace reelfs::fuse
