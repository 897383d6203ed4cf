#include "checker/file_model.h"

namespace reelfs::checker {
namespace {

bool has_lock_conflict(const FileModel::State& state, SessionId session, const LockCall& call) {
  return call.type != LockType::kUnlock && std::ranges::any_of(state.locks, [&](const auto& lock) {
           const auto [byte, holder] = lock.first;
           return holder != session && byte >= call.first_byte && byte <= call.last_byte &&
                  (call.type == LockType::kExclusive || lock.second == LockType::kExclusive);
         });
}

// Each method returns false if the operation cannot succeed with its outcome.
struct FileMutator {
  static bool apply_call(const auto& /*call*/) { return false; }

  [[nodiscard]] bool apply_call(const WriteCall& call) const {
    const uint64_t offset = call.offset.value_or(state.content.get_size());
    state.content.write_bytes(offset, call.data);
    return call.offset || !operation.has_succeeded() || operation.outcome->value == offset;
  }
  [[nodiscard]] bool apply_call(const TruncateCall& call) const {
    state.content.set_size(call.size);
    return true;
  }
  [[nodiscard]] bool apply_call(const PunchHoleCall& call) const {
    state.content.erase_bytes(call.offset, call.length);
    return true;
  }
  [[nodiscard]] bool apply_call(const LockCall& call) const {
    if (has_lock_conflict(state, operation.session, call)) return false;
    const uint64_t last_byte = std::min(call.last_byte, FileModel::kMaximumLockedByte);
    for (uint64_t byte = call.first_byte; byte <= last_byte; ++byte) {
      state.locks[{byte, operation.session}] = call.type;
      if (call.type == LockType::kUnlock) state.locks.erase({byte, operation.session});
    }
    return true;
  }
  [[nodiscard]] bool apply_call(const ExpireCall& /*call*/) const {
    std::erase_if(state.locks,
                  [&](const auto& lock) { return lock.first.second == operation.session; });
    state.expired_sessions.insert(operation.session);
    return true;
  }

  FileModel::State& state;
  const Operation& operation;
};

}  // namespace

bool FileModel::is_read_only(const Operation& operation) {
  return operation.has_failed() || std::holds_alternative<ReadCall>(operation.call) ||
         std::holds_alternative<GetSizeCall>(operation.call) ||
         std::holds_alternative<SnapshotCall>(operation.call);
}

bool FileModel::is_legal_read(const State& state, const Operation& operation) {
  const Outcome& outcome = *operation.outcome;
  if (const auto* lock = std::get_if<LockCall>(&operation.call)) {
    return outcome.error->code == ErrorCode::kLockConflict &&
           has_lock_conflict(state, operation.session, *lock);
  }
  if (std::holds_alternative<GetSizeCall>(operation.call)) {
    return outcome.value == state.content.get_size();
  }
  if (std::holds_alternative<SnapshotCall>(operation.call)) {
    return outcome.value == state.content.compute_digest();
  }
  const auto* read = std::get_if<ReadCall>(&operation.call);
  if (read == nullptr) return false;
  // A client that has not learned of its expiry may still read its cache.
  if (state.expired_sessions.contains(operation.session)) return true;
  return !outcome.error &&
         outcome.data.get_view() == state.content.read_bytes(read->offset, read->length);
}

std::vector<FileModel::State> FileModel::apply_mutation(const State& state,
                                                        const Operation& operation) {
  if (state.expired_sessions.contains(operation.session)) return {};
  std::vector<State> states{state};
  const FileMutator mutator{states.front(), operation};
  if (!std::visit([&](const auto& call) { return mutator.apply_call(call); }, operation.call)) {
    states.clear();
  }
  return states;
}

std::string FileModel::describe_state(const State& state) {
  std::string text = fmt::format("size={} first_bytes={}", state.content.get_size(),
                                 describe_data(state.content.read_bytes(0, kMaximumTransferSize)));
  for (const auto& [key, type] : state.locks) {
    text += fmt::format(" byte {} {} by {:x};", key.first,
                        type == LockType::kShared ? "shared" : "exclusive", key.second);
  }
  for (const SessionId session : state.expired_sessions) {
    text += fmt::format(" {:x} expired;", session);
  }
  return text;
}

}  // namespace reelfs::checker
