#include "nfs/owner_names.h"

#include <grp.h>
#include <pwd.h>

#include <vector>

#include "protocol/nfs_types.h"

namespace reelfs::nfs {
namespace {

// Lower ids differ between operating systems: "staff" is 20 on macOS and 50 on Debian.
constexpr uint32_t kFirstRegularOwnerId = 1000;
// The record of a group lists its members.
constexpr size_t kOwnerRecordSize = size_t{1} << 20;

template <typename Record, typename Function>
Result<uint32_t> read_record_id(Function read_record, uint32_t Record::* id,
                                const std::string& name) {
  Record record{};
  Record* found_record = nullptr;
  std::vector<char> buffer(kOwnerRecordSize);
  if (const int error_number =
          read_record(name.c_str(), &record, buffer.data(), buffer.size(), &found_record);
      error_number != 0) {
    return make_error(ErrorCode::kUnavailable, "the lookup of an owner name failed with errno {}",
                      error_number);
  }
  if (found_record == nullptr) return make_error(ErrorCode::kNotFound);
  return record.*id;
}

}  // namespace

Result<uint32_t> look_up_system_owner(OwnerKind kind, const std::string& name) {
  return kind == OwnerKind::kUser ? read_record_id(getpwnam_r, &passwd::pw_uid, name)
                                  : read_record_id(getgrnam_r, &group::gr_gid, name);
}

Result<uint32_t> resolve_owner_name(const OwnerLookup& lookup, OwnerKind kind,
                                    const std::string& name) {
  if (name.find('\0') != std::string::npos) return make_error(NfsStatus::kBadOwner);
  const std::string local_name = name.substr(0, name.rfind('@'));
  if (local_name == (kind == OwnerKind::kUser ? "root" : "wheel")) return 0;
  Result<uint32_t> id = lookup(kind, name);
  if (has_error(id, ErrorCode::kNotFound) && local_name != name) id = lookup(kind, local_name);
  if (has_error(id, ErrorCode::kUnavailable)) return make_error(NfsStatus::kDelay);
  if (!id || *id < kFirstRegularOwnerId) return make_error(NfsStatus::kBadOwner);
  return id;
}

}  // namespace reelfs::nfs
