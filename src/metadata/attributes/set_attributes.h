#pragma once

#include "metadata/attributes/attribute_rules.h"
#include "metadata/content/content_editor.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

// For every type of inode but directories.
Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request);

}  // namespace reelfs::metadata::file
