#include "metadata/attributes/extended_attributes.h"

#include "metadata/shard_leader.h"
#include "metadata/space_admission.h"
#include "protocol/limit_error.h"

namespace reelfs::metadata::file {
namespace {

Status check_attribute_name(std::string_view name) {
  if (name.empty() || name.size() > kMaximumNameLength) return make_error(ErrorCode::kOutOfRange);
  if (!name.starts_with(kUserAttributePrefix)) return make_error(ErrorCode::kNotSupported);
  if (name == kUserAttributePrefix || name.find('\0') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "an attribute name is empty or contains NUL");
  }
  return {};
}

bool supports_attributes(const InodeRow& row) {
  return row.type == FileType::kRegular || row.type == FileType::kDirectory;
}

ExtendedAttributeMap load_attribute_map(storage::View& view, InodeId inode, const InodeRow& row) {
  if (!row.has_extended_attributes) return {};
  return view.get_row<ExtendedAttributeMap>(make_extended_attributes_key(inode))
      .value_or(ExtendedAttributeMap());
}

Status check_attribute_write(const Credentials& credentials, const InodeRow& row) {
  const bool is_sticky = row.type == FileType::kDirectory && (row.permissions.mode & S_ISVTX) != 0;
  if (!supports_attributes(row) ||
      (is_sticky && !has_owner_rights(credentials, row.permissions.user))) {
    return make_error(ErrorCode::kNotPermitted);
  }
  return check_access(credentials, row.permissions, row.type, kAccessWrite);
}

struct AttributeSizes {
  size_t list_size = 0;
  size_t total_bytes = 0;
};

AttributeSizes compute_attribute_sizes(const ExtendedAttributeMap& attributes) {
  size_t list_size = 0;
  size_t value_bytes = 0;
  for (const auto& [name, value] : attributes) {
    list_size += name.size() + 1;
    value_bytes += value.size();
  }
  return {list_size, list_size + value_bytes};
}

Status check_attribute_space(const ExtendedAttributeMap& attributes) {
  const auto [list_size, total_bytes] = compute_attribute_sizes(attributes);
  if (list_size <= kMaximumAttributeListSize && total_bytes <= kMaximumAttributeBytes) {
    return {};
  }
  return make_inode_limit_error(fmt::format("extended attributes exceed {} bytes, or {} of names",
                                            kMaximumAttributeBytes, kMaximumAttributeListSize));
}

Status change_attribute(ExtendedAttributeMap& attributes,
                        const SetExtendedAttributeRequest& request) {
  using enum ExtendedAttributeMode;
  const bool exists = attributes.contains(request.name);
  if (exists && request.mode == kCreate) return make_error(ErrorCode::kAlreadyExists);
  if (!exists && (request.mode == kReplace || request.mode == kRemove)) {
    return make_error(ErrorCode::kNoAttribute);
  }
  if (request.mode == kRemove) {
    attributes.erase(request.name);
    return {};
  }
  attributes[request.name] = request.value;
  return check_attribute_space(attributes);
}

}  // namespace

Task<Result<std::string>> get_extended_attribute(ShardLeader& leader,
                                                 GetExtendedAttributeRequest request) {
  CO_RETURN_IF_ERROR(check_attribute_name(request.name));
  co_return co_await leader.read_inode(
      request.inode, [&](storage::View& view) -> Result<std::string> {
        ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, request.inode));
        if (!supports_attributes(row)) return make_error(ErrorCode::kNoAttribute);
        RETURN_IF_ERROR(check_access(request.credentials, row.permissions, row.type, kAccessRead));
        auto attribute = load_attribute_map(view, request.inode, row).extract(request.name);
        if (attribute.empty()) return make_error(ErrorCode::kNoAttribute);
        return std::move(attribute.mapped());
      });
}

Task<Result<std::vector<std::string>>> list_extended_attributes(
    ShardLeader& leader, ListExtendedAttributesRequest request) {
  const InodeId inode = request.inode;
  co_return co_await leader.read_inode(
      inode, [inode](storage::View& view) -> Result<std::vector<std::string>> {
        ASSIGN_OR_RETURN(const InodeRow row, load_inode(view, inode));
        std::vector<std::string> names;
        for (const auto& [name, value] : load_attribute_map(view, inode, row))
          names.push_back(name);
        return names;
      });
}

Task<Result<rpc::Empty>> set_extended_attribute(ShardLeader& leader,
                                                SetExtendedAttributeRequest request) {
  CO_RETURN_IF_ERROR(check_attribute_name(request.name));
  if (request.value.size() > kMaximumAttributeValueSize) {
    co_return make_error(ErrorCode::kValueTooLarge);
  }
  const auto change_rows = [&](storage::View& view) -> Result<rpc::Empty> {
    ASSIGN_OR_RETURN(InodeRow row, load_inode(view, request.inode));
    RETURN_IF_ERROR(check_attribute_write(request.credentials, row));
    ExtendedAttributeMap attributes = load_attribute_map(view, request.inode, row);
    const size_t old_bytes = compute_attribute_sizes(attributes).total_bytes;
    RETURN_IF_ERROR(change_attribute(attributes, request));
    RETURN_IF_ERROR(
        request.mode == ExtendedAttributeMode::kRemove
            ? leader.get_space().admit_change(SpaceUse::kLargeRewrite, request.inode, old_bytes)
            : leader.get_space().admit_change(SpaceUse::kNewData, request.inode));
    if (attributes.empty()) {
      view.erase_row(make_extended_attributes_key(request.inode));
    } else {
      view.put_row(make_extended_attributes_key(request.inode), attributes);
    }
    row.has_extended_attributes = !attributes.empty();
    record_inode_change(row, leader.make_change_context());
    view.put_row(make_inode_key(request.inode), row);
    return rpc::Empty();
  };
  co_return co_await leader.mutate_inode(request.id, request.inode, change_rows);
}

}  // namespace reelfs::metadata::file
