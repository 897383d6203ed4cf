#pragma once

#include <string>
#include <vector>

#include "base/hash.h"
#include "checker/linearizability.h"

namespace reelfs::checker {

inline uint64_t compute_frame_digest(std::string_view content) {
  return content.size() << 32 | compute_crc32c(content);
}

// One published frame: a register that holds the digest of its content, or nothing. Frames are
// independent, so each name is checked by itself.
class FrameModel {
 public:
  using State = std::optional<uint64_t>;

  [[nodiscard]] static bool is_read_only(const Operation& operation) {
    return operation.has_failed() || !std::holds_alternative<PublishCall>(operation.call);
  }
  [[nodiscard]] static bool is_legal_read(const State& digest, const Operation& operation) {
    const Outcome& outcome = *operation.outcome;
    if (!outcome.error) return digest && outcome.value == digest;
    const auto* publish = std::get_if<PublishCall>(&operation.call);
    return !digest && outcome.error->code == ErrorCode::kNotFound &&
           (publish == nullptr || !publish->digest);
  }
  [[nodiscard]] static std::vector<State> apply_mutation(const State& digest,
                                                         const Operation& operation) {
    const State& new_digest = std::get<PublishCall>(operation.call).digest;
    return digest || new_digest ? std::vector<State>{new_digest} : std::vector<State>();
  }
  [[nodiscard]] static std::string describe_state(const State& digest) {
    return digest ? fmt::format("digest={}", *digest) : "no frame";
  }
};

}  // namespace reelfs::checker
