#include "metadata/nfs/file_states.h"

#include <algorithm>
#include <limits>

#include "runtime/event_loop.h"

namespace reelfs::metadata::nfs {
namespace {

constexpr size_t kMaximumOpensPerFile = 1024;
constexpr size_t kMaximumLockStatesPerFile = size_t{1} << kLockStateIndexBits;
constexpr size_t kMaximumChangedRangeCount = 16;

// Returns nullptr if no element of `states` has `number`.
template <typename States>
auto* find_by_number(States& states, uint32_t number) {
  const auto position =
      std::ranges::find(states, number, [](const auto& state) { return state.id.number; });
  return position == states.end() ? nullptr : &*position;
}

template <typename States>
auto* find_by_lock_owner(States& states, LockOwnerId owner) {
  const auto position =
      std::ranges::find(states, owner, [](const LockState& state) { return state.target.owner; });
  return position == states.end() ? nullptr : &*position;
}

// Also checks the sequence of `id` (RFC 8881, section 8.2.2).
template <typename States>
auto find_valid_state(States& states, const NfsStateId& id) -> Result<decltype(states.data())> {
  auto* const state = find_by_number(states, id.number);
  if (state == nullptr) return make_error(NfsStatus::kBadStateId);
  if (id.sequence == 0 || id.sequence == state->id.sequence) return state;
  const bool is_old = static_cast<int32_t>(id.sequence - state->id.sequence) < 0;
  return make_error(is_old ? NfsStatus::kOldStateId : NfsStatus::kBadStateId);
}

NfsStateId advance_sequence(NfsStateId& id) {
  if (++id.sequence == 0) id.sequence = 1;
  return id;
}

bool matches_handle(const OpenState& open, InodeId export_root) {
  return open.export_root == export_root || open.export_root == InodeId() ||
         export_root == InodeId();
}

template <typename Opens>
auto find_by_open_owner(Opens& opens, const AddOpenRequest& request) {
  return std::ranges::find_if(opens, [&](const OpenState& open) {
    return open.owner == request.owner && matches_handle(open, request.export_root);
  });
}

SizeRefresh get_size_refresh(const FileStates& states, uint32_t open_number) {
  const auto refresh =
      std::ranges::find(states.size_refreshes, open_number, &SizeRefresh::open_number);
  return refresh == states.size_refreshes.end() ? SizeRefresh{open_number} : *refresh;
}

void store_size_refresh(FileStates& states, const SizeRefresh& refresh) {
  std::erase_if(states.size_refreshes,
                [&](const SizeRefresh& other) { return other.open_number == refresh.open_number; });
  if (refresh.cached_size.change_counter != 0 || refresh.phase != SizeRefresh::Phase::kIdle)
    states.size_refreshes.push_back(refresh);
}

// `open` does not yet include `request`, which has a cached_size.
void record_opened_size(FileStates& states, const OpenState& open, const AddOpenRequest& request) {
  SizeRefresh refresh = get_size_refresh(states, open.id.number);
  if (states.is_refreshing_open(request)) {
    if (std::exchange(refresh.phase, SizeRefresh::Phase::kReopened) == SizeRefresh::Phase::kTested)
      refresh.cached_size = *request.cached_size;
    refresh.reopened_modes |= 1U << request.mode.access;
  } else if ((request.mode.access & kNfsShareWrite) == 0) {
    return;
  } else if ((open.mode.access & kNfsShareWrite) == 0) {
    refresh.cached_size = *request.cached_size;
  } else if (refresh.cached_size.size != request.cached_size->size) {
    // Another process can lock the file before Linux has applied this reply.
    refresh.cached_size = {};
  }
  store_size_refresh(states, refresh);
}

// The sequence of the result is 0.
NfsStateId generate_state_id(const FileStates& states, InodeId inode) {
  while (true) {
    const auto number = static_cast<uint32_t>(get_loop().generate_random());
    if (find_by_number(states.opens, number) == nullptr &&
        find_by_number(states.lock_states, number) == nullptr) {
      return {.inode = inode, .number = number};
    }
  }
}

bool may_have_changed_since(const LockState& state, const FileLock& lock, uint32_t sequence) {
  if (state.changed_ranges.empty()) return sequence != state.id.sequence;
  return std::ranges::any_of(state.changed_ranges, [&](const ChangedRange& range) {
    // Compares the distances from the current sequence, because sequences wrap.
    return state.id.sequence - range.sequence < state.id.sequence - sequence &&
           range.first_byte <= lock.last_byte && lock.first_byte <= range.last_byte;
  });
}

// `state` has the sequence that resulted from `lock`.
void add_changed_range(LockState& state, const FileLock& lock) {
  std::vector<ChangedRange>& ranges = state.changed_ranges;
  // The ranges of the changes before feature version 3 are unknown.
  if (ranges.empty() && state.id.sequence > 1)
    ranges.push_back({0, std::numeric_limits<uint64_t>::max(), state.id.sequence - 1});
  std::erase_if(ranges, [&](const ChangedRange& range) {
    return lock.first_byte <= range.first_byte && range.last_byte <= lock.last_byte;
  });
  if (ranges.size() == kMaximumChangedRangeCount) {
    ranges[1].first_byte = std::min(ranges[0].first_byte, ranges[1].first_byte);
    ranges[1].last_byte = std::max(ranges[0].last_byte, ranges[1].last_byte);
    ranges.erase(ranges.begin());
  }
  ranges.push_back({lock.first_byte, lock.last_byte, state.id.sequence});
}

// An overtaken lock invalidates only unlocks, so one of several concurrent changes succeeds.
bool is_overtaken(const LockState& state, const RecordLockRequest& request) {
  const std::optional<LockStateVersion>& expected = request.expected_version;
  return expected && (may_have_changed_since(state, request.lock, expected->sequence) ||
                      state.running_undo_count > 0 ||
                      expected->finished_undo_count != state.finished_undo_count ||
                      (request.lock.type == LockType::kUnlock &&
                       expected->overtaken_lock_count != state.overtaken_lock_count));
}

void erase_lock_range(file::LockList& locks, FileLock range) {
  range.type = LockType::kUnlock;
  file::apply_lock(locks, range);
}

// Returns the parts of `locks` in `range`, and an unlock for each gap.
file::LockList list_restoring_changes(file::LockList locks, FileLock range) {
  std::ranges::sort(locks, {}, &FileLock::first_byte);
  range.type = LockType::kUnlock;
  file::LockList changes;
  for (FileLock held : locks) {
    held.first_byte = std::max(held.first_byte, range.first_byte);
    held.last_byte = std::min(held.last_byte, range.last_byte);
    if (held.first_byte > held.last_byte) continue;
    if (range.first_byte < held.first_byte)
      changes.emplace_back(range).last_byte = held.first_byte - 1;
    changes.push_back(held);
    if (held.last_byte == range.last_byte) return changes;
    range.first_byte = held.last_byte + 1;
  }
  changes.push_back(range);
  return changes;
}

}  // namespace

Result<rpc::Empty> FileStates::admit_reopening(const AdmitReopeningRequest& request,
                                               size_t refusal_count) {
  if (!has_open(request.is_for_writing ? kNfsShareWrite : kNfsShareBoth))
    return make_error(ErrorCode::kStaleInode);
  if (refusal_count >= (request.is_for_writing ? 2 : 1)) return rpc::Empty();
  if (count_refusals(request.owner) == refusal_count) {
    if (refused_owners.size() == kMaximumOpensPerFile) refused_owners.erase(refused_owners.begin());
    refused_owners.push_back(request.owner);
  }
  return make_error(ErrorCode::kStaleInode);
}

size_t FileStates::count_refusals(LockOwnerId owner) const {
  return std::ranges::count(refused_owners, owner);
}

Result<AddOpenResponse> FileStates::add_open(const AddOpenRequest& request, bool has_lost_lock) {
  if (request.truncates && is_fenced()) return make_error(NfsStatus::kIoError);
  if (request.excludes_other_writers && has_other_writer(request.export_root))
    return make_error(NfsStatus::kFileOpen);
  AddOpenResponse response;
  auto open = find_by_open_owner(opens, request);
  if (open != opens.end()) {
    response.previous_open = *open;
  } else if (opens.size() < kMaximumOpensPerFile) {
    open = opens.insert(open, {generate_state_id(*this, request.inode), request.owner});
    open->export_root = request.export_root;
  } else {
    return make_error(NfsStatus::kNoSpace);
  }
  if (request.cached_size) record_opened_size(*this, *open, request);
  advance_sequence(open->id);
  open->mode.access |= request.mode.access;
  open->mode.deny |= request.mode.deny;
  if (const auto root = request.authorizing_root;
      root && std::ranges::count(open->authorizing_roots, *root) == 0) {
    open->authorizing_roots.push_back(*root);
  }
  if (open->mode.deny != 0 && std::ranges::count(reserving_numbers, open->id.number) == 0) {
    reserving_numbers.push_back(open->id.number);
  }
  response.open = *open;
  if (request.is_reclaim && (request.mode.access & kNfsShareWrite) != 0 &&
      (has_lost_lock || is_fenced()) && std::ranges::count(fenced_numbers, open->id.number) == 0) {
    fenced_numbers.push_back(open->id.number);
  }
  return response;
}

bool FileStates::is_refreshing_open(const AddOpenRequest& request) const {
  const auto open = find_by_open_owner(opens, request);
  if (open == opens.end() || (request.mode.access & ~open->mode.access) != 0) return false;
  const SizeRefresh refresh = get_size_refresh(*this, open->id.number);
  return refresh.phase >= SizeRefresh::Phase::kTested &&
         (refresh.reopened_modes & (1U << request.mode.access)) == 0;
}

void FileStates::advance_size_refresh(const RefreshSizeRequest& request) {
  using enum SizeRefresh::Phase;
  OpenState* const open = find_by_number(opens, request.open_number);
  SizeRefresh refresh = get_size_refresh(*this, request.open_number);
  if (open == nullptr || refresh.phase == kTested ||
      (request.is_tested && refresh.phase != kLockRefused)) {
    return;
  }
  // After the test, Linux waits for 5 s unless the next OPEN returns the sequence 1.
  if (request.is_tested) open->id.sequence = 0;
  refresh.phase = request.is_tested ? kTested : kLockRefused;
  refresh.reopened_modes = 0;
  store_size_refresh(*this, refresh);
}

bool FileStates::update_cached_size(const PrepareLockRequest& request, LockTarget& target) {
  const LockState* const state = find_by_lock_owner(lock_states, target.owner);
  const bool holds_whole_file = state != nullptr && state->locks.size() == 1 &&
                                state->locks[0].type == LockType::kExclusive &&
                                state->locks[0].covers_whole_file();
  SizeRefresh refresh = get_size_refresh(*this, target.open_number);
  if (request.checks_size && !holds_whole_file) target.cached_size = refresh.cached_size;
  const bool has_new_size = request.unlocked_size && holds_whole_file;
  const bool has_ended = refresh.phase == SizeRefresh::Phase::kReopened;
  if (has_new_size) refresh.cached_size = *request.unlocked_size;
  if (has_ended) refresh.phase = SizeRefresh::Phase::kIdle;
  store_size_refresh(*this, refresh);
  return has_new_size || has_ended;
}

void FileStates::fence_writing_opens() {
  fenced_numbers.clear();
  for (const OpenState& open : opens) {
    if ((open.mode.access & kNfsShareWrite) != 0) fenced_numbers.push_back(open.id.number);
  }
}

void FileStates::undo_open(const AddOpenResponse& added) {
  OpenState* const open = find_by_number(opens, added.open.id.number);
  // A later operation of the same owner has built on this one.
  if (open == nullptr || open->id != added.open.id) return;
  if (added.previous_open) {
    *open = *added.previous_open;
    if ((open->mode.access & kNfsShareWrite) == 0) std::erase(fenced_numbers, open->id.number);
  } else {
    static_cast<void>(close_open(added.open.id));
  }
}

Result<NfsStateId> FileStates::downgrade_open(const NfsStateId& state, ShareMode mode) {
  ASSIGN_OR_RETURN(OpenState* const open, find_valid_state(opens, state));
  if (mode.access == 0 || (mode.access & ~open->mode.access) != 0 ||
      (mode.deny & ~open->mode.deny) != 0) {
    return make_error(NfsStatus::kInvalidArgument);
  }
  open->mode = mode;
  if ((mode.access & kNfsShareWrite) == 0) std::erase(fenced_numbers, state.number);
  return advance_sequence(open->id);
}

Result<CloseOpenResponse> FileStates::close_open(const NfsStateId& state) {
  RETURN_IF_ERROR(find_valid_state(opens, state));
  CloseOpenResponse response{.had_reservation = std::erase(reserving_numbers, state.number) > 0};
  std::erase(fenced_numbers, state.number);
  store_size_refresh(*this, {state.number});
  std::erase_if(opens, [&](const OpenState& open) { return open.id.number == state.number; });
  std::erase_if(lock_states, [&](const LockState& lock_state) {
    if (lock_state.target.open_number != state.number) return false;
    if (lock_state.may_hold_locks()) response.lock_owners.push_back(lock_state.target.owner);
    return true;
  });
  return response;
}

Result<uint32_t> FileStates::get_share_access(const NfsStateId& state) const {
  const uint32_t fence = is_fenced() ? kWritesAreFenced : 0;
  if (find_by_number(opens, state.number) != nullptr) {
    ASSIGN_OR_RETURN(const OpenState* const open, find_valid_state(opens, state));
    const SizeRefresh::Phase phase = get_size_refresh(*this, state.number).phase;
    const bool needs_refresh =
        phase == SizeRefresh::Phase::kLockRefused || phase == SizeRefresh::Phase::kTested;
    return open->mode.access | fence | (needs_refresh ? kNeedsSizeRefresh : 0);
  }
  if (state.number == 0 && is_fenced()) return fence;
  ASSIGN_OR_RETURN(const LockState* const lock_state, find_valid_state(lock_states, state));
  return find_by_number(opens, lock_state->target.open_number)->mode.access |
         (lock_state->locks.empty() ? fence : 0);
}

std::vector<OpenState> FileStates::list_opens(std::optional<uint32_t> state_number) const {
  if (!state_number) return opens;
  const LockState* const lock_state = find_by_number(lock_states, *state_number);
  const OpenState* const open =
      find_by_number(opens, lock_state == nullptr ? *state_number : lock_state->target.open_number);
  return open == nullptr ? std::vector<OpenState>() : std::vector{*open};
}

Result<LockTarget> FileStates::prepare_lock(const PrepareLockRequest& request) const {
  LockTarget target;
  if (request.new_owner) {
    RETURN_IF_ERROR(find_valid_state(opens, request.state));
    if (lock_states.size() >= kMaximumLockStatesPerFile) return make_error(NfsStatus::kNoSpace);
    target = {request.state.number, *request.new_owner, request.new_owner_name};
  } else {
    ASSIGN_OR_RETURN(const LockState* const state, find_valid_state(lock_states, request.state));
    target = state->target;
  }
  const uint32_t access = find_by_number(opens, target.open_number)->mode.access;
  if ((request.type == LockType::kShared && (access & kNfsShareRead) == 0) ||
      (request.type == LockType::kExclusive && (access & kNfsShareWrite) == 0)) {
    return make_error(NfsStatus::kOpenMode);
  }
  if (request.returns_version) {
    const LockState* const state = find_by_lock_owner(lock_states, target.owner);
    target.version = state == nullptr
                         ? LockStateVersion()
                         : LockStateVersion{state->id.sequence, state->overtaken_lock_count,
                                            state->finished_undo_count};
  }
  return target;
}

Result<NfsStateId> FileStates::record_lock(const RecordLockRequest& request) {
  if (find_by_number(opens, request.open_number) == nullptr) {
    return make_error(NfsStatus::kBadStateId);
  }
  LockState* state = find_by_lock_owner(lock_states, request.lock.owner);
  if (state == nullptr) {
    if (lock_states.size() >= kMaximumLockStatesPerFile) return make_error(NfsStatus::kNoSpace);
    state = &lock_states.emplace_back(
        generate_state_id(*this, request.inode),
        LockTarget{request.open_number, request.lock.owner, request.owner_name});
  } else if (is_overtaken(*state, request)) {
    // CLOSE must release the range if the lock is not repeated.
    if (request.lock.type != LockType::kUnlock) {
      file::apply_lock(state->overtaken_locks, request.lock);
      ++state->overtaken_lock_count;
    }
    return make_error(NfsStatus::kOldStateId);
  }
  file::apply_lock(state->locks, request.lock);
  erase_lock_range(state->overtaken_locks, request.lock);
  advance_sequence(state->id);
  if (request.expected_version || !state->changed_ranges.empty())
    add_changed_range(*state, request.lock);
  return state->id;
}

Result<file::LockList> FileStates::undo_lock(const UndoLockRequest& request) {
  LockState* const state = request.new_owner ? find_by_lock_owner(lock_states, *request.new_owner)
                                             : find_by_number(lock_states, request.state.number);
  if (state == nullptr || (request.is_finished && state->running_undo_count == 0))
    return make_error(NfsStatus::kBadStateId);
  if (request.is_finished) {
    --state->running_undo_count;
    ++state->finished_undo_count;
    return file::LockList();
  }
  ++state->running_undo_count;
  FileLock range = request.lock;
  range.owner = state->target.owner;
  return list_restoring_changes(state->locks, range);
}

Status FileStates::free_lock_state(const NfsStateId& state) {
  if (find_by_number(opens, state.number) != nullptr) return make_error(NfsStatus::kLocksHeld);
  ASSIGN_OR_RETURN(const LockState* const lock_state, find_valid_state(lock_states, state));
  if (lock_state->may_hold_locks()) return make_error(NfsStatus::kLocksHeld);
  lock_states.erase(lock_states.begin() + (lock_state - lock_states.data()));
  return {};
}

bool FileStates::has_open(uint32_t share_access, InodeId export_root) const {
  return std::ranges::any_of(opens, [&](const OpenState& open) {
    return (open.mode.access & share_access) != 0 && matches_handle(open, export_root);
  });
}

bool FileStates::has_other_writer(InodeId export_root) const {
  return has_open(kNfsShareWrite) && !has_open(kNfsShareWrite, export_root) && !has_used_locks &&
         !may_hold_locks();
}

bool FileStates::may_hold_locks() const {
  return std::ranges::any_of(lock_states, &LockState::may_hold_locks);
}

bool FileStates::has_share_conflict(const OpenState& open) const {
  return std::ranges::any_of(opens, [&](const OpenState& other) {
    return other.id.number != open.id.number &&
           ((other.mode.access & open.mode.deny) != 0 || (other.mode.deny & open.mode.access) != 0);
  });
}

}  // namespace reelfs::metadata::nfs
