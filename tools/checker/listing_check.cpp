#include "checker/listing_check.h"

#include <map>
#include <set>

namespace reelfs::checker {
namespace {

// An operation that changed a name, or may have.
struct NameChange {
  const Operation* operation = nullptr;
  // If the operation succeeded, the name existed, or was absent, right after it.
  bool adds_name = false;
  bool removes_name = false;
};

using NameChanges = std::vector<NameChange>;
using DirectoryChanges = std::map<std::string, NameChanges>;

std::map<InodeId, DirectoryChanges> collect_name_changes(const OperationList& operations) {
  // A rename between two links to one inode leaves its source in place.
  const bool has_hard_links = std::ranges::any_of(operations, [](const Operation* operation) {
    return std::holds_alternative<LinkCall>(operation->call);
  });
  std::map<InodeId, DirectoryChanges> changes;
  for (const Operation* operation : operations) {
    if (operation->has_failed()) continue;
    const auto add_change = [&](const EntryName& entry, bool adds_name, bool removes_name) {
      changes[entry.directory][entry.name].push_back({operation, adds_name, removes_name});
    };
    if (const auto* create = std::get_if<CreateCall>(&operation->call)) {
      add_change(create->entry, true, false);
    } else if (const auto* link = std::get_if<LinkCall>(&operation->call)) {
      add_change(link->entry, true, false);
    } else if (const auto* remove = std::get_if<RemoveCall>(&operation->call)) {
      add_change(remove->entry, false, true);
    } else if (const auto* rename = std::get_if<RenameCall>(&operation->call)) {
      const bool is_same_name = rename->source.directory == rename->destination.directory &&
                                rename->source.name == rename->destination.name;
      add_change(rename->destination, true, false);
      add_change(rename->source, false,
                 rename->mode != RenameMode::kExchange && !has_hard_links && !is_same_name);
    }
  }
  return changes;
}

// Returns the operation that added the name if it is certain that nothing changed it from then
// until the end of `listing`.
const Operation* find_stable_addition(const NameChanges& changes, Interval listing) {
  for (const NameChange& addition : changes) {
    const Operation& added = *addition.operation;
    if (!addition.adds_name || added.get_effect_deadline() > listing.start) continue;
    const auto may_follow = [&](const NameChange& other) {
      return &other != &addition && other.operation->time.start < listing.end &&
             other.operation->get_effect_deadline() > added.time.start;
    };
    if (std::ranges::none_of(changes, may_follow)) return &added;
  }
  return nullptr;
}

bool may_exist_during(const NameChanges& changes, Interval listing) {
  Duration last_removal_start = Duration::min();
  for (const NameChange& change : changes) {
    if (change.removes_name && change.operation->get_effect_deadline() < listing.start) {
      last_removal_start = std::max(last_removal_start, change.operation->time.start);
    }
  }
  return std::ranges::any_of(changes, [&](const NameChange& change) {
    return change.adds_name && change.operation->time.start < listing.end &&
           change.operation->get_effect_deadline() > last_removal_start;
  });
}

std::optional<std::string> check_listing(const Operation& listing,
                                         const DirectoryChanges& changes) {
  const std::optional<Error>& error = listing.outcome->error;
  if (error && error->code != ErrorCode::kStaleInode) return "it failed";
  std::map<std::string, InodeId> inodes;
  std::set<std::pair<InodeId, LinkId>> links;
  for (const auto& [name, inode, link] : listing.outcome->entries) {
    if (!inodes.emplace(name, inode).second) return fmt::format("'{}' appears twice", name);
    if (!links.emplace(inode, link).second) return fmt::format("'{}' has a second name", name);
    const auto found = changes.find(name);
    if (found == changes.end() || !may_exist_during(found->second, listing.time)) {
      return fmt::format("'{}' did not exist", name);
    }
  }
  for (const auto& [name, name_changes] : changes) {
    const Operation* addition = find_stable_addition(name_changes, listing.time);
    if (addition == nullptr) continue;
    const auto listed = inodes.find(name);
    const std::optional<ObservedInode>& added = addition->outcome->inode;
    if (listed == inodes.end() || (added && added->inode != listed->second)) {
      return fmt::format("'{}' is missing or wrong after {}", name, describe_operation(*addition));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_listing_violation(const OperationList& operations) {
  std::map<InodeId, DirectoryChanges> changes = collect_name_changes(operations);
  for (const Operation* operation : operations) {
    const auto* call = std::get_if<ListCall>(&operation->call);
    if (call == nullptr || !operation->is_outcome_known()) continue;
    if (const auto problem = check_listing(*operation, changes[call->directory])) {
      return fmt::format("wrong listing: {}\n    {}", *problem, describe_operation(*operation));
    }
  }
  return std::nullopt;
}

}  // namespace reelfs::checker
