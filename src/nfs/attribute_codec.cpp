#include "nfs/attribute_codec.h"

#include <sys/sysmacros.h>

#include <charconv>

#include "base/check.h"
#include "nfs/acl_translation.h"
#include "protocol/nfs_types.h"
#include "protocol/permissions.h"

namespace reelfs::nfs {
namespace {

// The times hold the verifier of an exclusive create.
constexpr Bitmap kExclusiveCreateAttributes{Attribute::kSize, Attribute::kMode, Attribute::kOwner,
                                            Attribute::kOwnerGroup, Attribute::kModeAndUmask};
constexpr Bitmap kWritableAttributes{Attribute::kSize,          Attribute::kMode,
                                     Attribute::kOwner,         Attribute::kOwnerGroup,
                                     Attribute::kSetAccessTime, Attribute::kSetModificationTime,
                                     Attribute::kAcl,           Attribute::kModeAndUmask};
// ACL4_SUPPORT_ALLOW_ACL and ACL4_SUPPORT_DENY_ACL.
constexpr uint32_t kSupportedAceTypes = 3;
// Inodes are not preallocated, so their number is limited by space alone.
constexpr uint64_t kBytesPerFreeInode = 4096;
constexpr size_t kMaximumOwnerNameLength = 1024;

ObjectType convert_file_type(FileType type) {
  switch (type) {
    case FileType::kDirectory:
      return ObjectType::kDirectory;
    case FileType::kSymlink:
      return ObjectType::kSymlink;
    case FileType::kFifo:
      return ObjectType::kFifo;
    case FileType::kSocket:
      return ObjectType::kSocket;
    case FileType::kCharacterDevice:
      return ObjectType::kCharacterDevice;
    case FileType::kBlockDevice:
      return ObjectType::kBlockDevice;
    default:
      return ObjectType::kRegular;
  }
}

Timestamp convert_time(FileTime time) {
  const timespec converted = convert_to_timespec(time);
  return {converted.tv_sec, static_cast<uint32_t>(converted.tv_nsec)};
}

// Returns false, and writes nothing, if `attribute` is not a property of one inode.
bool encode_inode_attribute(XdrEncoder& encoder, Attribute attribute,
                            const AttributeSource& source) {
  const Attributes& inode = source.attributes;
  const auto write = [&](const auto&... values) {
    encoder.write_values(values...);
    return true;
  };
  switch (attribute) {
    case Attribute::kType:
      return write(convert_file_type(inode.type));
    case Attribute::kChange:
      return write(make_change_attribute(source.map, inode.change_counter) +
                   (source.has_intermediate_change ? 1 : 0));
    case Attribute::kSize:
      return write(inode.size);
    case Attribute::kFileSystemId:
      return write(source.map.cluster_id, source.handle.get_file_system_id());
    case Attribute::kFileHandle:
      return write(encode_file_handle(source.map.token_key, source.handle));
    case Attribute::kFileId:
    case Attribute::kMountedOnFileId:
      return write(inode.inode);
    case Attribute::kMode:
      return write(uint32_t{inode.mode});
    case Attribute::kAcl:
      return write(convert_to_nfs_acl(get_permissions(inode), inode.type));
    case Attribute::kLinkCount:
      return write(inode.link_count);
    case Attribute::kOwner:
      return write(std::to_string(inode.user.value));
    case Attribute::kOwnerGroup:
      return write(std::to_string(inode.group.value));
    case Attribute::kRawDevice:
      return write(DeviceNumber{major(inode.device_number), minor(inode.device_number)});
    case Attribute::kSpaceUsed:
      return write(inode.allocated_bytes);
    case Attribute::kAccessTime:
      return write(convert_time(inode.access_time));
    case Attribute::kMetadataTime:
      return write(convert_time(inode.change_time));
    case Attribute::kModificationTime:
      return write(convert_time(inode.modification_time));
    default:
      return false;
  }
}

// Returns false, and writes nothing, if `attribute` is not a property of the file system.
bool encode_file_system_attribute(XdrEncoder& encoder, Attribute attribute,
                                  const AttributeSource& source) {
  const FileSystemUsage& usage = source.usage;
  const auto write = [&](const auto& value) {
    encoder.write_values(value);
    return true;
  };
  const uint64_t free_inode_count =
      usage.free_inode_count.value_or(usage.available_bytes / kBytesPerFreeInode);
  const Bitmap supported =
      get_supported_attributes(source.minor_version, source.map.feature_version);
  switch (attribute) {
    case Attribute::kSupportedAttributes:
      return write(supported);
    case Attribute::kAclSupport:
      return write(supported.has_attribute(Attribute::kAcl) ? kSupportedAceTypes : 0);
    case Attribute::kExclusiveCreateAttributes:
      return write(kExclusiveCreateAttributes & supported);
    case Attribute::kLinkSupport:
    case Attribute::kSymlinkSupport:
    case Attribute::kCanSetTime:
    case Attribute::kCasePreserving:
    case Attribute::kChownRestricted:
    case Attribute::kHomogeneous:
    case Attribute::kNoTruncation:
    case Attribute::kUniqueHandles:
    case Attribute::kExtendedAttributeSupport:
      return write(true);
    // NFS4_CHANGE_TYPE_IS_MONOTONIC_INCR. With an unordered type, Linux ignores the size in an OPEN
    // reply if it has applied an older reply since it sent that OPEN.
    case Attribute::kChangeType:
    // FH4_PERSISTENT, NFS4_OK and false.
    case Attribute::kHandleExpiryType:
    case Attribute::kReadError:
    case Attribute::kHasNamedAttributes:
    case Attribute::kCaseInsensitive:
      return write(uint32_t{0});
    case Attribute::kLeaseTime:
      return write(static_cast<uint32_t>(kNfsLeaseDuration / 1s));
    case Attribute::kFileSizeLimit:
      return write(kMaximumFileSize);
    case Attribute::kLinkCountLimit:
      return write(kMaximumLinkCount);
    case Attribute::kNameLengthLimit:
      return write(uint32_t{kMaximumNameLength});
    case Attribute::kReadSizeLimit:
    case Attribute::kWriteSizeLimit:
      return write(uint64_t{kMaximumTransferSize});
    case Attribute::kTimeResolution:
      return write(Timestamp{.nanoseconds = 1});
    case Attribute::kFilesAvailable:
    case Attribute::kFilesFree:
      return write(free_inode_count);
    case Attribute::kFilesTotal:
      return write(usage.inode_count + free_inode_count);
    case Attribute::kSpaceAvailable:
    case Attribute::kSpaceFree:
      return write(usage.available_bytes);
    case Attribute::kSpaceTotal:
      return write(usage.total_bytes);
    default:
      return false;
  }
}

// An owner is a decimal number or a name (RFC 8881, section 5.9).
template <typename Id>
Status decode_owner(XdrDecoder& decoder, std::optional<Id>& owner, std::string_view& name) {
  const auto text = decoder.read_value<std::string_view>();
  if (text.empty()) return make_error(NfsStatus::kInvalidArgument);
  const auto [end, error] = std::from_chars(text.begin(), text.end(), owner.emplace().value);
  if (error == std::errc() && end == text.end()) return {};
  if (text.size() > kMaximumOwnerNameLength) return make_error(NfsStatus::kBadOwner);
  owner.reset();
  name = text;
  return {};
}

Status decode_time_update(XdrDecoder& decoder, std::optional<TimeUpdate>& update) {
  update.emplace();
  const auto time = decoder.read_value<std::optional<Timestamp>>();
  if (!time) return {};
  if (Duration(time->nanoseconds) >= 1s) return make_error(NfsStatus::kInvalidArgument);
  update->time = convert_to_file_time({time->seconds, time->nanoseconds});
  return {};
}

// RFC 8275.
Status decode_mode_and_umask(XdrDecoder& decoder, AttributeChanges& changes) {
  const uint32_t mode = decoder.read_value<uint32_t>() & kModeMask;
  const auto umask = decoder.read_value<uint32_t>();
  if (changes.request.mode || (umask & ~ACCESSPERMS) != 0)
    return make_error(NfsStatus::kInvalidArgument);
  changes.request.mode = mode & ~umask;
  changes.umasked_bits = mode & umask;
  return {};
}

Status decode_attribute_change(XdrDecoder& decoder, Attribute attribute,
                               AttributeChanges& changes) {
  SetAttributesRequest& request = changes.request;
  switch (attribute) {
    case Attribute::kAcl:
      changes.acl = decoder.read_value<std::vector<Ace>>();
      for (const Ace& ace : *changes.acl) {
        if (ace.principal.size() > kMaximumOwnerNameLength) return make_error(NfsStatus::kBadOwner);
      }
      return {};
    case Attribute::kModeAndUmask:
      return decode_mode_and_umask(decoder, changes);
    case Attribute::kSize:
      request.size = decoder.read_value<uint64_t>();
      return {};
    case Attribute::kMode:
      request.mode = decoder.read_value<uint32_t>() & kModeMask;
      return {};
    case Attribute::kOwner:
      return decode_owner(decoder, request.user, changes.user_name);
    case Attribute::kOwnerGroup:
      return decode_owner(decoder, request.group, changes.group_name);
    case Attribute::kSetAccessTime:
      return decode_time_update(decoder, request.access_time);
    default:
      return decode_time_update(decoder, request.modification_time);
  }
}

}  // namespace

Bitmap get_supported_attributes(uint32_t minor_version, FeatureVersion feature_version) {
  using enum Attribute;
  static constexpr Bitmap kSupported{kSupportedAttributes,
                                     kType,
                                     kHandleExpiryType,
                                     kChange,
                                     kSize,
                                     kLinkSupport,
                                     kSymlinkSupport,
                                     kHasNamedAttributes,
                                     kFileSystemId,
                                     kUniqueHandles,
                                     kLeaseTime,
                                     kReadError,
                                     kAcl,
                                     kAclSupport,
                                     kCanSetTime,
                                     kCaseInsensitive,
                                     kCasePreserving,
                                     kChownRestricted,
                                     kFileHandle,
                                     kFileId,
                                     kFilesAvailable,
                                     kFilesFree,
                                     kFilesTotal,
                                     kHomogeneous,
                                     kFileSizeLimit,
                                     kLinkCountLimit,
                                     kNameLengthLimit,
                                     kReadSizeLimit,
                                     kWriteSizeLimit,
                                     kMode,
                                     kNoTruncation,
                                     kLinkCount,
                                     kOwner,
                                     kOwnerGroup,
                                     kRawDevice,
                                     kSpaceAvailable,
                                     kSpaceFree,
                                     kSpaceTotal,
                                     kSpaceUsed,
                                     kAccessTime,
                                     kSetAccessTime,
                                     kTimeResolution,
                                     kMetadataTime,
                                     kModificationTime,
                                     kSetModificationTime,
                                     kMountedOnFileId,
                                     Attribute::kExclusiveCreateAttributes,
                                     kChangeType,
                                     kModeAndUmask,
                                     kExtendedAttributeSupport};
  Bitmap supported = kSupported;
  if (minor_version != kExtendedMinorVersion)
    supported = supported & ~Bitmap{kChangeType, kModeAndUmask, kExtendedAttributeSupport};
  // A client keeps this list when it fails over to a node of the previous release.
  if (feature_version < kFeatureVersion5) supported = supported & ~Bitmap{kAcl, kModeAndUmask};
  return supported;
}

void encode_attributes(XdrEncoder& encoder, Bitmap requested, const AttributeSource& source) {
  const Bitmap encoded =
      requested & get_supported_attributes(source.minor_version, source.map.feature_version);
  encoder.write_values(encoded);
  const size_t length_offset = encoder.reserve_integer();
  encoded.visit_attributes([&](Attribute attribute) {
    REELFS_CHECK(encode_inode_attribute(encoder, attribute, source) ||
                     encode_file_system_attribute(encoder, attribute, source),
                 "attribute {} has no value", static_cast<int>(attribute));
  });
  encoder.finish_opaque(length_offset);
}

Result<AttributeChanges> decode_attribute_changes(const AttributeList& list) {
  if (list.attributes.has_any_of(
          ~get_supported_attributes(kExtendedMinorVersion, kNewestFeatureVersion))) {
    return make_error(NfsStatus::kAttributeNotSupported);
  }
  if (list.attributes.has_any_of(~kWritableAttributes)) {
    return make_error(NfsStatus::kInvalidArgument);
  }
  AttributeChanges changes;
  XdrDecoder decoder(list.values);
  Status status;
  list.attributes.visit_attributes([&](Attribute attribute) {
    if (status) status = decode_attribute_change(decoder, attribute, changes);
  });
  if (decoder.is_valid()) RETURN_IF_ERROR(std::move(status));
  if (!decoder.is_valid() || !decoder.get_remaining_input().empty()) {
    return make_error(NfsStatus::kBadXdr);
  }
  return changes;
}

}  // namespace reelfs::nfs
