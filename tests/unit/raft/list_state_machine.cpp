#include "unit/raft/list_state_machine.h"

#include "base/check.h"
#include "base/codec.h"

namespace reelfs::raft {
namespace {

constexpr Duration kListOperationDelay = 2ms;

void report_list_violation(GroupHistory& history, std::string description) {
  if (history.violation.empty()) history.violation = std::move(description);
}

Status replace_list_file(Disk& disk, const std::string& path, std::string_view content) {
  const std::string temporary_path = path + ".new";
  ASSIGN_OR_RETURN(const auto file, disk.open_file(temporary_path, OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->set_size(0));
  RETURN_IF_ERROR(file->write_at(0, {&content, 1}));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(disk.rename_file(temporary_path, path));
  return disk.sync_directory("");
}

class ListReader final : public SnapshotReader {
 public:
  ListReader(const std::vector<std::string>& payloads, Duration chunk_delay)
      : index_(payloads.size()), content_(encode_value(payloads)), chunk_delay_(chunk_delay) {}

  [[nodiscard]] LogIndex get_index() const override { return index_; }
  Task<Result<std::optional<Bytes>>> read_chunk() override {
    constexpr size_t kChunkCount = 16;
    co_await sleep_for(chunk_delay_);
    if (offset_ == content_.size()) co_return std::nullopt;
    const Bytes chunk = content_.get_slice(offset_, (content_.size() / kChunkCount) + 1);
    offset_ += chunk.size();
    co_return chunk;
  }

 private:
  LogIndex index_;
  Bytes content_;
  Duration chunk_delay_;
  size_t offset_ = 0;
};

class ListWriter final : public SnapshotWriter {
 public:
  explicit ListWriter(ListStateMachine& state_machine) : state_machine_(state_machine) {}

  Task<Status> write_chunk(Bytes chunk) override {
    co_await sleep_for(kListOperationDelay + state_machine_.get_snapshot_write_delay());
    content_.append(chunk.get_view());
    co_return Status();
  }
  Task<Status> commit_snapshot(SnapshotMetadata metadata) override {
    auto payloads = decode_value<std::vector<std::string>>(content_);
    REELFS_CHECK(payloads && payloads->size() == metadata.position.index.value,
                 "the chunks do not form the snapshot at index={}", metadata.position.index);
    co_await sleep_for(kListOperationDelay);
    state_machine_.install_state({std::move(*payloads), metadata});
    co_await sleep_for(kListOperationDelay);
    co_return Status();
  }

 private:
  ListStateMachine& state_machine_;
  std::string content_;
};

}  // namespace

ListStateMachine::ListStateMachine(Group& group, Disk& disk, GroupHistory& history,
                                   Registry& registry)
    : group_(group),
      shard_(group.get_shard_id()),
      disk_(disk),
      history_(history),
      registry_(registry) {
  registry_[shard_] = this;
  if (const auto file = disk.open_file(get_path(shard_), OpenMode::kExisting)) {
    state_ = decode_value<State>((*file)->read_at(0, (*file)->get_size().value()).value()).value();
  }
  durable_index_ = LogIndex(state_.payloads.size());
}

LogIndex ListStateMachine::propose_payload(std::string payload) {
  const LogIndex index = group_.propose_entry(Bytes(payload));
  proposals_[index] = std::move(payload);
  return index;
}

Task<Status> ListStateMachine::check_read() {
  GroupHistory& history = history_;
  const bool is_stale = leadership_term_ < history.acknowledged_term;
  CO_RETURN_IF_ERROR(co_await group_.confirm_leadership());
  if (is_stale) report_list_violation(history, "a stale read was confirmed");
  co_return Status();
}

void ListStateMachine::install_state(State state) {
  state_ = std::move(state);
  request_flush();
}

void ListStateMachine::apply_entry(LogIndex index, const Bytes& payload) {
  next_apply_time_ = get_loop().get_time() + apply_interval_;
  REELFS_CHECK(index.value == state_.payloads.size() + 1, "index={} is applied after index={}",
               index, state_.payloads.size());
  const std::string& applied = state_.payloads.emplace_back(payload.get_view());
  if (index.value > history_.applied_payloads.size()) history_.applied_payloads.push_back(applied);
  const auto acknowledged = history_.acknowledged_payloads.find(index);
  if (history_.applied_payloads.at(index.value - 1) != applied ||
      (acknowledged != history_.acknowledged_payloads.end() && acknowledged->second != applied)) {
    report_list_violation(history_, fmt::format("two entries are committed at index={}", index));
  }
}

void ListStateMachine::request_flush() {
  if (replace_list_file(disk_, get_path(shard_), encode_value(state_))) {
    durable_index_ = LogIndex(state_.payloads.size());
  }
}

void ListStateMachine::on_leadership_gained(Term term) {
  leadership_term_ = term;
  REELFS_CHECK(proposals_.empty(), "the previous leadership of shard_id={} has not ended", shard_);
}

void ListStateMachine::on_commit(LogIndex index) {
  was_congested_ = group_.is_congested();
  history_.acknowledged_term = std::max(history_.acknowledged_term, leadership_term_);
  while (!proposals_.empty() && proposals_.begin()->first <= index) {
    if (!history_.acknowledged_payloads.insert(proposals_.extract(proposals_.begin())).inserted) {
      report_list_violation(history_, "one index was committed twice");
    }
  }
}

Task<Result<std::unique_ptr<SnapshotReader>>> ListStateMachine::open_snapshot() {
  co_await sleep_for(kListOperationDelay);
  co_return std::make_unique<ListReader>(state_.payloads, snapshot_chunk_delay_);
}

Task<Result<std::unique_ptr<SnapshotWriter>>> ListStateMachine::begin_snapshot(bool /*is_voter*/) {
  co_await sleep_for(kListOperationDelay);
  co_return std::make_unique<ListWriter>(*this);
}

Task<Status> ListFactory::destroy_state(ShardId shard) {
  co_await sleep_for(kListOperationDelay);
  const Status status = disk_.remove_file(ListStateMachine::get_path(shard));
  co_return has_error(status, ErrorCode::kNotFound) ? Status() : disk_.sync_directory("");
}

}  // namespace reelfs::raft
