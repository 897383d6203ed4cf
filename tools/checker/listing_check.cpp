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
  // If the name existed, it still does, with another target.
  bool replaces_target = false;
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
    const auto add_change = [&](const EntryName& entry, bool adds_name, bool removes_name,
                                bool replaces_target = false) {
      changes[entry.directory][entry.name].push_back(
          {operation, adds_name, removes_name, replaces_target});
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
      add_change(rename->destination, true, false,
                 !is_same_name && rename->mode != RenameMode::kNoReplace);
      if (is_same_name) continue;
      const bool is_exchange = rename->mode == RenameMode::kExchange;
      add_change(rename->source, false, !is_exchange && !has_hard_links, is_exchange);
    }
  }
  return changes;
}

enum class Stability : uint8_t { kName, kTarget };

// Returns the operation that added the name if it is certain that nothing removed it, and with
// kTarget that nothing replaced its target, from then until the end of `listing`.
const Operation* find_stable_addition(const NameChanges& changes, Interval listing,
                                      Stability stability) {
  for (const NameChange& addition : changes) {
    const Operation& added = *addition.operation;
    if (!addition.adds_name || added.get_effect_deadline() > listing.start) continue;
    const auto may_follow = [&](const NameChange& other) {
      if (stability == Stability::kName && (other.adds_name || other.replaces_target)) return false;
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

// Whether a rename during `listing` may have given another target to the name while it existed.
bool may_be_replaced_during(const NameChanges& changes, Interval listing) {
  return std::ranges::any_of(changes, [&](const NameChange& change) {
    const Operation& operation = *change.operation;
    const Interval effect{operation.time.start, operation.get_effect_deadline()};
    if (!change.replaces_target || effect.start > listing.end || effect.end < listing.start) {
      return false;
    }
    NameChanges other_changes = changes;
    std::erase_if(other_changes,
                  [&](const NameChange& other) { return other.operation == &operation; });
    return may_exist_during(other_changes, effect);
  });
}

// Two nodes keep the links of an NFS listing, and only in memory (docs/nfs.md).
bool may_have_lost_links(const History& history, const Operation& listing) {
  return listing.outcome->has_reconnected &&
         (history.count_faults_during(FaultKind::kFailure, listing.time) > 1 ||
          history.has_fault_during(FaultKind::kOutage, listing.time));
}

std::optional<std::string> check_listing(const History& history, const Operation& listing,
                                         const DirectoryChanges& changes,
                                         const std::set<InodeId>& hard_linked_inodes) {
  const std::optional<Error>& error = listing.outcome->error;
  if (error && error->code != ErrorCode::kStaleInode) return "it failed";
  std::map<std::string, InodeId> inodes;
  std::set<std::pair<InodeId, LinkId>> links;
  for (const auto& [name, inode, link] : listing.outcome->entries) {
    if (!inodes.emplace(name, inode).second) return fmt::format("'{}' appears twice", name);
    const auto found = changes.find(name);
    if (found == changes.end() || !may_exist_during(found->second, listing.time)) {
      return fmt::format("'{}' did not exist", name);
    }
    if (link == kUnobservedLink && hard_linked_inodes.contains(inode)) continue;
    if (links.emplace(inode, link).second || may_have_lost_links(history, listing)) continue;
    if (listing.outcome->is_read_ahead || !may_be_replaced_during(found->second, listing.time)) {
      return fmt::format("'{}' has a second name", name);
    }
  }
  for (const auto& [name, name_changes] : changes) {
    const auto listed = inodes.find(name);
    const Operation* addition = find_stable_addition(
        name_changes, listing.time, listed == inodes.end() ? Stability::kName : Stability::kTarget);
    if (addition == nullptr) continue;
    const std::optional<ObservedInode>& added = addition->outcome->inode;
    if (listed == inodes.end() || (added && added->inode != listed->second)) {
      return fmt::format("'{}' is missing or wrong after {}", name, describe_operation(*addition));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_listing_violation(const History& history,
                                                  const OperationList& operations) {
  std::map<InodeId, DirectoryChanges> changes = collect_name_changes(operations);
  std::set<InodeId> hard_linked_inodes;
  for (const Operation* operation : operations) {
    const auto* call = std::get_if<LinkCall>(&operation->call);
    if (call != nullptr && !operation->has_failed()) hard_linked_inodes.insert(call->inode);
  }
  for (const Operation* operation : operations) {
    const auto* call = std::get_if<ListCall>(&operation->call);
    if (call == nullptr || !operation->is_outcome_known()) continue;
    if (const auto problem =
            check_listing(history, *operation, changes[call->directory], hard_linked_inodes)) {
      return fmt::format("wrong listing: {}\n    {}", *problem, describe_operation(*operation));
    }
  }
  return std::nullopt;
}

}  // namespace reelfs::checker
