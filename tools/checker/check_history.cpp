#include "checker/check_history.h"

#include <map>

#include "checker/availability_check.h"
#include "checker/file_model.h"
#include "checker/frame_model.h"
#include "checker/listing_check.h"
#include "checker/namespace_model.h"

namespace reelfs::checker {
namespace {

using Violation = std::optional<std::string>;

// Returns the earliest time at which the session that made `operation` may expire.
Duration get_earliest_expiry(const History& history, const Operation& operation) {
  Duration time = Duration::max();
  for (const auto& [client, absence] : history.absences) {
    if (client == operation.client && absence.end - absence.start > kSafeAbsence) {
      time = std::min(time, absence.start + kSafeAbsence);
    }
  }
  return time;
}

void sort_by_start_time(OperationList& operations) {
  std::ranges::sort(operations, {},
                    [](const Operation* operation) { return operation->time.start; });
}

// The models ignore errors that leave the outcome unknown, but only expiry may cause them.
Violation find_unjustified_error(const History& history, const OperationList& operations) {
  for (const Operation* operation : operations) {
    if (!operation->outcome || operation->is_outcome_known()) continue;
    if (!operation->has_returned_error(ErrorCode::kSessionExpired)) {
      return "a transient error reached the application: " + describe_operation(*operation);
    }
    if (operation->time.end < get_earliest_expiry(history, *operation)) {
      return "a session expired early: " + describe_operation(*operation);
    }
  }
  return std::nullopt;
}

// The kernel may refuse a legal rename only if the tree changes between its lookups.
Violation find_unjustified_refusal(const OperationList& operations) {
  for (const Operation* rename : operations) {
    if (!rename->has_succeeded() || !rename->outcome->mount_error) continue;
    const auto is_concurrent_change = [&](const Operation* other) {
      return other != rename && !std::holds_alternative<ChangeModeCall>(other->call) &&
             !NamespaceModel::is_read_only(*other) &&
             rename->time.overlaps_interval({other->time.start, other->get_effect_deadline()});
    };
    if (std::ranges::any_of(operations, is_concurrent_change)) continue;
    return fmt::format("a mount refused a legal rename with '{}': {}",
                       describe_error({*rename->outcome->mount_error}),
                       describe_operation(*rename));
  }
  return std::nullopt;
}

Violation check_namespace(const History& history, const Scope& scope, OperationList operations) {
  std::set<InodeId> created_inodes;
  for (const Operation* operation : operations) {
    if (std::holds_alternative<CreateCall>(operation->call) && operation->has_succeeded() &&
        !operation->outcome->has_found_entry && operation->outcome->inode &&
        !created_inodes.insert(operation->outcome->inode->inode).second) {
      return "an inode number was reused: " + describe_operation(*operation);
    }
  }
  if (Violation violation = find_listing_violation(history, operations)) return violation;
  std::erase_if(operations, [](const Operation* operation) {
    return std::holds_alternative<ListCall>(operation->call);
  });
  if (Violation violation = find_unjustified_refusal(operations)) return violation;
  const NamespaceModel model(operations);
  return LinearizabilitySearch(model, operations).find_violation(NamespaceTree(scope.root));
}

Violation check_file(const History& history, OperationList operations) {
  std::map<SessionId, Operation> expiries;
  for (const Operation* operation : operations) {
    const Duration time = get_earliest_expiry(history, *operation);
    if (time == Duration::max()) continue;
    expiries[operation->session] = {
        operation->scope, operation->client, operation->session, {time}, ExpireCall()};
  }
  for (const auto& [session, expiry] : expiries) operations.push_back(&expiry);
  sort_by_start_time(operations);
  const FileModel model;
  return LinearizabilitySearch(model, operations).find_violation({});
}

Violation check_frames(const History& history, const OperationList& operations) {
  std::map<std::string, OperationList> operations_by_name;
  for (const Operation* operation : operations) {
    if (const auto* publish = std::get_if<PublishCall>(&operation->call)) {
      operations_by_name[publish->name].push_back(operation);
    } else if (const auto* fetch = std::get_if<FetchCall>(&operation->call)) {
      // An expired session no longer keeps a replaced frame from being reclaimed.
      const bool may_have_lost_handle =
          operation->has_returned_error(ErrorCode::kStaleInode) &&
          operation->time.end >= get_earliest_expiry(history, *operation);
      if (!may_have_lost_handle) operations_by_name[fetch->name].push_back(operation);
    }
  }
  const FrameModel model;
  for (const auto& [name, frame_operations] : operations_by_name) {
    if (auto violation = LinearizabilitySearch(model, frame_operations).find_violation({})) {
      return violation;
    }
  }
  return std::nullopt;
}

Violation check_refusals(const History& history, const OperationList& operations) {
  for (const Operation* operation : operations) {
    const auto* probe = std::get_if<ProbeCall>(&operation->call);
    const auto [start, end] = operation->time;
    for (const auto& [node, isolation] : history.isolations) {
      if (probe == nullptr || probe->node != node || start < isolation.start) continue;
      if (operation->is_outcome_known() && end < isolation.end) {
        return "an isolated node served a request: " + describe_operation(*operation);
      }
      if (std::min(end, isolation.end) - start > kRefusalTimeout) {
        return "an isolated node did not refuse in time: " + describe_operation(*operation);
      }
    }
  }
  return std::nullopt;
}

Violation check_outcomes(const History& history, const Scope& scope, OperationList operations) {
  if (Violation violation = find_unjustified_error(history, operations)) return violation;
  // Such an operation had no effect, and says nothing about the state.
  std::erase_if(operations, [](const Operation* operation) {
    return operation->has_returned_error(ErrorCode::kNoSpace);
  });
  if (scope.kind == ScopeKind::kFile) return check_file(history, operations);
  if (scope.kind == ScopeKind::kFrames) return check_frames(history, operations);
  return check_namespace(history, scope, operations);
}

Violation check_scope(const History& history, const CheckOptions& options, const Scope& scope,
                      OperationList operations) {
  sort_by_start_time(operations);
  if (scope.kind == ScopeKind::kProbes) return check_refusals(history, operations);
  if (Violation violation = check_outcomes(history, scope, operations)) return violation;
  if (Violation violation = find_wrong_space_error(history, operations)) return violation;
  return find_slow_call(history, operations, options.call_timeout);
}

}  // namespace

std::vector<std::string> check_history(const History& history, const CheckOptions& options) {
  std::vector<OperationList> operations_by_scope(history.scopes.size());
  for (const Operation& operation : history.operations) {
    if (operation.scope.value >= history.scopes.size()) {
      return {fmt::format("the history does not define scope {}", operation.scope)};
    }
    operations_by_scope[operation.scope.value].push_back(&operation);
  }
  std::vector<std::string> violations;
  for (size_t index = 0; index < history.scopes.size(); ++index) {
    const Scope& scope = history.scopes[index];
    if (const Violation violation =
            check_scope(history, options, scope, operations_by_scope[index])) {
      violations.push_back(fmt::format("scope '{}': {}", scope.name, *violation));
    }
  }
  return violations;
}

}  // namespace reelfs::checker
