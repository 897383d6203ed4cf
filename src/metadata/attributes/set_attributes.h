#pragma once

#include "metadata/attributes/attribute_rules.h"
#include "metadata/content/content_editor.h"
#include "metadata/space_admission.h"
#include "runtime/task.h"

namespace reelfs::metadata {
class ShardLeader;
}

namespace reelfs::metadata::file {

// `row` is from before the change.
[[nodiscard]] SpaceUse get_space_use(const SetAttributesRequest& request, const InodeRow& row);

// For every type of inode but directories.
Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request);

}  // namespace reelfs::metadata::file
