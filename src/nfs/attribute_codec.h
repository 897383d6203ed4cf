// Translation between attributes and fattr4.
#pragma once

#include "nfs/file_handle.h"
#include "nfs/wire/attribute_types.h"
#include "nfs/wire/onc_rpc.h"
#include "protocol/inode_operations.h"
#include "topology/cluster_map.h"

namespace reelfs::nfs {

inline constexpr Bitmap kUsageAttributes{Attribute::kFilesAvailable, Attribute::kFilesFree,
                                         Attribute::kFilesTotal,     Attribute::kSpaceAvailable,
                                         Attribute::kSpaceFree,      Attribute::kSpaceTotal};
inline constexpr Bitmap kWriteOnlyAttributes{
    Attribute::kSetAccessTime, Attribute::kSetModificationTime, Attribute::kModeAndUmask};
// What a directory entry tells without its inode.
inline constexpr Bitmap kEntryAttributes{Attribute::kType, Attribute::kReadError,
                                         Attribute::kFileId, Attribute::kMountedOnFileId};

struct AttributeSource {
  const ClusterMap& map;
  FileHandle handle;
  const Attributes& attributes;
  FileSystemUsage usage;
  uint32_t minor_version = kNfsMinorVersion;
  // The change attribute is then between that of this change counter and that of the next one.
  bool has_intermediate_change = false;
};

// The values of a fattr4 that a client sets.
struct AttributeChanges {
  // Only the new values are set.
  SetAttributesRequest request;
  // Owners that are not numbers.
  std::string_view user_name;
  std::string_view group_name;
  std::optional<std::vector<Ace>> acl;
  // See CreateRequest::umasked_bits.
  uint16_t umasked_bits = 0;
};

// Also rises with each change of the exports, because Linux keeps the results of ACCESS until then.
[[nodiscard]] inline uint64_t make_change_attribute(const ClusterMap& map,
                                                    uint64_t change_counter) {
  // The odd values are for the GETATTR after a change of the content.
  return (2 * change_counter) + (map.export_change_count << 32);
}
[[nodiscard]] Bitmap get_supported_attributes(uint32_t minor_version,
                                              FeatureVersion feature_version);
// Writes a fattr4 with those of `requested` that are supported. None of them is write-only.
void encode_attributes(XdrEncoder& encoder, Bitmap requested, const AttributeSource& source);
Result<AttributeChanges> decode_attribute_changes(const AttributeList& list);

}  // namespace reelfs::nfs
