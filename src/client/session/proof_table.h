#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "protocol/proofs.h"
#include "protocol/session_operations.h"

namespace reelfs::client {

// Collects the proofs in responses, and attaches them to requests. See protocol/proofs.h.
class ProofTable {
 public:
  using InodeLister = std::function<std::vector<InodeId>()>;

  // Allows the table to drop the proofs of inodes that were not seen for `generation_size`
  // insertions and that `list_used_inodes` does not return. By default it keeps every proof.
  void enable_eviction(InodeLister list_used_inodes, size_t generation_size = 1 << 18);

  template <typename Response>
  void record_proofs(const Response& response) {
    visit_response_attributes(response, [this](const Attributes& attributes) {
      if (attributes.proof != Proof()) record_inode(attributes);
    });
  }
  void record_proofs(const CreateSessionResponse& response) {
    if (response.proof != Proof()) sessions_[response.session] = response.proof;
  }
  void forget_session(SessionId session) { sessions_.erase(session); }

  template <typename Request>
  void attach_proofs(Request& request) const {
    if constexpr (SessionRequest<Request>) {
      if (!sessions_.empty()) request.proofs.session = find_session(find_request_session(request));
    }
    if (inodes_.empty()) return;
    visit_request_inodes(request,
                         [this](InodeId inode, Proof& proof) { proof = find_inode(inode); });
  }

  // Both return Proof() if there is none.
  [[nodiscard]] Proof find_session(std::optional<SessionId> session) const;
  [[nodiscard]] Proof find_inode(InodeId inode) const;

 private:
  struct InodeEntry {
    Proof proof;
    bool is_recent = true;
  };

  void record_inode(const Attributes& attributes);

  absl::flat_hash_map<SessionId, Proof> sessions_;
  absl::flat_hash_map<InodeId, InodeEntry> inodes_;
  InodeLister list_used_inodes_;
  size_t generation_size_ = 0;
  size_t insertion_count_ = 0;
};

}  // namespace reelfs::client
