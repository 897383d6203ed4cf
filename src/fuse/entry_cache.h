// Decides which names the kernel caches, and expires them after their recall; cache_barrier.h has
// the rules. An expiry waits for the directory's lock, which the change that caused the recall may
// hold. So the recall is acknowledged at once, and only path walks through that directory wait.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/node_table.h"
#include "fuse/system_call.h"
#include "protocol/leased_values.h"
#include "runtime/future.h"

namespace reelfs::fuse {

struct MountState;
class Request;

class EntryCache {
 public:
  explicit EntryCache(MountState& state) : state_(state) {}

  // Must be called when a lookup has found the directory `inode` at `name`. Returns true if the
  // kernel would move a cached name there. The lookup must then be repeated.
  bool follow_directory(const KernelName& name, InodeId inode);
  // Must precede the reply to a lookup of `name`, whatever its result.
  Task<> validate_lookup(Request& request, const KernelName& name);
  // Must directly precede a reply that carries the node `id` for `name`. Returns the name's
  // timeout.
  Duration record_reply(const Request& request, const KernelName& name, KernelNodeId id);
  // True if the lookup of `name`, which has found `inode`, may be that of a rename's destination,
  // and the kernel may have found the same node under the cached name of the source.
  Task<bool> may_repeat_rename_source(Request& request, const KernelName& name, InodeId inode);

  // Returns false if the kernel may have cached `name` in any directory. Otherwise it caches no
  // such name until the thread's next lookup.
  bool try_require_lookup(pid_t thread_id, const std::string& name);

  // A rename would move a name's timeout to a name that is not leased. Returns false if the
  // rename's caller has not looked `name` up; its next attempt will. `inode` is what it has found.
  bool release_for_rename(pid_t thread_id, const KernelName& name, InodeId inode);
  // Returns the inode that the thread has found under `name` without a lookup, if any.
  [[nodiscard]] std::optional<InodeId> find_cached_inode(pid_t thread_id, const KernelName& name);

  // Waits until a path walk can use no name in the directory `id` that has changed.
  Task<> wait_for_recalled_names(Request& request, KernelNodeId id, const SystemCall& call);
  // `id` is the node of key.directory.
  void handle_recall(KernelNodeId id, const LeaseKey& key, const LeasedValues& values);
  void recall_all_names();
  void forget_node(KernelNodeId id);

  [[nodiscard]] bool has_node(KernelNodeId id) const { return names_.contains(id); }
  [[nodiscard]] bool has_recalled_names(KernelNodeId id) const { return expiries_.contains(id); }
  [[nodiscard]] std::vector<KernelNodeId> list_children(KernelNodeId id) const;

 private:
  enum class EntryState : uint8_t { kLeased, kRecalled, kExpiring };

  struct Entry {
    KernelNodeId node;
    InodeId inode;
    EntryState state = EntryState::kLeased;
    // Each has a reply with a timeout, which it may not have processed yet.
    std::vector<pid_t> thread_ids;
    // Each has cleared the timeout by a later lookup, after which none was granted.
    std::vector<pid_t> clearing_thread_ids;
  };
  using Entries = absl::flat_hash_map<std::string, Entry>;
  struct Expiry {
    Future<bool> completion;
    TimePoint start_time;
  };

  [[nodiscard]] Entry* find_entry(const KernelName& name);
  Entry& obtain_entry(const KernelName& name, KernelNodeId id, InodeId inode);
  void erase_entry(const KernelName& name);
  // Returns the leased target of `name`, if the kernel may cache that name.
  [[nodiscard]] std::optional<Attributes> find_cacheable_target(const Request& request,
                                                                const KernelName& name);
  void mark_movable(std::optional<KernelNodeId> id);
  void recall_entry(KernelNodeId parent, Entry& entry);
  Task<> expire_recalled_names(KernelNodeId parent);
  Task<bool> verify_recalled_names(Request& request, KernelNodeId parent, Future<bool> expiry);

  MountState& state_;
  // By parent.
  absl::flat_hash_map<KernelNodeId, Entries> directories_;
  absl::flat_hash_map<KernelNodeId, Expiry> expiries_;
  // A node has at most one cached name.
  absl::flat_hash_map<KernelNodeId, KernelName> names_;
  // Over all directories.
  absl::flat_hash_map<std::string, size_t> entry_counts_by_name_;
  absl::flat_hash_map<pid_t, std::string> required_lookups_;
  // wait_for_recalled_names needs the stack of each caller.
  bool has_recognized_path_walk_ = false;
  bool has_invisible_caller_ = false;
};

}  // namespace reelfs::fuse
