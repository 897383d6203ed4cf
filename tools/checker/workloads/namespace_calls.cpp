#include "checker/workloads/namespace_calls.h"

#include <set>

#include "base/check.h"
#include "checker/workloads/nfs_calls.h"
#include "client/session/directory_reader.h"

namespace reelfs::checker {
namespace {

Outcome observe_inode(const Result<Attributes>& result) {
  if (!result.has_value()) return convert_to_outcome(result);
  return {.inode = ObservedInode{result->inode, result->type, result->mode, result->link_count,
                                 result->parent}};
}

class NamespaceCaller {
 public:
  explicit NamespaceCaller(client::Session& session) : session_(session) {}

  static Task<Outcome> perform_call(const auto& call) {
    REELFS_CHECK(false, "{} is not a namespace call", call.kName);
  }
  Task<Outcome> perform_call(const LookupCall& call) {
    const auto detail = get_loop().generate_random() % 2 == 0
                            ? client::LookupDetail::kCurrentAttributes
                            : client::LookupDetail::kDirectoryIdentity;
    co_return observe_inode(co_await session_.lookup_entry(credentials_, call.entry, detail));
  }
  Task<Outcome> perform_call(const CreateCall& call) {
    const auto response = co_await session_.call(CreateRequest{.credentials = credentials_,
                                                               .entry = call.entry,
                                                               .type = call.type,
                                                               .mode = call.mode,
                                                               .is_exclusive = call.is_exclusive});
    if (!response.has_value()) co_return convert_to_outcome(response);
    Outcome outcome = observe_inode(response->attributes);
    outcome.has_found_entry = !response->was_created;
    co_return outcome;
  }
  Task<Outcome> perform_call(const LinkCall& call) {
    co_return observe_inode(co_await session_.link_inode(credentials_, call.inode, call.entry));
  }
  Task<Outcome> perform_call(const RemoveCall& call) {
    co_return convert_to_outcome(
        co_await session_.remove_entry(credentials_, call.entry, call.kind));
  }
  Task<Outcome> perform_call(const RenameCall& call) {
    co_return convert_to_outcome(
        co_await session_.rename_entry(credentials_, call.source, call.destination, call.mode));
  }
  Task<Outcome> perform_call(const ChangeModeCall& call) {
    co_return convert_to_outcome(co_await session_.set_attributes(
        {.credentials = credentials_, .inode = call.inode, .mode = call.mode}));
  }
  Task<Outcome> perform_call(const GetAttributesCall& call) {
    co_return observe_inode(co_await session_.get_attributes(call.inode));
  }
  Task<Outcome> perform_call(const ListCall& call) {
    const bool with_attributes = get_loop().generate_random() % 2 == 0;
    const auto entries =
        co_await client::list_directory(session_, credentials_, call.directory, with_attributes);
    Outcome outcome = convert_to_outcome(entries);
    for (const DirectoryEntry& entry : entries.value_or(std::vector<DirectoryEntry>())) {
      outcome.add_listed_entry(
          {entry.name, entry.inode, assign_replacement_flag(entry.link, false)});
    }
    co_return outcome;
  }

 private:
  client::Session& session_;
  Credentials credentials_ = Worker::get_credentials();
};

// The kernel refuses some renames by itself, from two lookups that are not atomic and from its own
// view of the ancestors of a handle (docs/linux-limits.md). That has no effect, so the library
// repeats the call, and the checker requires a concurrent change.
bool may_be_refusal_by_kernel(const Call& call, const Outcome& outcome) {
  using enum ErrorCode;
  const auto* rename = std::get_if<RenameCall>(&call);
  if (rename == nullptr || !outcome.error) return false;
  const ErrorCode code = outcome.error->code;
  return code == kIsDirectory || code == kNotDirectory ||
         (rename->source.directory != rename->destination.directory &&
          (code == kInvalidArgument || code == kNotEmpty));
}

}  // namespace

Task<Outcome> perform_namespace_call(Worker& worker, Call call) {
  MountAccess* mount = worker.get_mount();
  std::optional<ErrorCode> mount_error;
  if (mount != nullptr && co_await mount->prepare_call(call)) {
    Outcome outcome = co_await mount->perform_call(call);
    if (!may_be_refusal_by_kernel(call, outcome)) co_return outcome;
    mount_error = outcome.error->code;
  }
  NamespaceCaller caller(worker.get_session());
  Outcome outcome =
      co_await std::visit([&](const auto& typed) { return caller.perform_call(typed); }, call);
  outcome.mount_error = mount_error;
  co_return outcome;
}

Task<Outcome> record_namespace_call(Worker& worker, ScopeId scope, Call call) {
  if (adapt_call_to_nfs(worker, call)) return record_nfs_call(worker, scope, call);
  return worker.record_operation(scope, call, perform_namespace_call(worker, call));
}

Task<> record_tree_walk(Worker& worker, ScopeId scope, InodeId root) {
  // The set ends the walk even if the tree has a loop.
  std::set<InodeId> visited_inodes;
  for (std::vector directories{root}; !directories.empty();) {
    const InodeId directory = directories.back();
    directories.pop_back();
    const Outcome listing = co_await record_namespace_call(worker, scope, ListCall{directory});
    for (const ListedEntry& entry : listing.entries) {
      co_await record_namespace_call(worker, scope, LookupCall{{directory, entry.name}});
      if (!visited_inodes.insert(entry.inode).second) continue;
      const Outcome status =
          co_await record_namespace_call(worker, scope, GetAttributesCall{entry.inode});
      if (status.inode && status.inode->type == FileType::kDirectory) {
        directories.push_back(entry.inode);
      }
    }
  }
}

}  // namespace reelfs::checker
