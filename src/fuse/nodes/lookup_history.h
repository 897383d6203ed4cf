// The kernel looks up the names of a rename or an rmdir first, and then acts on what it has found.
// That is wrong if another client changes a name in between:
// - If both names of a rename give one node, it returns success and sends no request, so two
//   callers win the same rename.
// - After a success it marks the directory that it found as dead, although the cluster may have
//   deleted another one. Every later call in that directory then fails with ENOENT.
// - After a rename it moves the directory that it found, although the cluster may have moved
//   another one. NodeTable must record the kernel's move.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "fuse/caller/system_call.h"
#include "fuse/nodes/node_table.h"
#include "protocol/permissions.h"
#include "runtime/task.h"

namespace reelfs::fuse {

// What the reply to the lookup of a directory has carried; see moved_directory.h.
enum class DirectoryReply : uint8_t { kNodeInPlace, kRefusedNode, kRetry };

// The last lookups of two different names by one thread.
struct RecentLookups {
  struct Lookup {
    KernelName name;
    // InodeId() if the lookup failed.
    InodeId inode;
    // Nothing for other types and for aliases.
    std::optional<DirectoryReply> directory_reply;
    // It directly follows a lookup of another name, as that of a rename's destination does.
    bool is_second_name = false;
    // A getattr has followed it, so it is not the source of a rename that lacks its destination.
    bool precedes_getattr = false;
    // True if it was answered with kRetry and is known to be the last of its system call.
    bool ends_call = false;
    // Of a directory, until take_rename_permissions.
    std::optional<Permissions> permissions;
    // The error that kRefusedNode has deferred.
    ErrorCode refusal = ErrorCode::kAccessDenied;
  };

  void add_lookup(Lookup lookup);
  // Returns `name` with the result of its lookup.
  [[nodiscard]] ResolvedName resolve_name(KernelName name) const;
  // Returns what the lookup of `name` has found, or InodeId().
  [[nodiscard]] InodeId find_inode(const KernelName& name) const {
    if (last.name == name) return last.inode;
    return previous.name == name ? previous.inode : InodeId();
  }

  Lookup last;
  Lookup previous;
};

class LookupHistory {
 public:
  // The cluster has answered the thread's current lookup with kNotFound.
  void record_miss(pid_t thread_id, const KernelName& name) {
    obtain_thread(thread_id).missing_name = name;
  }
  // True if `name` was missing earlier in the same system call. The kernel repeats the lookup after
  // it has dropped a dentry, and every path walk begins with a getattr.
  [[nodiscard]] bool repeats_miss(pid_t thread_id, const KernelName& name) {
    return obtain_thread(thread_id).missing_name == name;
  }
  // Returns true if the reply must carry an alias: a node that nothing else refers to.
  Task<bool> record_lookup(pid_t thread_id, const KernelName& name, const Attributes& attributes);
  void record_failed_lookup(pid_t thread_id, const KernelName& name) {
    obtain_thread(thread_id).add_lookup({name});
  }
  [[nodiscard]] KernelNodeId get_last_parent(pid_t thread_id) {
    return obtain_thread(thread_id).lookups.last.name.parent;
  }
  // True if the thread's last two lookups have followed each other directly, as those of a rename
  // do.
  [[nodiscard]] bool has_looked_up_two_names(pid_t thread_id) {
    return obtain_thread(thread_id).lookups.last.is_second_name;
  }
  // Describes the reply to the thread's last lookup.
  void record_reply(pid_t thread_id, DirectoryReply reply, bool ends_call = false);
  void record_refusal(pid_t thread_id, ErrorCode code);
  // Returns that lookup once.
  std::optional<RecentLookups::Lookup> take_directory_lookup(pid_t thread_id);
  // Returns the lookups that preceded the thread's rename or removal, and forgets them.
  RecentLookups take_lookups(pid_t thread_id);
  // Must precede an ESTALE, after which the kernel repeats the system call once. That attempt finds
  // an alias under `name`, so it needs no condition. Its parent directory may be another one.
  Task<> begin_retry(pid_t thread_id, std::string name);
  // Like begin_retry, for a create that has found a symbolic link or a special file at `name`.
  Task<> begin_create_retry(pid_t thread_id, KernelName name, Attributes attributes);
  // Returns that entry during the repeated attempt. It has existed during the call, and another
  // create could fail with a second ESTALE.
  std::optional<Attributes> find_create_conflict(pid_t thread_id, const KernelName& name);
  // Like begin_retry, for a `call` that the kernel is repeating after the ESTALE of `lookup`.
  void record_retry(pid_t thread_id, SystemCall call, const RecentLookups::Lookup& lookup);
  // Called when the thread has found a directory at `name`. If that has ended the repeated call,
  // the next one is a first attempt, even with the same arguments.
  void end_retry_at(pid_t thread_id, const KernelName& name);
  // True if another ESTALE could reach the program.
  [[nodiscard]] bool is_retried_call(pid_t thread_id, const SystemCall& call);
  // True if two getattrs of one node have directly preceded the thread's current lookup.
  [[nodiscard]] bool follows_repeated_getattr(pid_t thread_id) {
    return obtain_thread(thread_id).has_repeated_getattr;
  }
  // Returns what the thread has found by a lookup of another name than `destination`, if no getattr
  // has followed that. Otherwise it returns InodeId().
  [[nodiscard]] InodeId find_rename_source(pid_t thread_id, const KernelName& destination);
  // If `call` is a rename that has found the directory `inode` under one of its two names, returns
  // the permissions of that lookup, once. Later ones could be from after the directory has left.
  std::optional<Permissions> take_rename_permissions(pid_t thread_id, const SystemCall& call,
                                                     InodeId inode);
  // Inspects the thread once for a getattr and the lookups that follow it.
  Task<SystemCall> obtain_system_call(pid_t thread_id);
  // Ends the caller's retry, unless the kernel's `request` can be part of a path walk.
  void record_request(const char* request);

 private:
  struct CreateConflict {
    // Returns false if a getattr of `node` may belong to a later call, which starts at the same
    // node.
    bool record_getattr(KernelNodeId node);

    KernelName name;
    Attributes attributes;
    KernelNodeId start_node;
    int start_getattr_count = 0;
  };
  struct Retry {
    std::string name;
    // The kernel can end the attempt without a request, so a later call must be recognized.
    SystemCall system_call;
    std::optional<KernelName> last_component;
    std::unique_ptr<CreateConflict> conflict;
  };
  struct ThreadState {
    void add_lookup(RecentLookups::Lookup lookup);

    RecentLookups lookups;
    std::optional<KernelName> missing_name;
    std::optional<Retry> retry;
    std::optional<SystemCall> system_call;
    // The last rename that has found a directory.
    SystemCall rename_call;
    bool has_directory_lookup = false;
    // The node of the thread's last request, if that was a getattr.
    std::optional<KernelNodeId> last_getattr_node;
    bool has_repeated_getattr = false;
    // Each step of a path walk begins with a getattr, so only a rename looks up two names in a row.
    uint32_t names_since_getattr = 0;
  };

  // The results are valid until the next call of obtain_thread.
  ThreadState* find_thread(pid_t thread_id);
  ThreadState& obtain_thread(pid_t thread_id);

  // Two generations bound the memory that exited threads occupy.
  absl::flat_hash_map<pid_t, ThreadState> current_threads_;
  absl::flat_hash_map<pid_t, ThreadState> older_threads_;
};

}  // namespace reelfs::fuse
