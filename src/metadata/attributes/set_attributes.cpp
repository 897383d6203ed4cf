#include "metadata/attributes/set_attributes.h"

#include "metadata/content/edit_file.h"
#include "metadata/space_admission.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::file {

void prepare_inline_truncation(const ShardLeader& leader, storage::View& view, InodeId inode,
                               uint32_t size, ContentEditor& editor) {
  if (!check_space_for_rewrite(leader, view, make_inline_key(inode), size) ||
      should_force_path("file.hide_inline_data")) {
    editor.hide_inline_data(size);
  }
}

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& view, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        RETURN_IF_ERROR(apply_attribute_changes(request, leader.make_change_context(), row));
        if (request.size && *request.size < row.inline_size) {
          prepare_inline_truncation(leader, view, request.inode,
                                    static_cast<uint32_t>(*request.size), editor);
        }
        if (request.size) RETURN_IF_ERROR(editor.set_size(*request.size));
        return make_attributes(request.inode, row);
      });
}

}  // namespace reelfs::metadata::file
