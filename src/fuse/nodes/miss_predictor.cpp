#include "fuse/nodes/miss_predictor.h"

#include <algorithm>

#include "fuse/caller/thread_file_reader.h"

namespace reelfs::fuse {
namespace {

// A wrong prediction suspends the kernel's attribute cache, so it must stay rare.
constexpr uint64_t kWrongPredictionPenalty = 64;
constexpr uint64_t kMaximumRequiredMissCount = 4096;

// Returns an empty string if no security module has labels.
std::string read_security_label(pid_t thread_id) {
  return std::string(ThreadFileReader("attr/current").read_file(thread_id));
}

}  // namespace

void MissPredictor::record_miss(pid_t thread_id) {
  if (++miss_count_ >= required_miss_count_) creator_label_ = read_security_label(thread_id);
}

void MissPredictor::record_prediction_result(bool was_right) {
  if (was_right) {
    if (required_miss_count_ > 1) --required_miss_count_;
    return;
  }
  miss_count_ = 0;
  required_miss_count_ =
      std::min(2 * required_miss_count_ + kWrongPredictionPenalty, kMaximumRequiredMissCount);
}

bool MissPredictor::predicts_miss(pid_t thread_id) const {
  return miss_count_ >= required_miss_count_ && read_security_label(thread_id) == creator_label_;
}

}  // namespace reelfs::fuse
