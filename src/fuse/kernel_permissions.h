#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/inode_operations.h"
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
    if (permissions_ && permissions_ != permissions) {
      version_ = version_.get_next();
      if (!has_overflowed() && std::ranges::count(earlier_values_, *permissions_) == 0)
        earlier_values_.push_back(*permissions_);
    }
    permissions_ = permissions;
  }
  // Returns the permissions that a check of the kernel can have used, or none if they are unknown.
  [[nodiscard]] std::vector<Permissions> list_possible_values() const {
    if (!permissions_ || has_overflowed()) return {};
    std::vector<Permissions> values = earlier_values_;
    values.push_back(*permissions_);
    return values;
  }
  // Must precede observe_attributes for the `result` of a setattr. The kernel applies that before
  // the call returns, so only a concurrent check can use what it has replaced, as in a local file
  // system. That does not hold for the permissions that another client has replaced.
  void record_local_change(const SetAttributesRequest& changes, const Attributes& result) {
    if (!permissions_ || !earlier_values_.empty()) return;
    const bool has_same_access_bits = ((permissions_->mode ^ result.mode) & ACCESSPERMS) == 0;
    if ((changes.mode || has_same_access_bits) &&
        (changes.user || permissions_->user == result.user) &&
        (changes.group || permissions_->group == result.group)) {
      permissions_ = get_permissions(result);
    }
  }
  [[nodiscard]] PermissionVersion get_version() const { return version_; }
  [[nodiscard]] bool needs_refresh() const { return refreshed_version_ != version_; }
  // `version` is from the start of the refresh.
  void record_refresh(PermissionVersion version) {
    if (version == version_) refreshed_version_ = version;
  }

 private:
  static constexpr size_t kMaximumEarlierValueCount = 8;

  [[nodiscard]] bool has_overflowed() const {
    return earlier_values_.size() > kMaximumEarlierValueCount;
  }

  std::optional<Permissions> permissions_;
  std::vector<Permissions> earlier_values_;
  PermissionVersion version_;
  PermissionVersion refreshed_version_;
};

}  // namespace reelfs::fuse
