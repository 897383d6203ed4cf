#pragma once

#include <optional>

#include "protocol/permissions.h"

namespace reelfs::fuse {

// Counts the changes of a node's permissions that the mount has seen.
using PermissionVersion = StrongId<struct PermissionVersionTag, uint32_t>;

// What the mount knows about the kernel's mode and owner of one node; see permission_refresh.h.
class KernelPermissions {
 public:
  // Records permissions that the kernel may be told from now on. The first ones initialize its
  // inode, so they need no refresh.
  void observe_attributes(const Attributes& attributes) {
    const Permissions permissions = get_permissions(attributes);
    if (permissions_.value_or(permissions) != permissions) version_ = version_.get_next();
    permissions_ = permissions;
  }
  [[nodiscard]] std::optional<Permissions> get_last_permissions() const { return permissions_; }
  [[nodiscard]] PermissionVersion get_version() const { return version_; }
  [[nodiscard]] bool needs_refresh() const { return refreshed_version_ != version_; }
  // `version` is from the start of the refresh.
  void record_refresh(PermissionVersion version) {
    if (version == version_) refreshed_version_ = version;
  }

 private:
  std::optional<Permissions> permissions_;
  PermissionVersion version_;
  PermissionVersion refreshed_version_;
};

}  // namespace reelfs::fuse
