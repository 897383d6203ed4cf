#include "checker/availability_check.h"

#include <algorithm>

namespace reelfs::checker {
namespace {

bool may_need_space(const Call& call) {
  if (const auto* publish = std::get_if<PublishCall>(&call)) return publish->digest.has_value();
  // A hole copies the content of a small file that a snapshot has.
  return std::holds_alternative<CreateCall>(call) || std::holds_alternative<LinkCall>(call) ||
         std::holds_alternative<WriteCall>(call) || std::holds_alternative<PunchHoleCall>(call);
}

// Returns the longest part of `operation` without an outage or an absence of its client.
Duration get_longest_wait(const History& history, const Operation& operation) {
  std::vector<Interval> interruptions{{operation.time.end}};
  for (const auto& [kind, time] : history.faults) {
    if (kind == FaultKind::kOutage) interruptions.push_back(time);
  }
  for (const auto& [client, time] : history.absences) {
    if (client == operation.client) interruptions.push_back(time);
  }
  std::ranges::sort(interruptions, {}, &Interval::start);
  Duration longest_wait{};
  Duration wait_start = operation.time.start;
  for (const auto& [start, end] : interruptions) {
    longest_wait = std::max(longest_wait, start - wait_start);
    wait_start = std::max(wait_start, end);
  }
  return longest_wait;
}

}  // namespace

std::optional<std::string> find_wrong_space_error(const History& history,
                                                  const OperationList& operations) {
  for (const Operation* operation : operations) {
    if (!operation->has_returned_error(ErrorCode::kNoSpace)) continue;
    if (!may_need_space(operation->call)) {
      return "a call that adds nothing got ENOSPC: " + describe_operation(*operation);
    }
    if (!history.has_fault_during(FaultKind::kFullCluster, operation->time)) {
      return "a call got ENOSPC while the cluster had space: " + describe_operation(*operation);
    }
  }
  return std::nullopt;
}

bool has_call_timeout(const Operation& operation) {
  const auto* lock = std::get_if<LockCall>(&operation.call);
  return (lock == nullptr || !lock->is_blocking) && operation.client != kSnapshotClient;
}

std::optional<std::string> find_slow_call(const History& history, const OperationList& operations,
                                          Duration call_timeout) {
  for (const Operation* operation : operations) {
    if (!has_call_timeout(*operation)) continue;
    const auto* fetch = std::get_if<FetchCall>(&operation->call);
    const Duration limit = call_timeout + (fetch == nullptr ? Duration() : fetch->hold_time);
    if (operation->time.end - operation->time.start <= limit) continue;
    if (const Duration wait = get_longest_wait(history, *operation); wait > limit) {
      return fmt::format("a call was pending for {} ms without an outage, with limit_ms={}: {}",
                         wait / 1ms, limit / 1ms, describe_operation(*operation));
    }
  }
  return std::nullopt;
}

}  // namespace reelfs::checker
