#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "gateway/gateway.h"

namespace reelfs::nfs {

// Answers the lookups, attribute reads and reads of small files of one lane's NFS clients from
// memory, under the leases of protocol/lease_operations.h. A directory is leased while the lane
// reads it often. No read waits for a lease.
class LeasedReader {
 public:
  // A `size_limit` of 0 bytes disables the cache.
  LeasedReader(gateway::Gateway& gateway, size_t size_limit);

  Task<Result<Attributes>> execute_request(LookupRequest request);
  Task<Result<Attributes>> execute_request(GetAttributesRequest request);
  Task<Result<ReadResponse>> execute_request(ReadRequest request);
  template <typename Request>
  Task<Result<typename Request::Response>> execute_request(Request request) {
    return gateway_.execute_request(std::move(request));
  }

 private:
  // Orders the starts of reads and acquisitions against the arrival of grants.
  using Tick = StrongId<struct TickTag, uint64_t>;

  struct Directory {
    // It may have expired. A renewal with the same epochs makes the cached values valid again.
    std::optional<LeaseGrant> grant;
    TimePoint expiry;
    // A read that started at or after this tick saw the state of grant->epochs.
    Tick first_tick;
    // Set while a request for the lease is outstanding.
    std::optional<Tick> acquisition_tick;
    uint32_t miss_count = 0;
    TimePoint miss_window_end;
    // InodeId() stands for a name that does not exist.
    absl::flat_hash_map<std::string, InodeId> entries;
    // The keys of inodes_ that the lease covers.
    std::vector<InodeId> inodes;
  };

  struct CachedInode {
    Attributes attributes;
    // All of a small file.
    std::optional<Bytes> content;
  };

  // These return nothing unless a valid lease covers the answer.
  std::optional<Result<Attributes>> find_entry(const LookupRequest& request);
  CachedInode* find_inode(InodeId inode);
  // Also starts the renewal of a lease that ends soon.
  const Directory* use_lease(InodeId directory);

  // These take the reply to a read that started at `tick`.
  void store_entry(EntryName entry, InodeId inode, Tick tick);
  void store_attributes(const Attributes& attributes, Tick tick);
  // The change counter tells whether `reply` is of the cached version.
  void store_content(InodeId inode, const ReadResponse& reply);
  void clear_if_full();
  // Counts a miss. Returns the directory's state if its grant covers a read that started at `tick`.
  Directory* record_miss(InodeId directory, Tick tick);

  void start_acquisition(InodeId directory, Directory& state);
  Task<> acquire_lease(InodeId directory, Tick tick);
  void discard_values(Directory& state);
  Task<> poll_recalls();

  gateway::Gateway& gateway_;
  size_t size_limit_;
  LeaseHolderId holder_;
  Tick tick_;
  absl::flat_hash_map<InodeId, Directory> directories_;
  absl::flat_hash_map<InodeId, CachedInode> inodes_;
  size_t entry_count_ = 0;
  size_t content_size_ = 0;
  // When the last lease that was requested ends.
  TimePoint poll_end_time_;
  WaitList acquisitions_;
  TaskScope tasks_;
};

}  // namespace reelfs::nfs
