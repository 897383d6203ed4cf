// Requests about the directories that have an inode's links. See metadata/links/link_rows.h.
#pragma once

#include <optional>
#include <vector>

#include "protocol/types.h"
#include "rpc/method.h"

namespace reelfs::metadata {

// Returns InodeRow::link_directory, or InodeId() for a reclaimed inode. ReadLinksRequest replaces
// it from feature version 4.
struct ReadLinkDirectoryRequest {
  static constexpr MethodId kMethod{529};
  using Response = InodeId;

  InodeId inode;
};

struct LinkPage {
  // InodeRow::link_directory, which is InodeId() if it is unknown, and then the values of the rows.
  std::vector<InodeId> directories;
  // Absent on the last page.
  std::optional<LinkId> next_link;
};

// Fails with kStaleInode for a reclaimed inode. From feature version 4.
struct ReadLinksRequest {
  static constexpr MethodId kMethod{620};
  static constexpr size_t kRowLimit = 16;
  using Response = LinkPage;

  InodeId inode;
  LinkId first_link;
};

// Returns those of `inodes` whose link_directory is unknown. From feature version 4.
struct FindUnrecordedLinksRequest {
  static constexpr MethodId kMethod{621};
  using Response = std::vector<InodeId>;

  std::vector<InodeId> inodes;
};

// Records the next links in the directories whose home is the shard. Returns true once it has
// recorded all. From feature version 4.
struct BackfillLinksRequest {
  static constexpr MethodId kMethod{622};
  using Response = bool;

  // ClusterMap::recovery_nonce. Another value restarts the scan.
  uint64_t recovery_nonce = 0;
};

}  // namespace reelfs::metadata
