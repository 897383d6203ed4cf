#include "simulation/acl_check.h"

#include "protocol/acl.h"
#include "runtime/backoff.h"

namespace reelfs::simulation {
namespace {

constexpr uint32_t kAclReaderId = 4001;
constexpr uint64_t kAclNameCount = 48;
constexpr Duration kAclChangePeriod = 1s;
constexpr Duration kAclReadPeriod = 200ms;

// `marker_group` distinguishes the ACLs.
Acl make_reader_acl(bool admits_reader, uint32_t marker_group) {
  using enum AclTag;
  constexpr uint8_t kRights = kAccessRead | kAccessExecute;
  return {{kOwner, 0, kAccessAll},    {kUser, kAclReaderId, admits_reader ? kRights : uint8_t{0}},
          {kOwningGroup, 0, kRights}, {kGroup, marker_group, kAccessAll},
          {kMask, 0, kAccessAll},     {kOthers, 0, kRights}};
}

std::string choose_acl_entry_name() {
  return std::to_string(get_loop().generate_random() % kAclNameCount);
}

}  // namespace

Task<Status> AclCheck::run_owner(client::Client& client) {
  return repeat_step(client, &AclCheck::change_acls, kAclChangePeriod);
}

Task<Status> AclCheck::run_reader(client::Client& client) {
  return repeat_step(client, &AclCheck::verify_access, kAclReadPeriod);
}

Task<Status> AclCheck::repeat_step(client::Client& client,
                                   Task<Status> (AclCheck::*step)(client::Session&),
                                   Duration period) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
  Status status;
  while (!is_stopping_ && (status || has_error(status, ErrorCode::kNoSpace))) {
    status = co_await (this->*step)(*session);
    co_await sleep_for(add_jitter(period));
  }
  if (status || has_error(status, ErrorCode::kNoSpace)) status = co_await session->close_session();
  co_return has_error(status, ErrorCode::kSessionExpired) ? Status() : status;
}

Task<Status> AclCheck::change_acls(client::Session& session) {
  const bool changes_directory =
      directory_.inode == InodeId() || get_loop().generate_random() % 3 != 0;
  CheckedInode& target = changes_directory ? directory_ : file_;
  if (target.inode == InodeId()) {
    CreateRequest create{.entry = {directory_.inode, "file"}, .mode = ACCESSPERMS};
    if (changes_directory) {
      create.entry = {kRootInode, "acl"};
      create.type = FileType::kDirectory;
    }
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session.create_entry(create));
    target.inode = attributes.inode;
  }
  const bool admits_reader = !target.admissions.back();
  const Acl acl = make_reader_acl(admits_reader, target.admissions.size());
  SetAttributesRequest request{.inode = target.inode, .access_acl = acl};
  if (changes_directory) request.default_acl = acl;
  target.admissions.push_back(admits_reader);
  const Result<Attributes> changed = co_await session.set_attributes(request);
  if (has_error(changed, ErrorCode::kNoSpace)) target.admissions.pop_back();
  CO_RETURN_IF_ERROR(changed);
  target.acknowledged_index = target.admissions.size() - 1;
  if (!changes_directory) co_return Status();
  co_return co_await verify_inheritance(session, acl);
}

Task<Status> AclCheck::verify_inheritance(client::Session& session, Acl default_acl) const {
  constexpr int kCreateCount = 4;
  for (int index = 0; index < kCreateCount; ++index) {
    const CreateRequest request{.entry = {directory_.inode, choose_acl_entry_name()},
                                .mode = S_IRWXU,
                                .umasked_bits = S_IRWXG | S_IRWXO};
    const Result<Attributes> created = co_await session.create_entry(request);
    if (has_error(created, ErrorCode::kAlreadyExists))
      co_return co_await session.remove_entry({}, request.entry);
    CO_RETURN_IF_ERROR(created);
    if (get_access_acl(get_permissions(*created)) != default_acl) {
      co_return make_error(ErrorCode::kCorruptData, "inode {} has not inherited the default ACL",
                           created->inode);
    }
  }
  co_return Status();
}

Task<Status> AclCheck::verify_access(client::Session& session) {
  const Credentials reader{UserId(kAclReaderId), GroupId(kAclReaderId)};
  const bool reads_file = get_loop().generate_random() % 3 == 0;
  const CheckedInode& target = reads_file ? file_ : directory_;
  if (target.inode == InodeId()) co_return Status();
  const EntryName entry{directory_.inode, choose_acl_entry_name()};
  // Root fills the cache.
  Task<Result<Attributes>> read_as_root =
      reads_file ? session.get_attributes(target.inode) : session.lookup_entry({}, entry);
  static_cast<void>(co_await read_as_root);
  const size_t first_index = target.acknowledged_index;
  Status status;
  if (reads_file) {
    status = co_await session.check_access(reader, target.inode, kAccessRead);
  } else if (const auto found = co_await session.lookup_entry(reader, entry);
             !found && !has_error(found, ErrorCode::kNotFound)) {
    status = make_error(found.error());
  }
  if (!has_error(status, ErrorCode::kAccessDenied)) CO_RETURN_IF_ERROR(status);
  record_coverage(status ? "scenario.acl_admission" : "scenario.acl_denial");
  for (size_t index = first_index; index < target.admissions.size(); ++index) {
    if (target.admissions[index] == status.has_value()) co_return Status();
  }
  co_return make_error(ErrorCode::kCorruptData, "inode {} has {} a reader against ACL {}",
                       target.inode, status ? "admitted" : "refused", first_index);
}

}  // namespace reelfs::simulation
