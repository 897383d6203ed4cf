#include "metadata/trash/expiry.h"

#include <functional>

#include "metadata/orphan_row.h"
#include "metadata/trash/rows.h"
#include "runtime/test_hooks.h"

namespace reelfs::metadata::trash {
namespace {

constexpr Duration kExpiryPollInterval = 1s;
constexpr Duration kMaximumTickInterval = 1min;
constexpr int kTicksPerRetention = 64;
constexpr size_t kExpiredRowsPerCommit = 128;

class TrashExpirer {
 public:
  TrashExpirer(LeaderContext& leader, EffectObserver& observer, MapLease& map_lease)
      : leader_(leader),
        leadership_(leader.get_leadership()),
        observer_(observer),
        map_lease_(map_lease) {}

  Task<Status> run_round() {
    CO_ASSIGN_OR_RETURN(const TrashState state, co_await read_state());
    if (leader_.get_router().get_trash_pressure().level == 0) peak_file_bytes_ = 0;
    if (state.is_empty()) {
      tick_time_ = get_loop().get_time();
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await relieve_pressure());
    const Duration retention = get_retention();
    const Duration tick_interval =
        std::clamp(retention / kTicksPerRetention, kExpiryPollInterval, kMaximumTickInterval);
    if (get_loop().get_time() - tick_time_ >= tick_interval) {
      CO_RETURN_IF_ERROR(co_await advance_clock(tick_interval));
    } else if (retention > Duration()) {
      co_return Status();
    }
    co_return co_await expire_old_rows(state.clock);
  }

 private:
  enum class Verdict : uint8_t { kExpire, kSkip, kStop };

  [[nodiscard]] Duration get_retention() const {
    return leader_.get_router().get_map().trash_retention;
  }

  Task<Result<TrashState>> read_state() {
    CO_ASSIGN_OR_RETURN(const TrashState state,
                        co_await leadership_.evaluate_step([](storage::View& view) {
                          return Result<TrashState>(load_state(view));
                        }));
    TrashSize size = state.estimate_size();
    // An earlier leader may have expired files.
    if (!expiry_time_ && get_retention() > Duration()) expiry_time_ = start_time_;
    size.is_reclaiming = expiry_time_ && leader_.get_reclamation_time() < *expiry_time_;
    leader_.set_trash_size(size);
    co_return state;
  }

  // A row has the clock of the tick before its removal, so `clock` omits the current tick.
  Task<Status> expire_old_rows(Duration clock) {
    CO_RETURN_IF_ERROR(co_await map_lease_.ensure_validity());
    co_return co_await expire_rows(first_sequence_, [&](const TrashRow& entry) {
      if (!map_lease_.check_validity()) return Verdict::kStop;
      const bool is_old = get_retention() == Duration() || entry.clock <= clock - get_retention();
      return is_old || is_bug_planted("trash.expiry_ignores_clock") ? Verdict::kExpire
                                                                    : Verdict::kStop;
    });
  }

  // Expires the oldest files until the share of their bytes that the pressure allows remains.
  Task<Status> relieve_pressure() {
    const TrashPressure& pressure = leader_.get_router().get_trash_pressure();
    if (pressure.level == 0) co_return Status();
    record_coverage("trash.retention_shortened");
    uint64_t file_bytes = leader_.get_trash_size().file_bytes;
    peak_file_bytes_ = std::max(peak_file_bytes_, file_bytes);
    TrashSequence& cursor = pressure.expires_directories ? first_sequence_ : first_file_sequence_;
    co_return co_await expire_rows(cursor, [&](const TrashRow& entry) {
      if (expires_all_rows(pressure, entry.type)) return Verdict::kExpire;
      if (entry.type == FileType::kDirectory)
        return &cursor == &first_sequence_ ? Verdict::kStop : Verdict::kSkip;
      const uint64_t allowed_bytes = peak_file_bytes_ / TrashPressure::kMaximumLevel *
                                     (TrashPressure::kMaximumLevel - pressure.level);
      const uint64_t entry_bytes = entry.stored_bytes + kEstimatedBytesPerRow;
      if (pressure.level == 0 || file_bytes < allowed_bytes + entry_bytes / 2)
        return Verdict::kStop;
      file_bytes -= std::min(file_bytes, entry_bytes);
      return Verdict::kExpire;
    });
  }

  Task<Status> advance_clock(Duration increment) {
    CO_RETURN_IF_ERROR(co_await leadership_.execute_step([increment](storage::View& view) {
      TrashState state = load_state(view);
      state.clock += increment;
      view.put_row(Key(Table::kTrashState), state);
      return Status();
    }));
    tick_time_ = get_loop().get_time();
    co_return Status();
  }

  // Advances `cursor` over the rows until `judge_row` stops it, or the rows end.
  Task<Status> expire_rows(TrashSequence& cursor,
                           std::function<Verdict(const TrashRow&)> judge_row) {
    cursor = std::max(cursor, first_sequence_);
    const auto scan_oldest_rows = [&](storage::View& view) -> Result<std::vector<storage::Row>> {
      return view.scan_rows(make_trash_key(cursor), Key(Table::kTrash).get_prefix_end(),
                            kExpiredRowsPerCommit);
    };
    for (bool has_more_rows = true; has_more_rows;) {
      CO_ASSIGN_OR_RETURN(const auto rows, co_await leadership_.evaluate_step(scan_oldest_rows));
      has_more_rows = rows.size() == kExpiredRowsPerCommit;
      std::optional<storage::StepReceipt> receipt;
      for (const storage::Row& row : rows) {
        const auto entry = storage::decode_row<TrashRow>(row.value);
        const Verdict verdict = judge_row(entry);
        if (verdict == Verdict::kStop) {
          has_more_rows = false;
          break;
        }
        const TrashSequence sequence(Key::parse_integer(row.key, 0));
        if (verdict == Verdict::kExpire)
          CO_RETURN_IF_ERROR(co_await expire_row(sequence, entry, receipt.emplace()));
        cursor = sequence.get_next();
      }
      if (!receipt) continue;
      CO_RETURN_IF_ERROR(co_await leadership_.confirm_step(*receipt));
      record_coverage("trash.row_expired");
    }
    co_return Status();
  }

  Task<Status> expire_row(TrashSequence sequence, const TrashRow& entry,
                          storage::StepReceipt& receipt) {
    co_await leader_.get_space().wait_for_credit();
    // Excludes a restoration whose checks have passed.
    LockHolder lock(leader_.get_locks(), leader_.make_age());
    CO_RETURN_IF_ERROR(
        co_await lock.acquire_locks({make_inode_claim(entry.inode, LockMode::kExclusive)},
                                    WaitPolicy::kWaitForAny, kLockTimeout));
    const auto make_orphan = [&](storage::View& view) {
      erase_trash_row(view, sequence);
      Result<InodeRow> row = load_inode(view, entry.inode);
      if (!row.has_value() || row->trash_sequence != sequence) return Status();
      row->trash_sequence = {};
      view.put_row(make_inode_key(entry.inode), *row);
      view.put_row(Key(Table::kOrphan, entry.inode.value), OrphanRow{entry.remover});
      return Status();
    };
    CO_RETURN_IF_ERROR(co_await leadership_.evaluate_step(make_orphan, &receipt));
    expiry_time_ = get_loop().get_time();
    observer_.record_orphan();
    co_return Status();
  }

  LeaderContext& leader_;
  storage::Leadership& leadership_;
  EffectObserver& observer_;
  MapLease& map_lease_;
  const TimePoint start_time_ = get_loop().get_time();
  TimePoint tick_time_ = start_time_;
  // When a row last became an orphan.
  std::optional<TimePoint> expiry_time_;
  // Scans start here, so that they do not visit the tombstones of expired rows.
  TrashSequence first_sequence_;
  // Only directories precede it.
  TrashSequence first_file_sequence_;
  // Of the current shortage.
  uint64_t peak_file_bytes_ = 0;
};

}  // namespace

Task<> run_expiry(LeaderContext& leader, EffectObserver& observer, MapLease& map_lease) {
  TrashExpirer expirer(leader, observer, map_lease);
  while (true) {
    if (const Status status = co_await expirer.run_round(); !status)
      record_coverage("trash.expiry_repeated");
    co_await sleep_for(kExpiryPollInterval);
  }
}

}  // namespace reelfs::metadata::trash
