// The kernel looks up the names of a rename or an rmdir first, and then acts on what it has found.
// That is wrong if another client changes a name in between:
// - If both names of a rename give one node, it returns success and sends no request, so two
//   callers win the same rename.
// - After a success it marks the directory that it found as dead, although the cluster may have
//   deleted another one. Every later call in that directory then fails with ENOENT.
// - After a rename it moves the directory that it found, although the cluster may have moved
//   another one. NodeTable must record the kernel's move.
//
// A request does not identify its system call. Each step of a path walk begins with a getattr, but
// only in a directory without an attribute timeout. So a lookup is known to continue the call of
// the thread's previous request only if its directory has had no such timeout since that request.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>

#include "fuse/caller/system_call.h"
#include "fuse/nodes/fill_history.h"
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
    KernelTime time;
    // The kernel stack has shown that it is the last component of a path of a rename.
    bool is_rename_name = false;
    // The kernel may have been repeating the call after ESTALE, and then uses no entry timeout.
    bool is_in_retry = false;
    // It directly follows a lookup of another name, as that of a rename's destination does.
    bool is_second_name = false;
    // A step of a walk has followed it, so it is not the source of a rename that is incomplete.
    bool precedes_walk = false;
    // True if it was answered with kRetry and is known to be the last of its system call.
    bool ends_call = false;
    // Of a directory, until take_rename_permissions.
    std::optional<Permissions> permissions;
    // The error that kRefusedNode has deferred.
    ErrorCode refusal = ErrorCode::kAccessDenied;
    // Only of a file with several links.
    std::optional<uint64_t> change_counter;

    void transfer_state(auto& archive);
  };

  void add_lookup(Lookup lookup);
  [[nodiscard]] const Lookup* find_lookup(const KernelName& name) const {
    if (last.name == name) return &last;
    return previous.name == name ? &previous : nullptr;
  }
  // Returns `name` with the result of its lookup.
  [[nodiscard]] ResolvedName resolve_name(KernelName name) const;
  // Returns what the lookup of `name` has found, or InodeId().
  [[nodiscard]] InodeId find_inode(const KernelName& name) const {
    const Lookup* lookup = find_lookup(name);
    return lookup != nullptr ? lookup->inode : InodeId();
  }

  Lookup last;
  Lookup previous;

  void transfer_state(auto& archive);
};

// See open_retry.h.
struct AdmittedFile {
  InodeId inode;
  OpenToken token;
  // See SystemCall::get_description.
  std::string call_description;
};

class LookupHistory {
 public:
  LookupHistory(NodeTable& nodes, const FillHistory& fills) : nodes_(nodes), fills_(fills) {}

  // The cluster has answered the thread's current lookup with kNotFound.
  void record_miss(pid_t thread_id, const KernelName& name) {
    obtain_thread(thread_id).missing_name = name;
  }
  // True if `name` was missing earlier in the same system call. The kernel repeats the lookup after
  // it has dropped a dentry.
  [[nodiscard]] bool repeats_miss(pid_t thread_id, const KernelName& name) {
    return obtain_thread(thread_id).missing_name == name;
  }
  // Returns true if the reply must carry an alias: a node that nothing else refers to.
  Task<bool> record_lookup(pid_t thread_id, const KernelName& name, const Attributes& attributes);
  // If the thread's last two lookups have found two links of one file with equal change counters,
  // returns the name of the first.
  [[nodiscard]] std::optional<KernelName> find_other_link(pid_t thread_id);
  void record_failed_lookup(pid_t thread_id, const KernelName& name) {
    obtain_thread(thread_id).add_lookup({name});
  }
  // The lookup has failed with an error that says nothing about the name, and has ended the call.
  void forget_lookups(pid_t thread_id) { obtain_thread(thread_id).lookups = {}; }
  // True if the thread's last lookup is known to hold the locks of a rename.
  [[nodiscard]] bool has_found_rename_name(pid_t thread_id) {
    return obtain_thread(thread_id).lookups.last.is_rename_name;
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
  // Returns what the thread's rename or removal has found under `names`, by lookups or in the
  // kernel's cache, and forgets its lookups. Returns nothing if a running fill makes that
  // ambiguous.
  std::optional<RecentLookups> take_lookups(pid_t thread_id,
                                            std::initializer_list<const KernelName*> names);
  // Must precede an ESTALE, after which the kernel repeats the system call once. That attempt finds
  // an alias under `name`, so it needs no condition. Its parent directory may be another one.
  Task<> begin_retry(pid_t thread_id, std::string name);
  // Like begin_retry, for a create that has found a symbolic link or a special file at `name`. No
  // directory may have an attribute timeout from now until `end_time`.
  Task<> begin_create_retry(pid_t thread_id, KernelName name, Attributes attributes,
                            KernelTime end_time);
  // Returns that entry once, during the repeated attempt. It has existed during the call, and
  // another create could fail with a second ESTALE. That attempt can end without another request.
  std::optional<Attributes> find_create_conflict(pid_t thread_id, const KernelName& name);
  // Like begin_retry, for a call that needs an open token with the rights `access_mask`.
  Task<> begin_open_retry(pid_t thread_id, uint8_t access_mask);
  // Returns that mask during the repeated attempt.
  Task<std::optional<uint8_t>> find_repeated_open(pid_t thread_id);
  // The thread's current request is the last one of its system call.
  void end_retry(pid_t thread_id) { obtain_thread(thread_id).retry.reset(); }
  std::optional<AdmittedFile> exchange_admitted_file(pid_t thread_id,
                                                     std::optional<AdmittedFile> file) {
    return std::exchange(obtain_thread(thread_id).admitted_file, std::move(file));
  }
  // If the thread's last lookup of a regular file has found `inode` for a call with
  // SystemCall::links_by_name, returns its name once.
  std::optional<KernelName> take_link_source(pid_t thread_id, InodeId inode);
  // Like begin_retry, for a `call` that the kernel is repeating after the ESTALE of `lookup`.
  void record_retry(pid_t thread_id, SystemCall call, const RecentLookups::Lookup& lookup);
  // Returns the directory of that lookup once, during the repeated call, and otherwise InodeId().
  InodeId take_moved_directory(pid_t thread_id);
  // Called when the thread has found a directory at `name`. If that has ended the repeated call,
  // the next one is a first attempt, even with the same arguments.
  void end_retry_at(pid_t thread_id, const KernelName& name);
  // True if another ESTALE could reach the program.
  [[nodiscard]] bool is_retried_call(pid_t thread_id, const SystemCall& call);
  // The thread's current getattr checks its right to create a file in the directory `id`.
  void record_create_check(pid_t thread_id, KernelNodeId id) {
    obtain_thread(thread_id).checked_directory = id;
  }
  // True if that check has directly preceded the thread's current lookup in `id`.
  [[nodiscard]] bool follows_create_check(pid_t thread_id, KernelNodeId id) {
    return obtain_thread(thread_id).checked_directory == id;
  }
  // Returns what the thread's current rename is known to have found by a lookup of another name
  // than `destination`, unless that can be a link of the same file. Otherwise returns InodeId().
  [[nodiscard]] InodeId find_rename_source(pid_t thread_id, const KernelName& destination);
  // If `call` is a rename that has found the directory `inode` under one of its two names, returns
  // the permissions of that lookup, once. Later ones could be from after the directory has left.
  std::optional<Permissions> take_rename_permissions(pid_t thread_id, const SystemCall& call,
                                                     InodeId inode);
  // Inspects the thread once for a getattr and the lookups that follow it.
  Task<SystemCall> obtain_system_call(pid_t thread_id);
  // Ends the caller's retry, unless the kernel's `request` can be part of a path walk.
  void record_request(const char* request);

  void transfer_state(auto& archive);

 private:
  struct CreateConflict {
    // Returns false if a getattr of `node` may belong to a later call, which starts at the same
    // node.
    bool record_getattr(KernelNodeId node);

    KernelName name;
    Attributes attributes;
    KernelTime end_time;
    KernelNodeId start_node;
    int start_getattr_count = 0;

    void transfer_state(auto& archive);
  };
  struct Retry {
    std::string name;
    // The kernel can end the attempt without a request, so a later call must be recognized.
    SystemCall system_call;
    std::optional<KernelName> last_component;
    InodeId moved_directory;
    std::unique_ptr<CreateConflict> conflict;
    uint8_t open_access_mask = 0;
    bool needs_open_token = false;

    void transfer_state(auto& archive);
  };
  struct ThreadState {
    void add_lookup(RecentLookups::Lookup lookup);
    void begin_walk_step();

    RecentLookups lookups;
    std::optional<KernelName> missing_name;
    std::optional<Retry> retry;
    std::optional<SystemCall> system_call;
    // The last rename that has found a directory.
    SystemCall rename_call;
    bool has_directory_lookup = false;
    KernelTime last_request_time = KernelTime::min();
    // The current request is a lookup that is known to belong to the call of the previous one.
    bool continues_call = false;
    std::optional<KernelNodeId> checked_directory;
    std::optional<AdmittedFile> admitted_file;
    KernelName link_source_name;
    InodeId link_source_inode;
    // The names since the last step of a path walk. Only a rename has two.
    uint32_t consecutive_name_count = 0;

    void transfer_state(auto& archive);
  };

  // True if the kernel may have taken the source of a rename from its cache, and would find the
  // same node at `name`.
  [[nodiscard]] bool may_equal_cached_source(const KernelName& name, InodeId inode,
                                             bool is_revalidation);

  // The results are valid until the next call of obtain_thread.
  ThreadState* find_thread(pid_t thread_id);
  ThreadState& obtain_thread(pid_t thread_id);

  NodeTable& nodes_;
  const FillHistory& fills_;
  // Two generations bound the memory that exited threads occupy.
  absl::flat_hash_map<pid_t, ThreadState> current_threads_;
  absl::flat_hash_map<pid_t, ThreadState> older_threads_;
};

}  // namespace reelfs::fuse
