#include "metadata/attributes/set_attributes.h"

#include "metadata/content/edit_file.h"
#include "metadata/space_admission.h"

namespace reelfs::metadata::file {

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& /*view*/, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        RETURN_IF_ERROR(apply_attribute_changes(request, leader.make_change_context(), row));
        RETURN_IF_ERROR(leader.get_space().admit_change(
            request.size == 0 ? SpaceUse::kRelease : SpaceUse::kRewrite, request.inode));
        if (request.size) RETURN_IF_ERROR(editor.set_size(*request.size));
        return make_attributes(request.inode, row);
      });
}

}  // namespace reelfs::metadata::file
