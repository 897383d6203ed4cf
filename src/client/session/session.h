#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/cache/metadata_cache.h"
#include "client/client.h"
#include "client/file/lost_writes.h"
#include "client/file/open_file.h"
#include "client/session/cancelled_mutations.h"
#include "client/session/report_tracker.h"
#include "client/session/slot_table.h"
#include "protocol/inode_operations.h"
#include "protocol/namespace_operations.h"

namespace reelfs::client {

// Runs before a lock on the inode is released or downgraded, to pass on writes that the session has
// not received yet.
using LockReleaseHandler = std::function<Task<>(InodeId)>;
// Runs when the session ends with a granted lock whose release the shard has not confirmed.
using LockLossHandler = std::function<void(const Session&)>;

// What spares an open the search for the file's export. See OpenRequest.
struct OpenHints {
  // Without it, the servers check that the file is still in the client's export.
  bool may_use_cache = true;
  std::optional<EntryName> found_entry;
  std::optional<OpenToken> earlier_token;
};

// A client's identity in the cluster: its exactly-once mutations, open files and locks.
//
// Calls wait through any failover and never return a transient error. Any number may run at once.
// kSessionExpired is final for the session, and leaves the outcome of that mutation unknown, as
// does cancelling a call; see CancelledMutations. A session must outlive its files, directory
// readers and calls.
class Session {
 public:
  // Returns a transient error only after `timeout`. A successor of an expired session shares its
  // `lost_writes`.
  static Task<Result<std::unique_ptr<Session>>> create_session(
      Client& client, std::optional<Duration> timeout = std::nullopt,
      std::shared_ptr<LostWrites> lost_writes = std::make_shared<LostWrites>());

  // Continues the session `id` of another process; see AdoptSessionRequest.
  // Its state must be loaded before start_keep_alives and before any call.
  static Task<Result<std::unique_ptr<Session>>> adopt_session(
      Client& client, SessionId id, Capability capability, Duration timeout,
      std::shared_ptr<LostWrites> lost_writes);
  void start_keep_alives() { scope_.spawn_task(send_keep_alives(keep_alive_interval_)); }
  // Returns true if no write is buffered, and no mutation or release is running or due. Otherwise
  // it starts those that are waiting.
  bool try_finish_changes();
  // Ends the use of a session that another process has adopted.
  void abandon_session() { mark_ended(); }

  ~Session() { client_.get_capabilities().forget_session(id_); }

  // Flushes buffered writes, then ends the session, which releases its locks. `timeout` limits the
  // second step. A session that is destroyed without this expires like that of a crashed client.
  // Also fails if one of those writes does.
  Task<Status> close_session(std::optional<Duration> timeout = std::nullopt);

  // Sends one keep-alive now, in addition to the periodic ones.
  Task<Status> renew_session(Duration timeout);
  // Updates squashes_root, if the export can have changed it and it is older than a lease.
  Task<Status> refresh_root_squashing();

  Task<Result<Attributes>> lookup_entry(Credentials credentials, EntryName entry,
                                        LookupDetail detail = LookupDetail::kCurrentAttributes);
  // See MetadataCache::find_entry_without_groups.
  std::optional<Result<Attributes>> find_entry_without_groups(Credentials credentials,
                                                              EntryName entry, LookupDetail detail,
                                                              SearchVerifier is_search_verified);
  Task<Status> check_access(Credentials credentials, InodeId inode, uint8_t access_mask);
  // Returns one page of a listing; see DirectoryReader.
  Task<Result<ReadDirectoryResponse>> read_directory(ReadDirectoryRequest request);
  // The size includes this session's buffered writes; the times do not.
  Task<Result<Attributes>> get_attributes(InodeId inode);
  // True if get_attributes would send no request now.
  bool has_cached_attributes(InodeId inode) { return cache_.has_attributes(inode); }
  // Returns the newest attributes that the session has seen of a file that it holds open.
  [[nodiscard]] std::optional<Attributes> find_open_attributes(InodeId inode) const;
  // Unlike get_attributes, this is answered from the cache while files are added and removed.
  // Returns kStaleInode for a removed directory.
  Task<Result<Permissions>> get_directory_permissions(InodeId directory);
  // Flushes the inode's buffered writes first.
  Task<Result<Attributes>> set_attributes(SetAttributesRequest request);
  // For an open file that had none and is unchanged, this needs only its cached attributes.
  Task<Result<std::vector<std::string>>> list_extended_attributes(
      Credentials credentials, InodeId inode, std::optional<OpenToken> open_proof = std::nullopt);
  Task<Result<Attributes>> create_directory(Credentials credentials, EntryName entry,
                                            uint16_t mode = 0755);
  // Creates an entry of any type without opening it.
  Task<Result<Attributes>> create_entry(CreateRequest request);
  Task<Result<Attributes>> link_inode(Credentials credentials, InodeId inode, EntryName entry);
  Task<Status> remove_entry(Credentials credentials, EntryName entry,
                            RemoveKind kind = RemoveKind::kFile);
  Task<Status> rename_entry(Credentials credentials, EntryName source, EntryName destination,
                            RenameMode mode = RenameMode::kReplace);
  Task<Result<std::string>> read_symlink(InodeId inode);

  Task<Result<std::unique_ptr<OpenFile>>> open_file(Credentials credentials, InodeId inode,
                                                    OpenOptions options = {}, OpenHints hints = {});
  // Has no effect unless the client is below an export, and the cluster accepts hints.
  void add_open_hints(OpenRequest& request, OpenHints hints) const;
  // Looks `entry` up and opens it. A concurrent replacement of the entry causes no error.
  Task<Result<std::unique_ptr<OpenFile>>> open_entry(Credentials credentials, EntryName entry,
                                                     OpenOptions options = {});
  // Creates and opens a regular file. Without is_exclusive it opens an existing one.
  Task<Result<std::unique_ptr<OpenFile>>> create_file(Credentials credentials, EntryName entry,
                                                      CreateFileOptions options = {});
  // Waits until the writes that this session has buffered for `inode` are committed or have failed.
  // A failure is recorded in get_lost_writes().
  Task<> flush_inode(InodeId inode);
  // Commits what a lock on `inode` may have protected since `lock_time`.
  Task<> prepare_lock_release(InodeId inode, TimePoint lock_time);
  void set_lock_release_handler(LockReleaseHandler handler) {
    on_lock_release_ = std::move(handler);
  }
  void set_lock_loss_handler(LockLossHandler handler) { on_lock_loss_ = std::move(handler); }
  // Keeps `inode` from being reclaimed while the result exists, without opening it. See
  // OpenOptions::round_count_before_lookup.
  std::shared_ptr<OpenInode> hold_found_inode(InodeId inode,
                                              std::optional<RoundCount> round_count_before_lookup);
  // Releases the byte-range locks of `owner` on `inode`, as closing any descriptor does in POSIX.
  // Sends nothing if it has none.
  Task<Status> release_owner_locks(InodeId inode, LockOwnerId owner);

  // Sends any request of src/protocol, and assigns the RequestId of a mutation. Use it for the
  // operations that have no method above; it does not take buffered writes into account.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request);
  // Like call, but sends the request once, to the node at `address`. After a transient error the
  // outcome of a mutation stays unknown.
  template <typename Request>
  Task<Result<typename Request::Response>> call_node(std::string address, Request request,
                                                     Duration timeout);

  // Like call, but tries the node at `holder_address` first.
  Task<Result<ReadResponse>> read_from_node(std::string holder_address, ReadRequest request);

  [[nodiscard]] SessionId get_id() const { return id_; }
  [[nodiscard]] bool squashes_root() const { return squashes_root_; }
  // False once refresh_root_squashing has found that the credential has no export.
  [[nodiscard]] bool may_have_export() const { return squashing_expiry_ != TimePoint::max(); }
  // True once the session is known to have expired, or was closed.
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  Task<> wait_until_ended();
  // When the last successful keep-alive was sent.
  [[nodiscard]] TimePoint get_renewal_time() const { return renewal_time_; }
  // Returns kSessionExpired if has_ended().
  [[nodiscard]] Status check_not_ended() const;
  // Fails with kTooManyOpenFiles unless the session may hold `inode`, or with InodeId() a new one.
  [[nodiscard]] Status check_inode_capacity(InodeId inode) const;
  [[nodiscard]] bool is_inode_open(InodeId inode) const { return open_inodes_.contains(inode); }
  // See OpenOptions::round_count_before_lookup.
  [[nodiscard]] RoundCount get_round_count() const { return reports_.get_round_count(); }
  [[nodiscard]] const std::string& get_current_address() {
    return client_.get_current_address(route_);
  }
  [[nodiscard]] MetadataCache& get_cache() { return cache_; }
  [[nodiscard]] LostWrites& get_lost_writes() const { return *lost_writes_; }
  [[nodiscard]] Client& get_client() const { return client_; }

  void transfer_state(auto& archive);
  // The loaded inodes are held only while the result exists.
  [[nodiscard]] std::vector<std::shared_ptr<OpenInode>> transfer_inodes(auto& archive);

 private:
  friend class OpenInode;

  Session(Client& client, Route route, SessionId id);

  // Flushes the inodes that were written at or after `time`, and returns them.
  Task<std::vector<std::shared_ptr<OpenInode>>> flush_writes_since(TimePoint time);
  // Returns SetAttributesRequest::open_proof, if this session has the file open below an export.
  Task<std::optional<OpenToken>> find_open_proof(InodeId inode);
  void mark_ended();
  Task<> send_keep_alives(Duration interval);
  std::shared_ptr<OpenInode> hold_inode(InodeId inode);
  [[nodiscard]] std::shared_ptr<OpenInode> find_open_inode(InodeId inode) const;
  Result<Attributes> merge_local_state(Result<Attributes> attributes) const;

  Client& client_;
  Route route_;
  SessionId id_;
  bool has_ended_ = false;
  WaitList end_waiters_;
  std::shared_ptr<LostWrites> lost_writes_;
  LockReleaseHandler on_lock_release_;
  LockLossHandler on_lock_loss_;
  Duration keep_alive_interval_{};
  TimePoint renewal_time_;
  // The cache checks permissions, so it needs the ids that the server would use.
  bool squashes_root_ = false;
  TimePoint squashing_expiry_ = TimePoint::min();
  SlotTable slots_;
  CancelledMutations cancelled_mutations_{client_, route_};
  ReportTracker reports_;
  MetadataCache cache_{client_, route_};
  // The held inodes. Each removes itself when its last file, open request and write is gone.
  absl::btree_map<InodeId, OpenInode*> open_inodes_;
  TaskScope scope_;
};

template <typename Request>
Task<Result<typename Request::Response>> Session::call(Request request) {
  std::optional<SlotTable::Lease> slot;
  std::optional<CancelledMutations::Guard> guard;
  if constexpr (requires { request.open_proof; }) {
    if (needs_export_check(request) && !request.open_proof)
      request.open_proof = co_await find_open_proof(request.inode);
  }
  if constexpr (Mutation<Request>) {
    if (!cancelled_mutations_.is_empty()) {
      co_await cancelled_mutations_.wait_for_fences(MutationTargets::collect_from(request));
    }
    slot.emplace(slots_, co_await slots_.wait_for_slot());
    request.id = slot->get_request_id(id_);
    if constexpr (requires { request.entry; }) {
      while (WaitList* waiters = client_.get_router().try_admit_mutation(request.entry.directory))
        co_await waiters->wait();
      request.id.prior_owner =
          client_.get_router().locate_entry(request.entry, /*is_mutation=*/true);
    }
  }
  CO_RETURN_IF_ERROR(check_not_ended());
  std::optional<Request> root_mutation;
  if constexpr (Mutation<Request>) {
    guard.emplace(cancelled_mutations_, request.id, MutationTargets::collect_from(request));
    client_.get_capabilities().attach_capabilities(request);
    if (find_root_capability(request) != Capability()) root_mutation = request;
  }
  auto reply = co_await client_.call(route_, std::move(request));
  if (slot) slot->mark_answered();
  if (guard) guard->mark_answered();
  if (has_error(reply, ErrorCode::kSessionExpired)) mark_ended();
  if constexpr (Mutation<Request>) {
    // If the export has another root now, the former one has recorded that no copy has run.
    if (root_mutation && has_error(reply, ErrorCode::kStaleInode)) {
      slot.reset();
      const auto root = co_await client_.call(route_, GetAttributesRequest{kRootInode});
      if (root && root->capability != find_root_capability(*root_mutation))
        co_return co_await call(std::move(*root_mutation));
    }
  }
  co_return reply;
}

template <typename Request>
Task<Result<typename Request::Response>> Session::call_node(std::string address, Request request,
                                                            Duration timeout) {
  std::optional<SlotTable::Lease> slot;
  if constexpr (Mutation<Request>) {
    slot.emplace(slots_, co_await slots_.wait_for_slot());
    request.id = slot->get_request_id(id_);
  }
  auto reply = co_await client_.call_node(address, std::move(request), timeout);
  if (reply) client_.get_capabilities().record_capabilities(*reply);
  co_return reply;
}

}  // namespace reelfs::client
