#include "storage/replica.h"

namespace reelfs::storage {
namespace {

constexpr size_t kRetainedDigestCount = 8;

}  // namespace

Replica::Replica(ReplicaOwner& owner, LaneContext& lane, raft::Group& group, ShardState state)
    : owner_(owner),
      lane_(lane),
      group_(group),
      shard_(group.get_shard_id()),
      store_(lane, shard_, std::move(state)) {}

Replica::~Replica() {
  if (leadership_) leadership_->detach_from_group();
  owner_.on_replica_closed(shard_);
}

std::optional<Replica::PendingDigest> Replica::find_digest(LogIndex index) const {
  const auto digest = digests_.find(index);
  if (digest == digests_.end()) return std::nullopt;
  return digest->second;
}

void Replica::apply_entry(LogIndex index, const Bytes& payload) {
  const bool is_marker = has_command_kind(payload.get_view(), CommandKind::kDigestMarker);
  store_.apply_entry(index, is_marker ? std::string_view() : payload.get_view());
  if (is_marker) start_digest(index);
  if (leadership_) leadership_->advance_applied_index(index);
}

void Replica::on_leadership_gained(Term term) {
  leadership_ = std::make_shared<Leadership>(lane_, group_, term, store_.get_applied_rows());
  leadership_->advance_applied_index(store_.get_state().applied_index);
  owner_.on_leadership_changed(leadership_);
}

void Replica::on_commit(LogIndex index) {
  if (leadership_) leadership_->advance_commit_index(index);
}

void Replica::on_leadership_lost() {
  const std::shared_ptr<Leadership> leadership = std::exchange(leadership_, nullptr);
  leadership->end_leadership();
  owner_.on_leadership_changed(leadership);
}

Task<Result<std::unique_ptr<raft::SnapshotReader>>> Replica::open_snapshot() {
  ShardImage image = co_await store_.capture_image().take_value();
  co_return std::make_unique<ImageReader>(lane_, std::move(image));
}

void Replica::start_digest(LogIndex index) {
  digest_tasks_.spawn_task(compute_digest(store_.capture_image(), digests_[index]));
  if (digests_.size() > kRetainedDigestCount) digests_.erase(digests_.begin());
}

Task<> Replica::compute_digest(Future<ShardImage> image, PendingDigest digest) {
  ImageReader reader(lane_, co_await image.take_value());
  digest.set_value(co_await reader.compute_digest());
}

}  // namespace reelfs::storage
