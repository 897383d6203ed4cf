// The extended attributes of the namespace "user." (RFC 8276).
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

std::string add_user_prefix(std::string_view name) {
  return std::string(kUserAttributePrefix).append(name);
}

Task<Status> change_extended_attribute(Compound& compound, ExtendedAttributeMode mode,
                                       std::string_view name, std::string_view value) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_handle());
  compound.defer_refusal(compound.check_export_is_writable());
  CO_RETURN_IF_ERROR(co_await compound.call_gateway(SetExtendedAttributeRequest{
      compound.make_request_id(OperationPhase::kExecute), compound.get_credentials(), file.inode,
      add_user_prefix(name), std::string(value), mode}));
  // Linux adopts a higher `after` without discarding the file's pages, and would miss the earlier
  // writes of other clients. With this one it learns of the change from its next GETATTR.
  compound.get_output().write_values(ChangeInfo{.before = 0, .after = 1});
  co_return Status();
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const GetExtendedAttributeOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_handle());
  if (file.is_pseudo_directory()) co_return make_error(NfsStatus::kNoExtendedAttribute);
  CO_ASSIGN_OR_RETURN(
      const std::string value,
      co_await compound.call_gateway(GetExtendedAttributeRequest{
          compound.get_credentials(), file.inode, add_user_prefix(operation.name)}));
  compound.get_output().write_values(value);
  co_return Status();
}

Task<Status> execute_operation(Compound& compound, const SetExtendedAttributeOperation& operation) {
  constexpr std::array kModes{ExtendedAttributeMode::kSet, ExtendedAttributeMode::kCreate,
                              ExtendedAttributeMode::kReplace};
  const auto mode_index = static_cast<size_t>(operation.mode);
  if (mode_index >= kModes.size()) co_return make_error(NfsStatus::kInvalidArgument);
  co_return co_await change_extended_attribute(compound, kModes[mode_index], operation.name,
                                               operation.value);
}

Task<Status> execute_operation(Compound& compound,
                               const RemoveExtendedAttributeOperation& operation) {
  return change_extended_attribute(compound, ExtendedAttributeMode::kRemove, operation.name, {});
}

// The cookie is the number of names that were returned.
Task<Status> execute_operation(Compound& compound,
                               const ListExtendedAttributesOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, compound.get_current_handle());
  std::vector<std::string> names;
  if (!file.is_pseudo_directory()) {
    CO_ASSIGN_OR_RETURN(names, co_await compound.call_gateway(ListExtendedAttributesRequest{
                                   compound.get_credentials(), file.inode}));
  }
  ListExtendedAttributesOperation::Response response{operation.cookie};
  size_t encoded_size = encode_xdr(response).size();
  for (; response.cookie < names.size(); ++response.cookie) {
    const auto name = std::string_view(names[response.cookie]).substr(kUserAttributePrefix.size());
    encoded_size += kXdrUnitSize + name.size() + get_xdr_padding(name.size());
    if (encoded_size > operation.maximum_size) break;
    response.names.push_back(name);
  }
  if (response.names.empty() && encoded_size > operation.maximum_size)
    co_return make_error(NfsStatus::kTooSmall);
  response.is_last_page = response.cookie >= names.size();
  compound.get_output().write_values(response);
  co_return Status();
}

}  // namespace reelfs::nfs
