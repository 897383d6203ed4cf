#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "protocol/data_operations.h"

namespace reelfs::gateway {

// A directory that probably has a link of a file, and what verifies that with one read.
struct LinkHint {
  InodeId directory;
  // The name of the link, or the ReadLinksRequest::first_link of a page that has `directory`.
  std::variant<std::string, LinkId> position;
};

// Where files with many links were last found in each export. A hint proves nothing.
class LinkHints {
 public:
  // Each `export_root` is that of a LinkSearchGoal.
  void store_hint(InodeId file, std::optional<InodeId> export_root, LinkHint hint) {
    if (hints_.size() >= kMaximumHintCount) hints_.clear();
    hints_.insert_or_assign({file, export_root.value_or(InodeId())}, std::move(hint));
  }
  // Has no effect if a search of all links of `file` is as fast.
  void record_entry(const Attributes& file, std::optional<InodeId> export_root,
                    const EntryName& entry) {
    if (file.type != FileType::kDirectory && file.link_count > kMaximumUnhintedLinkCount)
      store_hint(file.inode, export_root, {entry.directory, entry.name});
  }
  [[nodiscard]] std::optional<LinkHint> find_hint(InodeId file,
                                                  std::optional<InodeId> export_root) const {
    const auto hint = hints_.find({file, export_root.value_or(InodeId())});
    return hint == hints_.end() ? std::nullopt : std::optional(hint->second);
  }
  void erase_hint(InodeId file, std::optional<InodeId> export_root) {
    hints_.erase({file, export_root.value_or(InodeId())});
  }

 private:
  static constexpr size_t kMaximumHintCount = 1 << 15;

  absl::flat_hash_map<std::pair<InodeId, InodeId>, LinkHint> hints_;
};

}  // namespace reelfs::gateway
