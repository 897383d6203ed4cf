// Makes each administrative command run at most once, and never start after a later one.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "rpc/method.h"

namespace reelfs::controller {

// Issued by the controller, in ascending order. Every copy of a command with CommandId() runs.
struct CommandId {
  Term term;
  uint64_t counter = 0;

  friend auto operator<=>(const CommandId&, const CommandId&) = default;
};

// From an administrator to the controller shard.
struct IssueCommandIdRequest {
  static constexpr MethodId kMethod{170};
  using Response = CommandId;
};

// kStarted is a command for which CommandLog::find_outcome has returned nothing, and whose other
// copies wait for its end. Later commands do not supersede it.
enum class CommandStage { kReceived, kStarted };

// A row of the controller shard.
struct CommandLog {
  // Returns nothing if `command` may run. kSupersededRequest means that no copy of it has run or
  // will run, so its sender may repeat it with a new id.
  [[nodiscard]] std::optional<Status> find_outcome(CommandId command) const;
  void record_outcome(CommandId command, const Status& outcome);

  // The latest commands that have run, with their errors.
  std::map<CommandId, std::optional<Error>> outcomes;
  CommandId last_successful_command;
  CommandId last_forgotten_command;
};

}  // namespace reelfs::controller
