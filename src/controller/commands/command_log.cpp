#include "controller/commands/command_log.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::controller {
namespace {

constexpr size_t kMaximumCommandOutcomeCount = 256;

}  // namespace

std::optional<Status> CommandLog::find_outcome(CommandId command) const {
  if (const auto outcome = outcomes.find(command); outcome != outcomes.end())
    return outcome->second ? Status(make_error(*outcome->second)) : Status();
  if (command <= last_forgotten_command) {
    return make_error(ErrorCode::kIoError,
                      "the outcome of the command is unknown, because {} later ones have run",
                      kMaximumCommandOutcomeCount);
  }
  if (command < last_successful_command) {
    record_coverage("controller.late_command_refused");
    return make_error(ErrorCode::kSupersededRequest,
                      "the command did not run, because concurrent commands overtook it");
  }
  return std::nullopt;
}

void CommandLog::record_outcome(CommandId command, const Status& outcome) {
  outcomes[command] = outcome ? std::nullopt : std::optional(outcome.error());
  if (outcome) last_successful_command = std::max(last_successful_command, command);
  if (outcomes.size() > kMaximumCommandOutcomeCount)
    last_forgotten_command =
        std::max(last_forgotten_command, outcomes.extract(outcomes.begin()).key());
}

}  // namespace reelfs::controller
