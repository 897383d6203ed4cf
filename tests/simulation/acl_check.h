#pragma once

#include <vector>

#include "client/session/session.h"

namespace reelfs::simulation {

// An owner who changes the ACLs of a directory and of a file during the faults, and readers who
// verify that each of their calls gets the answer of an ACL that existed during the call.
class AclCheck {
 public:
  // Both run until request_stop, or until their session expires.
  Task<Status> run_owner(client::Client& client);
  Task<Status> run_reader(client::Client& client);
  void request_stop() { is_stopping_ = true; }

 private:
  struct CheckedInode {
    InodeId inode;
    // For each ACL, whether it admits the readers. The last one may still be in flight.
    std::vector<bool> admissions{true};
    size_t acknowledged_index = 0;
  };

  Task<Status> change_acls(client::Session& session);
  Task<Status> verify_inheritance(client::Session& session, Acl default_acl) const;
  Task<Status> verify_access(client::Session& session);
  Task<Status> repeat_step(client::Client& client, Task<Status> (AclCheck::*step)(client::Session&),
                           Duration period);

  CheckedInode directory_;
  CheckedInode file_;
  bool is_stopping_ = false;
};

}  // namespace reelfs::simulation
