#include "fuse/kernel_cache/output_paths.h"

#include <bit>

#include "fuse/mount_state.h"
#include "fuse/nodes/directory_attributes.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kMaximumPublishDirectoryCount = 4;
constexpr Duration kPublishDirectoryRetention = 2min;
constexpr size_t kMaximumCountedAncestorCount = 256;
// Publishes change the directory itself, and moves of its siblings change its parent.
constexpr size_t kChangingLevelCount = 2;

}  // namespace

void OutputPaths::record_publish(KernelNodeId directory) {
  std::erase_if(directories_,
                [&](const OutputDirectory& output) { return output.id == directory; });
  if (directories_.size() == kMaximumPublishDirectoryCount)
    directories_.erase(directories_.begin());
  directories_.push_back({directory, get_loop().get_time()});
}

void OutputPaths::prepare_refill(std::vector<KernelNodeId>& ids) {
  std::erase_if(directories_, [this](const OutputDirectory& output) {
    return output.publish_time + kPublishDirectoryRetention < get_loop().get_time() ||
           state_.nodes.find_directory_state(output.id) == nullptr;
  });
  if (directories_.empty() || unleased_counts_.size() > kMaximumCountedAncestorCount)
    unleased_counts_.clear();
  for (const OutputDirectory& output : directories_) {
    ids.push_back(output.id);
    lease_ancestors(output.id);
  }
}

// Requests each lease with exponential backoff, because a changing directory loses it.
void OutputPaths::lease_ancestors(KernelNodeId id) {
  const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
  const std::vector<KernelNodeId> ancestors = state_.nodes.list_possible_ancestors(id);
  for (size_t level = kChangingLevelCount; session && level < ancestors.size(); ++level) {
    const KernelNode* node = state_.nodes.find_node(ancestors[level]);
    if (node != nullptr &&
        session->get_cache().get_values().find_inode(node->inode, LeaseScope::kContent) ==
            nullptr &&
        std::has_single_bit(++unleased_counts_[node->inode])) {
      tasks_.spawn_task(lease_attributes(session, node->inode));
    }
  }
}

}  // namespace reelfs::fuse
