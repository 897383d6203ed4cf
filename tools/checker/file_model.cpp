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
    const uint64_t offset = call.offset.value_or(state.content.size());
    if (offset > FileModel::kMaximumContentSize) return false;
    state.content.resize(std::max(state.content.size(), offset + call.data.size()));
    state.content.replace(offset, call.data.size(), call.data.get_view());
    return call.offset || !operation.has_succeeded() || operation.outcome->value == offset;
  }
  [[nodiscard]] bool apply_call(const TruncateCall& call) const {
    if (call.size > FileModel::kMaximumContentSize) return false;
    state.content.resize(call.size);
    return true;
  }
  [[nodiscard]] bool apply_call(const PunchHoleCall& call) const {
    const size_t offset = std::min(call.offset, state.content.size());
    std::fill_n(state.content.data() + offset, std::min(call.length, state.content.size() - offset),
                '\0');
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
  return operation.has_failed() || std::holds_alternative<ReadCall>(operation.call);
}

bool FileModel::is_legal_read(const State& state, const Operation& operation) {
  const Outcome& outcome = *operation.outcome;
  if (const auto* lock = std::get_if<LockCall>(&operation.call)) {
    return outcome.error->code == ErrorCode::kLockConflict &&
           has_lock_conflict(state, operation.session, *lock);
  }
  const auto* read = std::get_if<ReadCall>(&operation.call);
  if (read == nullptr) return false;
  // A client that has not learned of its expiry may still read its cache.
  if (state.expired_sessions.contains(operation.session)) return true;
  const std::string_view content = state.content;
  return !outcome.error && outcome.data.get_view() ==
                               content.substr(std::min(read->offset, content.size()), read->length);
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
  std::string text = "content=" + describe_data(state.content);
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
