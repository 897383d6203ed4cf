#include "transfer/attribute_copy.h"

#include "protocol/acl.h"

namespace reelfs::transfer {

FileTime get_modification_time(const SourceInode& source) {
  return convert_to_file_time(source.status.st_mtim);
}

Task<Status> copy_attributes(client::Session& session, const SourceInode& source, Attributes copy,
                             bool includes_times) {
  const Permissions& expected = source.permissions;
  SetAttributesRequest request{.inode = copy.inode};
  if (get_permissions(copy) != expected) {
    request.user = expected.user;
    request.group = expected.group;
    if (source.type != FileType::kSymlink) {
      request.mode = expected.mode;
      request.access_acl = get_access_acl(expected);
    }
    if (source.type == FileType::kDirectory) request.default_acl = expected.acls.default_acl;
  }
  if (includes_times && copy.modification_time != get_modification_time(source)) {
    request.access_time = TimeUpdate{convert_to_file_time(source.status.st_atim)};
    request.modification_time = TimeUpdate{get_modification_time(source)};
  }
  if (request.user || request.modification_time)
    CO_RETURN_IF_ERROR(co_await session.set_attributes(std::move(request)));
  co_return Status();
}

Task<Status> copy_extended_attributes(client::Session& session, const SourceInode& source,
                                      InodeId copy, bool is_new) {
  if (source.type != FileType::kRegular && source.type != FileType::kDirectory) co_return Status();
  std::map<std::string, std::string> missing = source.extended_attributes;
  std::vector<std::string> names;
  if (!is_new) {
    CO_ASSIGN_OR_RETURN(names, co_await session.call(ListExtendedAttributesRequest{.inode = copy}));
  }
  for (const std::string& name : names) {
    const auto expected = missing.find(name);
    if (expected == missing.end()) {
      CO_RETURN_IF_ERROR(co_await session.call(SetExtendedAttributeRequest{
          .inode = copy, .name = name, .mode = ExtendedAttributeMode::kRemove}));
      continue;
    }
    CO_ASSIGN_OR_RETURN(const std::string value, co_await session.call(GetExtendedAttributeRequest{
                                                     .inode = copy, .name = name}));
    if (value == expected->second) missing.erase(expected);
  }
  for (const auto& [name, value] : missing) {
    const auto reply = co_await session.call(
        SetExtendedAttributeRequest{.inode = copy, .name = name, .value = value});
    if (!reply) {
      Error error = reply.error();
      error.message = fmt::format("cannot set the attribute {}: {}", name, describe_error(error));
      co_return make_error(std::move(error));
    }
  }
  co_return Status();
}

}  // namespace reelfs::transfer
