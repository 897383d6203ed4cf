// getcwd sends no request, so the mount must find out by itself that a working directory has moved.
// It keeps the names of such a directory and of its ancestors leased, and follows each recall.
// Path walks do not depend on this; see parent_verifier.h.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>

#include "client/session/session.h"
#include "fuse/nodes/node_table.h"
#include "runtime/semaphore.h"

namespace reelfs::fuse {

struct MountState;

// Each kind has its own limit, because programs such as tar open many directories with O_PATH.
enum class WatchKind : uint8_t { kWorkingDirectory, kOtherReference };

class MoveWatcher {
 public:
  explicit MoveWatcher(MountState& state) : state_(state) {}

  // Watches the directory `id` and its ancestors, until the kernel forgets them or many newer ones
  // of that `kind` replace them.
  void watch_directory(KernelNodeId id, WatchKind kind);
  // Recalls reach an idle mount too, but only a renewal shows that its gateway has failed.
  Task<> renew_lease_periodically();
  // Follows the recalls of `session` from now on, and checks all watched directories.
  void attach_session(client::Session& session);

  void transfer_state(auto& archive);

 private:
  static constexpr size_t kMaximumConcurrentCheckCount = 8;

  struct Generations {
    [[nodiscard]] bool contains_node(KernelNodeId id) const {
      return current.contains(id) || older.contains(id);
    }

    absl::flat_hash_set<KernelNodeId> current;
    absl::flat_hash_set<KernelNodeId> older;

    void transfer_state(auto& archive);
  };

  [[nodiscard]] Generations& get_generations(WatchKind kind) {
    return generations_[static_cast<size_t>(kind)];
  }
  [[nodiscard]] bool is_watched(KernelNodeId id) const;
  [[nodiscard]] absl::flat_hash_set<KernelNodeId> list_watched_nodes() const;
  // Watches the working directories that processes have entered without a request.
  Task<> watch_cached_working_directories();
  void handle_recalls(std::span<const LeaseKey> keys);
  void start_checks(KernelNodeId id);
  Task<> check_until_leased(KernelNodeId id);
  // Relocates the directory if it has moved. Returns true if it needs no further check.
  Task<bool> check_location(KernelNodeId id);

  MountState& state_;
  SessionId attached_session_;
  // Indexed by WatchKind.
  std::array<Generations, 2> generations_;
  // The number of checks of each since its last recall or move.
  absl::flat_hash_map<KernelNodeId, int> checked_nodes_;
  // True if watch_cached_working_directories has yet to begin its search.
  bool is_search_due_ = false;
  Semaphore search_permits_{1};
  Semaphore check_permits_{kMaximumConcurrentCheckCount};
};

}  // namespace reelfs::fuse
