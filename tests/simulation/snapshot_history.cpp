#include "simulation/snapshot_history.h"

#include <algorithm>
#include <set>

#include "checker/frame_model.h"
#include "checker/namespace_tree.h"

namespace reelfs::simulation {
namespace {

const SnapshotEntry* find_snapshot_entry(const SnapshotEntry& root, InodeId inode) {
  if (root.inode.inode == inode) return &root;
  for (const SnapshotEntry& child : root.children) {
    if (const SnapshotEntry* entry = find_snapshot_entry(child, inode)) return entry;
  }
  return nullptr;
}

struct ScopeSnapshotRecorder {
  void add_read(checker::Call call, checker::Outcome outcome) const {
    history.operations.push_back({scope, checker::kSnapshotClient, SessionId(), creation,
                                  std::move(call), std::move(outcome)});
  }

  // The attribute reads also name the inodes of the creates whose outcome is unknown.
  void add_subtree(const SnapshotEntry& directory, checker::NamespaceTree& tree) const {
    add_read(checker::GetAttributesCall{directory.inode.inode}, {.inode = directory.inode});
    for (const SnapshotEntry& child : directory.children) {
      tree.add_link({directory.inode.inode, child.name}, child.inode);
      add_subtree(child, tree);
    }
  }

  void add_frames(const SnapshotEntry& directory) const {
    std::set<std::string> names;
    for (const checker::Operation& operation : history.operations) {
      const auto* publish = std::get_if<checker::PublishCall>(&operation.call);
      if (publish != nullptr && operation.scope == scope) names.insert(publish->name);
    }
    for (const std::string& name : names) {
      const auto frame = std::ranges::find(directory.children, name, &SnapshotEntry::name);
      checker::Outcome outcome;
      if (frame == directory.children.end()) {
        outcome.error = Error{ErrorCode::kNotFound};
      } else {
        outcome.value = checker::compute_frame_digest(frame->content.read_bytes(0, UINT64_MAX));
      }
      add_read(checker::FetchCall{name}, std::move(outcome));
    }
  }

  checker::History& history;
  checker::ScopeId scope;
  checker::Interval creation;
};

}  // namespace

Status record_snapshot(checker::History& history, const std::string& name,
                       checker::Interval creation, const SnapshotEntry& root) {
  using enum checker::ScopeKind;
  for (checker::ScopeId id; id.value < history.scopes.size(); id = id.get_next()) {
    const checker::Scope& scope = history.scopes[id.value];
    if (scope.kind == kProbes) continue;
    const SnapshotEntry* directory = find_snapshot_entry(root, scope.root);
    if (directory == nullptr || (scope.kind == kFile && directory->children.size() != 1)) {
      return make_error(ErrorCode::kCorruptData, "snapshot {} lacks scope '{}'", name, scope.name);
    }
    const ScopeSnapshotRecorder recorder{history, id, creation};
    if (scope.kind == kFrames) {
      recorder.add_frames(*directory);
    } else if (scope.kind == kFile) {
      recorder.add_read(checker::SnapshotCall{name},
                        {.value = directory->children.front().content.compute_digest()});
    } else {
      checker::NamespaceTree tree(scope.root);
      recorder.add_subtree(*directory, tree);
      recorder.add_read(checker::SnapshotCall{name}, {.data = Bytes(tree.describe_tree())});
    }
  }
  return {};
}

}  // namespace reelfs::simulation
