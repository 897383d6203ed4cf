#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "protocol/capabilities.h"
#include "protocol/session_operations.h"
#include "topology/snapshots.h"

namespace reelfs::client {

// Collects the capabilities in responses, and attaches them to requests. See
// protocol/capabilities.h.
class CapabilityTable {
 public:
  using InodeLister = std::function<std::vector<InodeId>()>;

  // Allows the table to drop the capabilities of inodes that were not seen for `generation_size`
  // insertions and that `list_used_inodes` does not return. By default it keeps every capability.
  void enable_eviction(InodeLister list_used_inodes, size_t generation_size = 1 << 18);

  template <typename Response>
  void record_capabilities(const Response& response) {
    visit_response_attributes(response, [this](const Attributes& attributes) {
      if (attributes.capability != Capability()) record_inode(attributes);
    });
  }
  void record_capabilities(const CreateSessionResponse& response) {
    if (response.capability != Capability()) sessions_[response.session] = response.capability;
  }
  void record_snapshot_epoch(SnapshotTag tag, SnapshotEpoch epoch) {
    snapshot_epochs_[tag] = epoch;
  }
  void forget_session(SessionId session) { sessions_.erase(session); }

  template <typename Request>
  void attach_capabilities(Request& request) const {
    if constexpr (SessionRequest<Request>) {
      if (!sessions_.empty())
        request.capabilities.session = find_session(find_request_session(request));
    }
    if (!snapshot_epochs_.empty()) attach_snapshot_epoch(request);
    if (inodes_.empty()) return;
    visit_request_inodes(
        request, [this](InodeId inode, Capability& capability) { capability = find_inode(inode); });
  }

  // Both return Capability() if there is none.
  [[nodiscard]] Capability find_session(std::optional<SessionId> session) const;
  [[nodiscard]] Capability find_inode(InodeId inode) const;

  void transfer_state(auto& archive);

 private:
  struct InodeEntry {
    Capability capability;
    bool is_recent = true;
  };

  void record_inode(const Attributes& attributes);
  template <typename Request>
  void attach_snapshot_epoch([[maybe_unused]] Request& request) const {
    if constexpr (requires { request.read_request; }) {
      attach_snapshot_epoch(request.read_request);
    } else if constexpr (requires { request.capabilities; }) {
      visit_request_inodes(request, [&](InodeId inode, Capability /*capability*/) {
        const auto epoch = snapshot_epochs_.find(get_snapshot_tag(inode));
        if (epoch != snapshot_epochs_.end())
          request.capabilities.snapshot_epoch = epoch->second.value;
      });
    }
  }

  absl::flat_hash_map<SessionId, Capability> sessions_;
  absl::flat_hash_map<InodeId, InodeEntry> inodes_;
  absl::flat_hash_map<SnapshotTag, SnapshotEpoch> snapshot_epochs_;
  InodeLister list_used_inodes_;
  size_t generation_size_ = 0;
  size_t insertion_count_ = 0;
};

}  // namespace reelfs::client
