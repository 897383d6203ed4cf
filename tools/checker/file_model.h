#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "checker/linearizability.h"
#include "checker/sparse_content.h"

namespace reelfs::checker {

// The content and the byte-range locks of one file. An expired session loses its locks and can
// change nothing from then on.
class FileModel {
 public:
  // Locks are stored per byte, so their ranges must be small.
  static constexpr uint64_t kMaximumLockedByte = 1023;

  struct State {
    template <typename Hash>
    // NOLINTNEXTLINE(readability-identifier-naming)
    friend Hash AbslHashValue(Hash hash, const State& state) {
      return Hash::combine(std::move(hash), state.content, state.locks, state.expired_sessions);
    }

    SparseContent content;
    std::map<std::pair<uint64_t, SessionId>, LockType> locks;
    std::set<SessionId> expired_sessions;
  };

  [[nodiscard]] static bool is_read_only(const Operation& operation);
  [[nodiscard]] static bool is_legal_read(const State& state, const Operation& operation);
  [[nodiscard]] static std::vector<State> apply_mutation(const State& state,
                                                         const Operation& operation);
  [[nodiscard]] static std::string describe_state(const State& state);
};

}  // namespace reelfs::checker
