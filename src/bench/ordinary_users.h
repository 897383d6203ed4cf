// Users without privileges, who reach each other's files through one group.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/result.h"
#include "runtime/worker_pool.h"

namespace reelfs::bench {

// Owns the top directory. Its primary group, with the same id, is the shared group.
inline constexpr uid_t kOwnerUserId = 50'000;

// Runs work as `user`, with a primary group of the same id, the shared group as a supplementary
// one, and umask 007. The threads of `pool` keep that identity. A `user` requires root.
class UserWorkerPool final : public WorkerPool {
 public:
  UserWorkerPool(WorkerPool& pool, std::optional<uid_t> user) : pool_(pool), user_(user) {}

  void submit_work(Callback work, Callback completion) override;

 private:
  WorkerPool& pool_;
  std::optional<uid_t> user_;
};

// Fails if the threads of this process cannot become ordinary users.
Status check_user_switching();
// Creates a directory of kOwnerUserId with mode 02770.
Status create_group_directory(const std::string& path);

}  // namespace reelfs::bench
