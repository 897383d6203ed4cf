#include "metadata/file/set_attributes.h"

#include "metadata/file/edit_file.h"

namespace reelfs::metadata::file {

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& /*view*/, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        RETURN_IF_ERROR(apply_attribute_changes(request, leader.make_change_context(), row));
        if (request.size) RETURN_IF_ERROR(editor.set_size(*request.size));
        return make_attributes(request.inode, row);
      });
}

}  // namespace reelfs::metadata::file
