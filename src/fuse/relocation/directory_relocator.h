// Moves the kernel's dentry of a directory to where the cluster has it. No notification does that,
// so a thread of the daemon looks the new path up. That moves the dentry only if the kernel's
// rename mutex and the old parent's lock are free. Otherwise the thread renames the old path to the
// new one, which waits for those locks, and the mount answers that rename without the cluster.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/result.h"
#include "fuse/nodes/node_table.h"
#include "fuse/relocation/directory_path.h"
#include "runtime/future.h"

namespace reelfs::fuse {

struct MountState;
class Request;

enum class RelocationScope : uint8_t {
  // A lookup has just put the directory's location into the node table.
  kDirectory,
  // The directory and its ancestors may have moved without the mount's knowledge.
  kPath,
};

class DirectoryRelocator {
 public:
  explicit DirectoryRelocator(MountState& state) : state_(state) {}

  // Moves the directory `inode` to its current location in the node table, or to a later one. It
  // asks the cluster for the path if that location does not suffice. It can need any lock of the
  // kernel, so only a request whose caller holds none may await the result.
  Future<RelocationOutcome> relocate_directory(InodeId inode,
                                               RelocationScope scope = RelocationScope::kPath);
  // The same for the node `id`. An alias gets a temporary name in the directory's current parent.
  Future<RelocationOutcome> relocate_node(KernelNodeId id,
                                          RelocationScope scope = RelocationScope::kPath);
  // Makes the kernel look up the path of the directory `inode`, and returns its node.
  Future<Result<KernelNodeId>> connect_directory(InodeId inode);
  // True if the kernel may not have applied the reply to a rename of `id` yet.
  [[nodiscard]] bool may_be_renamed(KernelNodeId id) const;
  // False if no walk is in the kernel, and none will be repeated because a lock was taken.
  [[nodiscard]] bool may_wait_for_lock() const;

  // The next two functions wait for no lock of the kernel, so every request may await them.
  // Moves the node into its expected parent under a temporary name. That is possible during a
  // lookup of its real name, whose reply then renames it without a lock.
  Task<bool> try_move_to_parent(KernelNodeId id);
  // Waits for the walks that may have moved the directory `inode`, but have not confirmed that yet.
  Task<> wait_for_confirmation(InodeId inode);

  // Sends the successful reply to a rename, after which the kernel moves the directories `ids`.
  void reply_to_rename(Request& request, std::vector<KernelNodeId> ids);
  // Must be called for each getattr of a directory.
  void record_getattr(pid_t thread_id, KernelNodeId id);
  // True if the thread is in a rename of the relocator, whose locks no signal can release.
  [[nodiscard]] bool is_renaming_thread(pid_t thread_id) const;
  // The lookups and renames of such a thread must be passed to the next two functions.
  [[nodiscard]] bool is_walking_thread(pid_t thread_id) const;
  static Task<Status> serve_lookup(Request& request, KernelName name);
  static Task<Status> serve_rename(Request& request, KernelName source, KernelName destination);

  void transfer_state(auto& archive);

 private:
  struct Walk;
  struct Relocation {
    Future<RelocationOutcome> outcome;
    RelocationScope scope = RelocationScope::kDirectory;
  };

  Task<> run_relocations(KernelNodeId id);
  Task<RelocationOutcome> walk_until_relocated(InodeId inode, RelocationScope scope);
  Task<RelocationOutcome> move_alias(KernelNodeId id);
  Task<> run_connection(InodeId inode, Future<Result<KernelNodeId>> result);
  // One attempt of connect_directory. Fails with kNotFound if a move interferes.
  Task<Result<KernelNodeId>> walk_to_directory(InodeId inode);
  // Returns the path that the node table has for `id`, unless that is `wrong_path`, or the
  // cluster's.
  Task<Result<DirectoryPath>> obtain_path(KernelNodeId id,
                                          const std::vector<std::string>& wrong_path);
  Task<bool> rename_to_expected_parent(KernelNodeId id, LocationVersion verified_version);
  Task<> run_move_to_parent(std::shared_ptr<Walk> walk, Future<int> error_number);
  // Returns 0 or an errno.
  Task<int> run_walk(std::shared_ptr<Walk> walk);
  Task<> wait_for_kernel_rename(pid_t thread_id, std::vector<KernelNodeId> ids);
  [[nodiscard]] std::shared_ptr<Walk> find_walk(pid_t thread_id) const;

  MountState& state_;
  // Has a key for each running relocation. Later callers share the value, which runs next.
  absl::flat_hash_map<KernelNodeId, std::optional<Relocation>> queued_relocations_;
  std::vector<std::shared_ptr<Walk>> walks_;
  TimePoint last_lock_failure_time_;
};

}  // namespace reelfs::fuse
