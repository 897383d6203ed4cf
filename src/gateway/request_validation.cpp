#include "gateway/request_validation.h"

#include "protocol/acl.h"

namespace reelfs::gateway {
namespace {

template <typename Enum>
Status check_enumerator(std::string_view field_name, Enum value, Enum last_value) {
  if (value <= last_value) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has the unknown value {}", field_name,
                    static_cast<int>(value));
}

}  // namespace

Status check_request_id(const RequestId& id) {
  if (id.slot.value < kRequestSlotLimit && id.sequence != SequenceNumber()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "slot={} must be below {} and sequence={} must be positive", id.slot,
                    kRequestSlotLimit, id.sequence);
}

Status check_credentials(const Credentials& credentials) {
  if (credentials.supplementary_groups.size() <= kMaximumGroupCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} supplementary groups exceed the limit of {}",
                    credentials.supplementary_groups.size(), kMaximumGroupCount);
}

Status check_arguments(const CreateRequest& request) {
  RETURN_IF_ERROR(check_enumerator("type", request.type, FileType::kBlockDevice));
  if ((request.mode & ~kModeMask) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "mode {:o} has bits outside {:o}", request.mode,
                      kModeMask);
  }
  if ((request.umasked_bits & ~ACCESSPERMS) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "umasked_bits {:o} has bits outside {:o}",
                      request.umasked_bits, ACCESSPERMS);
  }
  if (request.is_anonymous && request.type != FileType::kRegular) {
    return make_error(ErrorCode::kInvalidArgument, "is_anonymous requires a regular file");
  }
  const std::string& target = request.symlink_target;
  const bool is_symlink = request.type == FileType::kSymlink;
  if (is_symlink && target.empty()) return make_error(ErrorCode::kNotFound);
  if (target.size() > kMaximumSymlinkLength) return make_error(ErrorCode::kNameTooLong);
  if (target.find('\0') != std::string::npos || (!is_symlink && !target.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "symlink_target has a NUL or the type is not a symlink");
  }
  return {};
}

Status check_arguments(const SetAttributesRequest& request) {
  if (request.access_acl) RETURN_IF_ERROR(check_acl(*request.access_acl));
  return request.default_acl ? check_acl(*request.default_acl) : Status();
}

Status check_arguments(const RemoveRequest& request) {
  return check_enumerator("kind", request.kind, RemoveKind::kAny);
}

Status check_arguments(const RenameRequest& request) {
  RETURN_IF_ERROR(check_name(request.source.name));
  return check_enumerator("mode", request.mode, RenameMode::kExchange);
}

}  // namespace reelfs::gateway
