#include "nfs/acl_translation.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "protocol/nfs_types.h"

namespace reelfs::nfs {
namespace {

constexpr std::string_view kOwnerPrincipal = "OWNER@";
constexpr std::string_view kGroupPrincipal = "GROUP@";
constexpr std::string_view kEveryonePrincipal = "EVERYONE@";

constexpr uint32_t kAceInheritance = Ace::kFileInherit | Ace::kDirectoryInherit;
constexpr uint32_t kAceWriteRights = Ace::kWriteData | Ace::kAppendData;
// No POSIX ACL controls these.
constexpr uint32_t kAceCommonRights = Ace::kReadAttributes | Ace::kReadAcl | Ace::kSynchronize;
constexpr uint32_t kAceOwnerRights = Ace::kWriteAttributes | Ace::kWriteAcl;
constexpr uint32_t kAceUndeniableRights = Ace::kReadAttributes | Ace::kReadAcl | Ace::kDelete;
constexpr std::array kComparedAceRights{Ace::kReadData, Ace::kWriteData,   Ace::kAppendData,
                                        Ace::kExecute,  Ace::kDeleteChild, Ace::kReadAttributes,
                                        Ace::kReadAcl,  Ace::kDelete};

// A right that no entry mentions is in neither mask.
struct AceOutcome {
  uint32_t allowed = 0;
  uint32_t denied = 0;
};

// For each of kComparedAceRights, the first entry of one principal that mentions it, or nullptr.
using DecidingAces = std::array<const Ace*, kComparedAceRights.size()>;

uint32_t convert_to_ace_rights(unsigned rights, FileType type) {
  const uint32_t write_rights =
      kAceWriteRights | (type == FileType::kDirectory ? Ace::kDeleteChild : 0);
  return ((rights & kAccessRead) != 0 ? Ace::kReadData : 0) |
         ((rights & kAccessWrite) != 0 ? write_rights : 0) |
         ((rights & kAccessExecute) != 0 ? Ace::kExecute : 0);
}

std::string format_principal(const AclEntry& entry) {
  if (entry.is_named()) return std::to_string(entry.id);
  if (entry.tag == AclTag::kOwner) return std::string(kOwnerPrincipal);
  return std::string(entry.tag == AclTag::kOthers ? kEveryonePrincipal : kGroupPrincipal);
}

// The result has no rights.
std::optional<AclEntry> parse_principal(const Ace& ace) {
  if (ace.principal == kOwnerPrincipal) return AclEntry{AclTag::kOwner};
  if (ace.principal == kGroupPrincipal) return AclEntry{AclTag::kOwningGroup};
  if (ace.principal == kEveryonePrincipal) return AclEntry{AclTag::kOthers};
  AclEntry entry{(ace.flags & Ace::kIdentifiesGroup) != 0 ? AclTag::kGroup : AclTag::kUser};
  const std::string_view text = ace.principal;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), entry.id);
  return error == std::errc() && end == text.end() ? std::optional(entry) : std::nullopt;
}

bool is_group_entry(const AclEntry& entry) {
  return entry.tag == AclTag::kOwningGroup || entry.tag == AclTag::kGroup;
}

// Returns the entries that a check of `permissions` uses, with the mask applied.
Acl list_effective_rights(const Permissions& permissions) {
  Acl acl = get_access_acl(
      get_effective_entries(permissions).empty() ? Permissions{permissions.mode} : permissions);
  std::erase_if(acl, [](const AclEntry& entry) { return entry.tag == AclTag::kMask; });
  for (auto entry = acl.begin() + 1; entry != acl.end() - 1; ++entry)
    entry->rights &= get_class_rights(permissions.mode).group;
  return acl;
}

// A denial is written only for the rights that a later entry would allow. Those of the groups
// follow all their allowances, because a member of several groups has the rights of each.
void append_aces(std::vector<Ace>& aces, const Permissions& permissions, FileType type,
                 uint32_t flags) {
  const Acl acl = list_effective_rights(permissions);
  const auto append_ace = [&](AceType ace_type, const AclEntry& entry, uint32_t rights) {
    if (rights == 0) return;
    aces.push_back({ace_type, flags | (is_group_entry(entry) ? Ace::kIdentifiesGroup : 0), rights,
                    format_principal(entry)});
  };
  const auto append_denial = [&](const AclEntry& entry, unsigned later_rights) {
    append_ace(AceType::kDeny, entry, convert_to_ace_rights(later_rights & ~entry.rights, type));
  };
  std::vector<unsigned> later_rights(acl.size());
  for (size_t index = acl.size() - 1; index > 0; --index)
    later_rights[index - 1] = later_rights[index] | acl[index].rights;
  for (size_t index = 0; index < acl.size(); ++index) {
    const AclEntry& entry = acl[index];
    if (entry.tag == AclTag::kOthers) {
      for (const AclEntry& group : acl) {
        if (is_group_entry(group)) append_denial(group, entry.rights);
      }
    }
    append_ace(AceType::kAllow, entry,
               convert_to_ace_rights(entry.rights, type) | kAceCommonRights |
                   (entry.tag == AclTag::kOwner ? kAceOwnerRights : 0));
    if (!is_group_entry(entry)) append_denial(entry, later_rights[index]);
  }
}

// Returns the access mask of a user who matches exactly `principals`, if one expresses the outcome.
std::optional<uint8_t> evaluate_aces(std::initializer_list<const DecidingAces*> principals,
                                     FileType type) {
  AceOutcome outcome;
  for (size_t index = 0; index < kComparedAceRights.size(); ++index) {
    const Ace* first = nullptr;
    for (const DecidingAces* principal : principals) {
      const Ace* const ace = (*principal)[index];
      if (ace != nullptr && (first == nullptr || ace < first)) first = ace;
    }
    if (first == nullptr) continue;
    (first->type == AceType::kAllow ? outcome.allowed : outcome.denied) |=
        kComparedAceRights[index];
  }
  const uint32_t write_rights = outcome.allowed & kAceWriteRights;
  const bool denies_removal =
      type == FileType::kDirectory && (outcome.denied & Ace::kDeleteChild) != 0;
  if ((outcome.denied & kAceUndeniableRights) != 0 ||
      (write_rights != 0 && (write_rights != kAceWriteRights || denies_removal))) {
    return std::nullopt;
  }
  return ((outcome.allowed & Ace::kReadData) != 0 ? kAccessRead : 0) |
         (write_rights != 0 ? kAccessWrite : 0) |
         ((outcome.allowed & Ace::kExecute) != 0 ? kAccessExecute : 0);
}

// The keys have no rights.
using AcesByPrincipal = std::map<AclEntry, DecidingAces>;

void record_ace(DecidingAces& deciding_aces, const Ace& ace) {
  for (size_t index = 0; index < kComparedAceRights.size(); ++index) {
    if (deciding_aces[index] == nullptr && (ace.rights & kComparedAceRights[index]) != 0)
      deciding_aces[index] = &ace;
  }
}

// One principal decides a right in each model, so the models agree if they do for all pairs.
Result<Acl> derive_equivalent_acl(AcesByPrincipal principals, FileType type) {
  principals.try_emplace({AclTag::kOwner});
  principals.try_emplace({AclTag::kOwningGroup});
  const DecidingAces* const everyone = &principals[{AclTag::kOthers}];
  if (principals.size() >= kMaximumAclEntryCount) return make_error(NfsStatus::kFileTooLarge);
  Acl acl;
  std::vector<const DecidingAces*> deciding_aces;
  for (const auto& [entry, aces] : principals) {
    const std::optional<uint8_t> rights = evaluate_aces({&aces, everyone}, type);
    if (!rights) return make_error(NfsStatus::kInvalidArgument);
    acl.push_back({entry.tag, entry.id, *rights});
    deciding_aces.push_back(&aces);
  }
  uint8_t mask = 0;
  for (size_t second = 1; second + 1 < acl.size(); ++second) {
    mask |= acl[second].rights;
    // Nobody is two named users.
    const size_t first_count = acl[second].tag == AclTag::kUser ? 1 : second;
    for (size_t first = 0; first < first_count; ++first) {
      const int expected =
          acl[first].rights | (is_group_entry(acl[first]) ? acl[second].rights : 0);
      if (evaluate_aces({deciding_aces[first], deciding_aces[second], everyone}, type) != expected)
        return make_error(NfsStatus::kInvalidArgument);
    }
  }
  if (std::ranges::any_of(acl, &AclEntry::is_named)) {
    // An empty mask would give the named users and groups the rights of others.
    acl.insert(acl.end() - 1, {AclTag::kMask, 0, mask != 0 ? mask : acl.back().rights});
  }
  if (!check_acl(acl)) return make_error(NfsStatus::kBadOwner);
  return acl;
}

bool has_supported_flags(const Ace& ace, FileType type) {
  const uint32_t flags = ace.flags & ~(Ace::kIdentifiesGroup | Ace::kInherited);
  return flags == 0 ||
         (type == FileType::kDirectory && (flags & ~Ace::kInheritOnly) == kAceInheritance);
}

}  // namespace

bool has_named_principal(const Ace& ace) {
  return !parse_principal(ace) && !ace.principal.empty() && !ace.principal.ends_with('@');
}

std::vector<Ace> convert_to_nfs_acl(const Permissions& permissions, FileType type) {
  std::vector<Ace> aces;
  append_aces(aces, permissions, type, /*flags=*/0);
  if (!permissions.acls.default_acl.empty()) {
    Permissions inherited;
    set_access_acl(inherited, permissions.acls.default_acl);
    append_aces(aces, inherited, type, kAceInheritance | Ace::kInheritOnly);
  }
  return aces;
}

Result<PosixAcls> convert_to_posix_acls(const std::vector<Ace>& aces, FileType type) {
  AcesByPrincipal effective;
  AcesByPrincipal inheritable;
  for (const Ace& ace : aces) {
    if (ace.type > AceType::kDeny || !has_supported_flags(ace, type))
      return make_error(NfsStatus::kInvalidArgument);
    const std::optional<AclEntry> principal = parse_principal(ace);
    if (!principal) return make_error(NfsStatus::kBadOwner);
    if ((ace.flags & Ace::kInheritOnly) == 0) record_ace(effective[*principal], ace);
    if ((ace.flags & kAceInheritance) != 0) record_ace(inheritable[*principal], ace);
  }
  PosixAcls acls;
  ASSIGN_OR_RETURN(acls.access_acl, derive_equivalent_acl(std::move(effective), type));
  if (inheritable.empty()) return acls;
  // Such a list expects the mode of a new file to add rights, but with a default ACL it limits
  // them.
  if (!inheritable.contains({AclTag::kOwner})) return make_error(NfsStatus::kInvalidArgument);
  ASSIGN_OR_RETURN(acls.default_acl, derive_equivalent_acl(std::move(inheritable), type));
  return acls;
}

}  // namespace reelfs::nfs
