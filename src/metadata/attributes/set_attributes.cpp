#include "metadata/attributes/set_attributes.h"

#include "metadata/content/edit_file.h"
#include "protocol/acl.h"

namespace reelfs::metadata::file {

SpaceUse get_space_use(const SetAttributesRequest& request, const InodeRow& row) {
  const Permissions& permissions = row.permissions;
  if ((request.access_acl && request.access_acl->size() > get_access_acl(permissions).size()) ||
      (request.default_acl && request.default_acl->size() > permissions.acls.default_acl.size())) {
    return SpaceUse::kGrowth;
  }
  return request.size == 0 ? SpaceUse::kRelease : SpaceUse::kRewrite;
}

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& /*view*/, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        const SpaceUse space_use = get_space_use(request, row);
        RETURN_IF_ERROR(apply_attribute_changes(request, leader.make_change_context(), row));
        RETURN_IF_ERROR(leader.get_space().admit_change(space_use, request.inode));
        if (request.size) RETURN_IF_ERROR(editor.set_size(*request.size));
        return make_attributes(request.inode, row);
      });
}

}  // namespace reelfs::metadata::file
