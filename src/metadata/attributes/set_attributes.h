#pragma once

#include "metadata/attributes/attribute_rules.h"
#include "metadata/content/content_editor.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

// Precedes the erasure of the inline data from `size` on, and hides that data if the cluster has no
// space to change its row. Requires size < inline_size.
void prepare_inline_truncation(const ShardLeader& leader, storage::View& view, InodeId inode,
                               uint32_t size, ContentEditor& editor);

// For every type of inode but directories.
Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request);

}  // namespace reelfs::metadata::file
