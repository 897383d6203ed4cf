#pragma once

#include "runtime/real/file_descriptor.h"

namespace reelfs::cluster_test {

// For its lifetime, the calling thread and what it starts are in a new network namespace with only
// a loopback interface. No concurrent test can then take a port that a server has yet to bind.
class PrivateNetwork {
 public:
  PrivateNetwork();
  ~PrivateNetwork();
  PrivateNetwork(const PrivateNetwork&) = delete;
  PrivateNetwork& operator=(const PrivateNetwork&) = delete;

 private:
  FileDescriptor original_namespace_;
};

}  // namespace reelfs::cluster_test
