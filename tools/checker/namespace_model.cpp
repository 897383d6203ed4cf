#include "checker/namespace_model.h"

#include <sys/stat.h>

#include <bitset>
#include <map>

namespace reelfs::checker {
namespace {

// The errors that a call may return in some state.
class LegalErrors {
 public:
  // The call must fail, with one of `codes` or with another legal error.
  void require_error(std::initializer_list<ErrorCode> codes) {
    allow_error(codes);
    can_succeed_ = false;
  }
  void allow_error(std::initializer_list<ErrorCode> codes) {
    for (const ErrorCode code : codes) codes_[static_cast<uint8_t>(code)] = true;
  }
  [[nodiscard]] bool can_succeed() const { return can_succeed_; }
  [[nodiscard]] bool is_allowed(ErrorCode code) const { return codes_[static_cast<uint8_t>(code)]; }

 private:
  std::bitset<256> codes_;
  bool can_succeed_ = true;
};

bool is_directory(const ObservedInode* inode) {
  return inode != nullptr && inode->type == FileType::kDirectory;
}

// Determines the legal errors of each call.
class PreconditionChecker {
 public:
  explicit PreconditionChecker(const NamespaceTree& tree) : tree_(tree) {}

  LegalErrors get_legal_errors(const Call& call) {
    std::visit([this](const auto& typed_call) { check_call(typed_call); }, call);
    return errors_;
  }

 private:
  using enum ErrorCode;

  // Calls of other scopes have no legal outcome.
  void check_call(const auto& /*call*/) { errors_.require_error({}); }

  void check_call(const LookupCall& call) { require_entry(call.entry, S_IXUSR); }
  void check_call(const CreateCall& call) {
    const bool exists = tree_.find_entry(call.entry) != nullptr;
    if (exists && !call.is_exclusive) {
      require_directory(call.entry.directory, S_IXUSR);
    } else {
      require_free_name(call.entry);
    }
  }
  void check_call(const LinkCall& call) {
    require_free_name(call.entry);
    const ObservedInode* inode = tree_.find_inode(call.inode);
    if (inode == nullptr) errors_.require_error({kStaleInode, kNotFound});
    if (is_directory(inode)) errors_.require_error({kNotPermitted});
  }
  void check_call(const RemoveCall& call) {
    const ObservedInode* inode = require_entry(call.entry, S_IWUSR | S_IXUSR);
    if (inode == nullptr) return;
    if (call.kind == RemoveKind::kAny) {
      check_removal(*inode, is_directory(inode));
    } else {
      check_removal(*inode, call.kind == RemoveKind::kDirectory);
    }
  }
  void check_call(const RenameCall& call) {
    const ObservedInode* source = require_entry(call.source, S_IXUSR);
    const ObservedInode* target = tree_.find_entry(call.destination);
    const bool is_exchange = call.mode == RenameMode::kExchange;
    require_directory(call.destination.directory, S_IXUSR);
    if (target == nullptr && is_exchange) errors_.require_error({kNotFound});
    if (target != nullptr && call.mode == RenameMode::kNoReplace) {
      errors_.require_error({kAlreadyExists});
    }
    for (const InodeId directory : {call.source.directory, call.destination.directory}) {
      if (!lacks_rights(directory, S_IWUSR)) continue;
      // A rename between two links to one inode changes nothing.
      source == target ? errors_.allow_error({kAccessDenied})
                       : errors_.require_error({kAccessDenied});
    }
    if (source == nullptr || source == target) return;
    check_move(*source, call.destination.directory);
    if (target == nullptr) return;
    is_exchange ? check_move(*target, call.source.directory)
                : check_removal(*target, is_directory(source));
    if (tree_.is_within(call.source.directory, target->inode)) errors_.allow_error({kNotEmpty});
  }
  // An unlinked inode answers until it is reclaimed.
  void check_call(const ChangeModeCall& call) { allow_stale_inode(call.inode); }
  void check_call(const GetAttributesCall& call) { allow_stale_inode(call.inode); }

  void check_removal(const ObservedInode& inode, bool expects_directory) {
    if (!is_directory(&inode)) {
      if (expects_directory) errors_.require_error({kNotDirectory});
    } else if (!expects_directory) {
      errors_.require_error({kIsDirectory, kNotPermitted});
    } else if (tree_.has_entries(inode.inode)) {
      errors_.require_error({kNotEmpty, kAlreadyExists});
    }
  }
  void check_move(const ObservedInode& inode, InodeId new_parent) {
    if (!is_directory(&inode)) return;
    if (tree_.is_within(new_parent, inode.inode)) errors_.require_error({kInvalidArgument});
    // POSIX lets an implementation require write permission for the change of "..".
    if (lacks_rights(inode.inode, S_IWUSR)) errors_.allow_error({kAccessDenied});
  }

  [[nodiscard]] bool lacks_rights(InodeId id, uint16_t rights) const {
    const ObservedInode* inode = tree_.find_inode(id);
    return inode != nullptr && (inode->mode & rights) != rights;
  }
  void require_directory(InodeId directory, uint16_t rights) {
    if (tree_.find_inode(directory) == nullptr) errors_.require_error({kStaleInode, kNotFound});
    if (lacks_rights(directory, rights)) errors_.require_error({kAccessDenied});
  }
  const ObservedInode* require_entry(const EntryName& entry, uint16_t rights) {
    require_directory(entry.directory, rights);
    const ObservedInode* inode = tree_.find_entry(entry);
    if (inode == nullptr) errors_.require_error({kNotFound});
    return inode;
  }
  void require_free_name(const EntryName& entry) {
    require_directory(entry.directory, S_IWUSR | S_IXUSR);
    if (tree_.find_entry(entry) != nullptr) errors_.require_error({kAlreadyExists});
  }
  void allow_stale_inode(InodeId inode) {
    if (tree_.find_inode(inode) == nullptr) errors_.allow_error({kStaleInode, kNotFound});
  }

  const NamespaceTree& tree_;
  LegalErrors errors_;
};

bool has_observed_attributes(const NamespaceTree& tree, const ObservedInode& observed) {
  const ObservedInode* inode = tree.find_inode(observed.inode);
  if (inode == nullptr) return observed.link_count == 0;
  if (inode->type != observed.type || inode->mode != observed.mode) return false;
  if (!is_directory(inode)) return inode->link_count == observed.link_count;
  // A split directory reports 1.
  return (observed.link_count == 1 ||
          observed.link_count == 2 + tree.count_subdirectories(inode->inode)) &&
         (inode->parent == InodeId() || observed.parent == kUnobservedParent ||
          inode->parent == observed.parent);
}

void apply_rename(NamespaceTree& tree, const RenameCall& call) {
  const ObservedInode inode = *tree.find_entry(call.source);
  if (tree.find_entry(call.destination) == tree.find_entry(call.source)) return;
  if (call.mode == RenameMode::kExchange) {
    tree.exchange_entries(call.source, call.destination);
  } else {
    tree.remove_link(call.source);
    tree.add_link(call.destination, inode);
  }
}

}  // namespace

NamespaceModel::NamespaceModel(const OperationList& operations) {
  std::map<InodeId, ObservedInode> inodes;
  for (const Operation* operation : operations) {
    if (!operation->has_succeeded() || !operation->outcome->inode) continue;
    inodes.emplace(operation->outcome->inode->inode, *operation->outcome->inode);
  }
  for (const Operation* operation : operations) {
    if (std::holds_alternative<CreateCall>(operation->call) && operation->has_succeeded() &&
        !is_read_only(*operation) && operation->outcome->inode) {
      inodes.erase(operation->outcome->inode->inode);
    }
  }
  for (const auto& [id, inode] : inodes) unattributed_inodes_.push_back(inode);
}

bool NamespaceModel::is_read_only(const Operation& operation) {
  return operation.has_failed() || (operation.outcome && operation.outcome->has_found_entry) ||
         std::holds_alternative<LookupCall>(operation.call) ||
         std::holds_alternative<GetAttributesCall>(operation.call) ||
         std::holds_alternative<SnapshotCall>(operation.call);
}

bool NamespaceModel::is_legal_read(const State& tree, const Operation& operation) {
  const Outcome& outcome = *operation.outcome;
  if (std::holds_alternative<SnapshotCall>(operation.call)) {
    return outcome.data.get_view() == tree.describe_tree();
  }
  const LegalErrors errors = PreconditionChecker(tree).get_legal_errors(operation.call);
  if (outcome.error) return errors.is_allowed(outcome.error->code);
  if (!errors.can_succeed()) return false;
  if (!outcome.inode) return std::holds_alternative<LookupCall>(operation.call);
  if (const auto* call = std::get_if<GetAttributesCall>(&operation.call)) {
    return call->inode == outcome.inode->inode && has_observed_attributes(tree, *outcome.inode);
  }
  const auto* lookup = std::get_if<LookupCall>(&operation.call);
  const auto* create = std::get_if<CreateCall>(&operation.call);
  if (lookup == nullptr && create == nullptr) return false;
  const ObservedInode* inode = tree.find_entry(lookup != nullptr ? lookup->entry : create->entry);
  return inode != nullptr && inode->inode == outcome.inode->inode &&
         inode->type == outcome.inode->type;
}

std::vector<NamespaceTree> NamespaceModel::apply_mutation(const State& tree,
                                                          const Operation& operation) const {
  std::vector<State> states;
  if (!PreconditionChecker(tree).get_legal_errors(operation.call).can_succeed()) return states;
  if (const auto* create = std::get_if<CreateCall>(&operation.call)) {
    for (const InodeId inode : list_possible_inodes(operation)) {
      if (tree.find_entry(create->entry) != nullptr || tree.find_inode(inode) != nullptr) continue;
      states.emplace_back(tree).add_link(create->entry, {inode, create->type, create->mode});
    }
    return states;
  }
  State& state = states.emplace_back(tree);
  if (const auto* link = std::get_if<LinkCall>(&operation.call)) {
    state.add_link(link->entry, *tree.find_inode(link->inode));
  } else if (const auto* remove = std::get_if<RemoveCall>(&operation.call)) {
    state.remove_link(remove->entry);
  } else if (const auto* rename = std::get_if<RenameCall>(&operation.call)) {
    apply_rename(state, *rename);
  } else if (const auto* change = std::get_if<ChangeModeCall>(&operation.call)) {
    if (tree.find_inode(change->inode) != nullptr) state.set_mode(change->inode, change->mode);
  }
  return states;
}

std::vector<InodeId> NamespaceModel::list_possible_inodes(const Operation& create) const {
  if (create.has_succeeded() && create.outcome->inode) return {create.outcome->inode->inode};
  // The first stands for an inode that no client saw. No server assigns so high a number.
  std::vector inodes{InodeId(~static_cast<uint64_t>(create.time.start.count()))};
  for (const ObservedInode& inode : unattributed_inodes_) {
    if (inode.type == std::get<CreateCall>(create.call).type) inodes.push_back(inode.inode);
  }
  return inodes;
}

}  // namespace reelfs::checker
