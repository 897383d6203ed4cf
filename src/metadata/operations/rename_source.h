// Reads the source of a rename and prepares its removal in one request, which saves a file that
// moves between two shards one of five round trips.
#pragma once

#include <optional>

#include "metadata/transaction/rows.h"

namespace reelfs::metadata {

class ShardLeader;

struct RenameSource {
  EntryState state;
  // Has the steps of make_source_steps. Absent if the rename needs other steps or further reads.
  std::optional<IntentId> intent;
};

// A PeekEntryRequest that is also a PrepareRequest if possible.
struct PrepareRenameSourceRequest {
  static constexpr MethodId kMethod{405};
  using Response = RenameSource;

  AttemptId attempt;
  Age age;
  Credentials credentials;
  HashedName entry;
  // See AddToLinkCount.
  InodeId link_directory;
  // Sets AddToLinkCount::link.
  bool records_link = false;
};

// Returns the steps on `shard` of a rename that moves the file at `entry` to another shard.
[[nodiscard]] ParticipantPlan make_source_steps(ShardId shard,
                                                const PrepareRenameSourceRequest& request,
                                                const EntryState& state);

Task<Result<RenameSource>> prepare_rename_source(ShardLeader& leader,
                                                 PrepareRenameSourceRequest request);

}  // namespace reelfs::metadata
