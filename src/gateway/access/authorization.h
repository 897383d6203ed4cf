// The exports of a peer, and what they allow on one inode. See journal/design/authorizer.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "protocol/permissions.h"
#include "topology/export.h"

namespace reelfs::gateway {

// An exported directory, and its rules for one peer.
struct ExportGrant {
  InodeId root;
  ExportRules rules;

  friend bool operator==(const ExportGrant&, const ExportGrant&) = default;
};

// What a request may need from an export, besides reading.
struct ExportRights {
  bool allows_changes = false;
  bool allows_root = false;
};

// A user's supplementary groups according to the node's name service. Absent for a native client.
struct ResolvedGroups {
  std::optional<std::vector<GroupId>> groups;
  // Those of the user that it becomes where root is squashed.
  std::optional<std::vector<GroupId>> squashed_groups;
};

// The exports through which a peer may use one inode. Each decision takes all its rules from one of
// them. Without any, as for a directory that only leads to exports, the default ExportRules apply.
class Authorization {
 public:
  Authorization() = default;
  explicit Authorization(const ExportGrant& grant) : grants_{grant} {}

  void add_grants(std::span<const ExportGrant> grants);
  // Adds the restrictions of `rules` to every grant.
  void restrict_grants(const ExportRules& rules);

  [[nodiscard]] std::span<const ExportGrant> get_grants() const { return grants_; }
  [[nodiscard]] bool is_empty() const { return grants_.empty(); }
  [[nodiscard]] bool has_root(InodeId export_root) const;
  // True if one grant has all of `rights`.
  [[nodiscard]] bool has_rights(ExportRights rights) const;
  // Returns the grant that allows the most for a change, or else for a read.
  [[nodiscard]] ExportGrant select_grant(bool is_change) const;

  // Fails with kReadOnly, also if `inode` is in a snapshot.
  Status check_writable(InodeId inode) const;
  // Returns what the shards check a request of `credentials` against.
  [[nodiscard]] Credentials map_credentials(Credentials credentials, const ResolvedGroups& groups,
                                            bool is_change) const;
  // Fails with kReadOnly or kAccessDenied. `credentials` are as the peer has sent them.
  Status check_access(const Credentials& credentials, const ResolvedGroups& groups,
                      const Attributes& attributes, uint8_t access_mask) const;

 private:
  absl::InlinedVector<ExportGrant, 1> grants_;
};

using ExportRootList = absl::InlinedVector<InodeId, 4>;

// The exports that one peer may use. The innermost one around a directory applies.
class ExportSet {
 public:
  // Both require ascending roots.
  void add_export(const ExportGrant& grant);
  // No outer export applies below `root`.
  void add_refused_root(InodeId root) { refused_roots_.push_back(root); }

  [[nodiscard]] std::span<const ExportGrant> get_grants() const { return grants_; }
  [[nodiscard]] bool is_empty() const { return grants_.empty(); }
  // Has each restriction that some export has.
  [[nodiscard]] const ExportRules& get_strictest_rules() const { return strictest_rules_; }
  // Returns those of `rights` that some export has.
  [[nodiscard]] ExportRights limit_rights(ExportRights rights) const;
  // True if the only export is that of the whole file system.
  [[nodiscard]] bool has_only_root_export() const { return has_only_export(kRootInode); }
  // True if the only export is that of `root`.
  [[nodiscard]] bool has_only_export(InodeId root) const {
    return grants_.size() == 1 && grants_.front().root == root && refused_roots_.empty();
  }
  // Includes the refused roots.
  [[nodiscard]] ExportRootList list_roots() const;
  // True also for a refused root.
  [[nodiscard]] bool is_export_root(InodeId directory) const;
  // Returns nullptr if the peer may not use the export.
  [[nodiscard]] const ExportRules* find_rules(InodeId export_root) const;
  // The result is empty if the peer may not use the export.
  [[nodiscard]] Authorization authorize_root(InodeId export_root) const;

 private:
  absl::InlinedVector<ExportGrant, 1> grants_;
  std::vector<InodeId> refused_roots_;
  ExportRules strictest_rules_ = kUnrestrictedRules;
  ExportRights available_rights_;
};

}  // namespace reelfs::gateway
