#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "gateway/namespace_reader.h"

namespace reelfs::gateway {

// Finds the export that contains a directory now. Each search reads every parent pointer on its
// path again, and the remembered pointers let it do so in one round trip.
class AncestorFinder {
 public:
  // A directory of a snapshot is passed with its tag, and then as the live inode.
  using Predicate = std::function<bool(InodeId)>;
  using ParentMap = absl::flat_hash_map<InodeId, InodeId>;

  explicit AncestorFinder(NamespaceReader& reader) : reader_(reader) {}

  // Returns the nearest selected one among `directory` and its ancestors, in the live tree or in
  // the snapshot to which it refers. Fails with kNotDirectory also if `directory` was removed.
  // Assigns the pointers that lead to the result to `path`.
  Task<Result<std::optional<InodeId>>> find_ancestor(InodeId directory, Predicate is_selected,
                                                     ParentMap& path);

 private:
  // Adds the pointers that it follows to `path`.
  Task<Result<std::optional<InodeId>>> follow_parents(InodeId directory,
                                                      const Predicate& is_selected,
                                                      ParentMap& path);
  // Returns `directory` and its probable ancestors below the first selected one.
  [[nodiscard]] std::vector<InodeId> predict_path(InodeId directory,
                                                  const Predicate& is_selected) const;

  NamespaceReader& reader_;
  ParentMap last_parents_;
};

}  // namespace reelfs::gateway
