// A directory is private unless everyone may search it. The kernel lets a privileged caller, which
// is root or has CAP_DAC_OVERRIDE or CAP_DAC_READ_SEARCH, search it all the same. The servers grant
// that only to a root that is not squashed, but they see no lookup of a cached name. So:
// - A private directory has no attribute timeout, and check_search sees each search of it.
// - Or the kernel has to read its ACL in each search; see withheld_acl.h.
// - Or, in KernelCacheMode::kFull, it continues its parent, which a walk has then searched with the
// same result. While it
//   has that timeout, its only cached names are directories that continue it. A privileged caller
//   that starts there can reach those, but the servers give it no right in them.
#pragma once

#include "protocol/permissions.h"

namespace reelfs::fuse {

[[nodiscard]] bool is_private_directory(const Permissions& permissions);

// True if `directory` is private, grants the same rights as `parent`, and grants none to a user
// who may not search it.
[[nodiscard]] bool continues_private_parent(const Permissions& directory,
                                            const Permissions& parent);

// True if a permission check of the kernel reads the ACL unless the servers let its caller search,
// and the mode alone gives the result of that check.
[[nodiscard]] bool do_acl_reads_show_searches(const Permissions& permissions, bool may_squash_root);

// True if squashing group 0 can deny a search that the kernel permits to another user than root.
[[nodiscard]] bool does_search_depend_on_root_group(const Permissions& permissions);

}  // namespace reelfs::fuse
