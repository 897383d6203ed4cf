#pragma once

#include <optional>

#include "protocol/permissions.h"

namespace reelfs::fuse {

// Counts the changes of a node's permissions that the mount has seen.
using PermissionVersion = StrongId<struct PermissionVersionTag, uint32_t>;

// What the mount knows about the kernel's permissions of one node; see permission_refresh.h.
class KernelPermissions {
 public:
  // Records permissions that the kernel may be told from now on. The first ones initialize its
  // inode, so they need no refresh.
  void observe_attributes(const Attributes& attributes) {
    Permissions permissions = get_permissions(attributes);
    if (permissions_ == permissions) return;
    if (permissions_) {
      version_ = version_.get_next();
      has_changed_acls_ |=
          permissions_->acls != attributes.acls || !attributes.acls.masked_entries.empty();
      has_lost_access_acl_ |=
          !permissions_->acls.masked_entries.empty() && attributes.acls.masked_entries.empty();
    }
    permissions_ = std::move(permissions);
  }
  [[nodiscard]] const std::optional<Permissions>& get_last_permissions() const {
    return permissions_;
  }
  // Returns the last permissions if all earlier ones had the same ACLs. Otherwise a delayed reply
  // to another thread may have made them older than those that the caller has seen.
  [[nodiscard]] const Permissions* find_unambiguous_acls() const {
    return permissions_ && !has_changed_acls_ ? &*permissions_ : nullptr;
  }
  [[nodiscard]] bool has_lost_access_acl() const { return has_lost_access_acl_; }
  [[nodiscard]] bool has_had_access_acl() const {
    return has_lost_access_acl_ || (permissions_ && !permissions_->acls.masked_entries.empty());
  }
  [[nodiscard]] PermissionVersion get_version() const { return version_; }
  [[nodiscard]] bool needs_refresh() const { return refreshed_version_ != version_; }
  // `version` is from the start of the refresh.
  void record_refresh(PermissionVersion version) {
    if (version == version_) refreshed_version_ = version;
  }

  void transfer_state(auto& archive);

 private:
  std::optional<Permissions> permissions_;
  PermissionVersion version_;
  PermissionVersion refreshed_version_;
  bool has_changed_acls_ = false;
  bool has_lost_access_acl_ = false;
};

}  // namespace reelfs::fuse
