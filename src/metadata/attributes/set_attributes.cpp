#include "metadata/attributes/set_attributes.h"

#include "metadata/content/edit_file.h"
#include "protocol/acl.h"

namespace reelfs::metadata::file {
namespace {

Status apply_loss_mark(const SetAttributesRequest& request, const LossMark& mark, InodeRow& row) {
  RETURN_IF_ERROR(check_regular_file(row.type));
  RETURN_IF_ERROR(
      check_data_access(request.credentials, request.token, row.permissions, kAccessWrite));
  if (mark.change_counter >= row.emptied_change_counter) {
    row.lost_range.add_range(mark.range);
  } else if (row.size == 0) {
    // The lost write can have followed the truncation. If not, the next writer ends this mark.
    row.lost_range.add_range({0, 1});
  }
  return {};
}

void record_truncation(uint64_t old_size, const ChangeContext& context, InodeRow& row) {
  row.lost_range.remove_range({row.size, UINT64_MAX});
  if (context.feature_version < kFeatureVersion5) return;
  if (row.size == 0) row.emptied_change_counter = row.change_counter;
  if (row.size < old_size) row.shrunk_change_counter = row.change_counter;
}

}  // namespace

SpaceUse get_space_use(const SetAttributesRequest& request, const InodeRow& row) {
  const Permissions& permissions = row.permissions;
  if ((request.access_acl && request.access_acl->size() > get_access_acl(permissions).size()) ||
      (request.default_acl && request.default_acl->size() > permissions.acls.default_acl.size())) {
    return SpaceUse::kGrowth;
  }
  if (!request.size) return SpaceUse::kRewrite;
  return *request.size == 0 ? SpaceUse::kRelease : SpaceUse::kLargeRewrite;
}

Task<Result<Attributes>> set_attributes(ShardLeader& leader, SetAttributesRequest request) {
  co_return co_await edit_file(
      leader, request.id, request.inode,
      [&](storage::View& /*view*/, InodeRow& row, ContentEditor& editor) -> Result<Attributes> {
        const SpaceUse space_use = get_space_use(request, row);
        // A refused mark would let a rename publish the file, so it needs no admission.
        if (request.loss_mark) {
          RETURN_IF_ERROR(apply_loss_mark(request, *request.loss_mark, row));
          return make_attributes(request.inode, row);
        }
        const ChangeContext context = leader.make_change_context();
        RETURN_IF_ERROR(apply_attribute_changes(request, context, row));
        RETURN_IF_ERROR(leader.get_space().admit_change(space_use, request.inode,
                                                        request.size ? row.inline_size : 0));
        if (request.size) {
          const uint64_t old_size = row.size;
          RETURN_IF_ERROR(editor.set_size(*request.size));
          record_truncation(old_size, context, row);
        }
        return make_attributes(request.inode, row);
      });
}

}  // namespace reelfs::metadata::file
