#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <string_view>
#include <utility>

#include "fuse/mount_state.h"

namespace reelfs::fuse {

// One request of the kernel. An operation answers it with a reply function, or returns an error,
// or returns success to send an empty reply. Destroying an unanswered request fails it.
//
// No reply has an entry or attribute timeout. The kernel applies a reply whenever its caller next
// runs, which the daemon cannot observe, so a timeout could start after its invalidation.
class Request {
 public:
  Request(MountState& state, fuse_req_t handle) : state_(state), handle_(handle) {
    state_.file_synchronizer.record_request(state_.kernel.get_request());
  }
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  ~Request();

  [[nodiscard]] MountState& get_state() const { return state_; }
  // The session that was live when the operation started.
  [[nodiscard]] const std::shared_ptr<client::Session>& get_session() const { return session_; }
  void set_session(std::shared_ptr<client::Session> session);
  // Obtains the session if there is none, and the groups of a caller that is not visible. It must
  // be started during the request's dispatch.
  Task<Status> prepare_operation();
  void reply_with_status(uint32_t opcode, const Status& status);

  // Omits the supplementary groups, whose reading costs more than a cached lookup.
  [[nodiscard]] Credentials get_primary_credentials() const;
  // Reads the groups of a visible caller. It must have succeeded before a reply depends on them.
  // A caller that /proc hides gets those of the name service.
  Task<Status> load_groups();
  // True if every request of `opcode` by this caller needs load_groups.
  [[nodiscard]] bool requires_groups(uint32_t opcode) const;
  [[nodiscard]] Credentials read_credentials() const;
  [[nodiscard]] pid_t get_thread_id() const { return fuse_req_ctx(handle_)->pid; }
  [[nodiscard]] FenceEpoch get_fence_epoch() const { return fence_epoch_; }
  // 0 unless the request creates an inode.
  [[nodiscard]] mode_t get_umask() const { return fuse_req_ctx(handle_)->umask & ACCESSPERMS; }
  [[nodiscard]] bool is_caller_visible() const { return is_thread_visible(get_thread_id()); }
  // True if the caller is known to have neither CAP_DAC_OVERRIDE nor CAP_DAC_READ_SEARCH.
  [[nodiscard]] bool lacks_search_capability() const;
  [[nodiscard]] InodeId get_inode(KernelNodeId node) const {
    return state_.nodes.get_node(node).inode;
  }
  [[nodiscard]] EntryName get_entry(const KernelName& name) const {
    return {get_inode(name.parent), name.name};
  }
  // Returns the open file of a handle. After a session expiry it opens the file again if the handle
  // has lost nothing, and fails otherwise.
  Task<Result<std::shared_ptr<SessionFile>>> obtain_file(HandleId id);

  // Records that the caller may keep the node `id` in use without a FUSE handle, and watches a
  // directory for moves.
  void record_hidden_reference(KernelNodeId id, WatchKind kind = WatchKind::kOtherReference) const;
  // Makes the reply to this lookup call record_hidden_reference for its node.
  void expect_hidden_reference(bool may_be_mount_point) {
    expects_hidden_reference_ = true;
    expects_mount_point_ = may_be_mount_point;
  }

  // Counts a lookup of an entry whose existence this request has observed. The caller must pass it
  // to the kernel or forget it.
  [[nodiscard]] fuse_entry_param register_entry(const KernelName& name,
                                                const Attributes& attributes) const;

  // Returns a future that is set after the reply.
  Future<bool> get_end() { return end_ ? *end_ : end_.emplace(); }
  [[nodiscard]] bool is_answered() const { return handle_ == nullptr; }
  [[nodiscard]] fuse_req_t get_handle() const { return handle_; }
  // Returns the handle for exactly one call of a fuse_reply function.
  [[nodiscard]] fuse_req_t take_handle() { return std::exchange(handle_, nullptr); }
  void reply_with_entry(const KernelName& name, const Attributes& attributes);
  // Like reply_with_entry, with a node that the kernel does not know yet.
  KernelNodeId reply_with_alias(const KernelName& name, const Attributes& attributes);
  // Like reply_with_entry, but `name` need not be a link.
  void reply_with_unlisted_entry(const KernelName& name, const Attributes& attributes);
  // Answers a lookup with the node `id`, whose location in the node table stays unchanged.
  void reply_with_node(KernelNodeId id, const Attributes& attributes);
  void reply_with_attributes(KernelNodeId id, const Attributes& attributes);
  // Fails with ENOMEM, the only error of a lookup after which every kernel keeps its dentry.
  void abort_lookup() { fuse_reply_err(take_handle(), ENOMEM); }
  // Answers a getattr of a reclaimed file that may be in use, and otherwise sends no reply.
  void try_reply_with_last_attributes(KernelNodeId id);
  void reply_with_data(std::string_view data);

 private:
  void send_entry(fuse_entry_param entry);

  MountState& state_;
  fuse_req_t handle_;
  BackgroundRequests::Registration registration_{state_.background_requests};
  FenceEpoch fence_epoch_ = state_.lost_locks.record_request(state_.kernel.get_request());
  std::shared_ptr<client::Session> session_;
  LinkObservation start_observation_;
  std::optional<std::vector<GroupId>> groups_;
  std::optional<Future<bool>> end_;
  mutable std::optional<bool> lacks_search_capability_;
  bool expects_mount_point_ = false;
  bool expects_hidden_reference_ = false;
};

// A removed directory is empty, so an operation on one of its names gives ENOENT, as it does in a
// local file system. Other operations return ESTALE, which makes the kernel walk the path again.
template <typename T>
Result<T> convert_stale_to_not_found(Result<T> result) {
  if (has_error(result, ErrorCode::kStaleInode)) return make_error(ErrorCode::kNotFound);
  return result;
}

}  // namespace reelfs::fuse
