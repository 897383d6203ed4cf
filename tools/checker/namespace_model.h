#pragma once

#include <vector>

#include "checker/linearizability.h"
#include "checker/namespace_tree.h"

namespace reelfs::checker {

// The POSIX semantics of the namespace calls, except listings. Where several errors apply, each is
// legal. A lookup is checked for the inode that it names, not for that inode's attributes.
class NamespaceModel {
 public:
  using State = NamespaceTree;

  explicit NamespaceModel(const OperationList& operations);

  [[nodiscard]] static bool is_read_only(const Operation& operation);
  [[nodiscard]] static bool is_legal_read(const State& tree, const Operation& operation);
  [[nodiscard]] std::vector<State> apply_mutation(const State& tree,
                                                  const Operation& operation) const;
  [[nodiscard]] static std::string describe_state(const State& tree) {
    return tree.describe_tree();
  }

 private:
  [[nodiscard]] std::vector<InodeId> list_possible_inodes(const Operation& create) const;

  // The inodes that clients saw but that no create returned. Any create with an unknown outcome
  // may have made them.
  std::vector<ObservedInode> unattributed_inodes_;
};

}  // namespace reelfs::checker
