#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "client/cache/directory_prefetcher.h"
#include "client/cache/file_prefetcher.h"
#include "client/cache/path_refresher.h"
#include "client/cache/prefetch_planner.h"
#include "client/cache/session_lease.h"
#include "protocol/data_operations.h"
#include "protocol/export_operations.h"
#include "protocol/inode_operations.h"
#include "runtime/read_coalescer.h"

namespace reelfs::client {

// Whether a lookup that finds a directory must return its current attributes. A path walk needs
// only the inode, which stays cached while the directory's entries keep changing.
// kDirectoryPermissions adds the current mode and owners to that.
enum class LookupDetail : uint8_t { kCurrentAttributes, kDirectoryPermissions, kDirectoryIdentity };

// Returns true if the caller is known to have the right to search a directory with these
// permissions, and false if that is unknown.
using SearchVerifier = absl::FunctionRef<bool(const Permissions&)>;

// Answers one session's reads from memory while it holds the keys that cover them, and sends the
// other reads to the cluster. Either way they are linearizable.
class MetadataCache {
 public:
  MetadataCache(Client& client, Route& route);

  Task<Result<Attributes>> lookup_entry(LookupRequest request, LookupDetail detail);
  // Answers a lookup if that needs neither the cluster nor the supplementary groups, which
  // `request` may omit. If the right to search depends on them, `is_search_verified` decides.
  std::optional<Result<Attributes>> find_entry_without_groups(const LookupRequest& request,
                                                              LookupDetail detail,
                                                              SearchVerifier is_search_verified);
  Task<Result<Attributes>> get_attributes(InodeId inode) {
    return read_attributes(inode, LeaseScope::kContent);
  }
  // True if get_attributes would send no request now.
  bool has_attributes(InodeId inode);
  // True if a valid lease shows that `directory` is a child of `entry.directory`. `entry.name` is
  // its probable name.
  bool has_parent(InodeId directory, const EntryName& entry);
  Task<Result<Permissions>> get_directory_permissions(InodeId directory);
  Task<Result<rpc::Empty>> check_access(CheckAccessRequest request);
  Task<Result<std::string>> read_symlink(InodeId inode);
  Task<Result<OpenResponse>> open_file(OpenRequest request, bool may_use_token = true);
  // Asks the cluster, and caches the reply if the file's attributes are cached.
  Task<Result<OpenResponse>> open_and_store_file(OpenRequest request);
  Task<Result<OpenDirectoryResponse>> open_directory(OpenDirectoryRequest request);
  // Returns Capability() unless a prefetch has obtained it. That was with any user's credentials.
  Task<Capability> take_listing_capability(OpenDirectoryRequest request) {
    return directory_prefetcher_.take_listing_capability(std::move(request));
  }
  // A page with attributes comes from the cluster, and is cached for the lookups that usually
  // follow. One without them is read again with attributes if such lookups do follow.
  Task<Result<ReadDirectoryResponse>> read_directory(ReadDirectoryRequest request);
  // Caches the result of `request` if its keys are granted.
  Task<> lease_entry(LookupRequest request, LeaseOptions options);
  // False if the entries of `directory` could not be cached, or this session would soon change
  // them.
  bool may_prefetch_entries(InodeId directory);
  [[nodiscard]] PathRefresher& get_path_refresher() { return path_refresher_; }
  [[nodiscard]] SessionLease& get_lease() { return lease_; }
  Task<> release_leases() { return lease_.release_lease(); }

  // `handler` gets each key that is recalled or evicted. A cached value does not change before the
  // handler has finished for its key, or before the lease expires, whichever is first.
  void add_recall_handler(RecallHandler handler) { recall_handlers_.push_back(std::move(handler)); }
  [[nodiscard]] const LeasedValues& get_values() const { return values_; }

 private:
  // The attributes of a split directory are refused while its entries are granted.
  enum class ReadKind : uint8_t { kEntries, kAttributes };
  using RefusalSubject = std::pair<InodeId, ReadKind>;

  // The directory, cookie and entry limit of a page, and the credentials of its reader.
  using PageKey =
      std::tuple<InodeId, DirectoryCookie, uint32_t, UserId, GroupId, std::vector<GroupId>>;

  struct Refusal {
    Duration duration{};
    TimePoint end_time;
  };

  Task<Result<Attributes>> read_attributes(InodeId inode, LeaseScope directory_scope);
  // Returns a page without attributes.
  Task<Result<ReadDirectoryResponse>> read_names(PageKey key);
  Task<Result<ReadDirectoryResponse>> read_and_store_page(ReadDirectoryRequest request);
  // Has no effect without a grant.
  void store_lookup(const EntryName& name, LeaseScope directory_scope,
                    const LeasedResponse<Attributes>& response);
  void store_listed_entries(const ReadDirectoryRequest& request, const ReadDirectoryResponse& page,
                            const LeaseGrant& grant);
  // Tells the prefetch throttle how long the call has taken.
  template <typename Request>
  Task<Result<typename Request::Response>> call_cluster(Request request);
  // Requires acquire_lease. The caller stores the response at once if it has a grant. A refusal is
  // recorded for `subject`.
  template <typename Request>
  Task<Result<LeasedResponse<typename Request::Response>>> call_with_lease(Request request,
                                                                           LeaseOptions options,
                                                                           RefusalSubject subject);
  // Renews an expired lease only if `inode` is cached.
  Task<const CachedInode*> revalidate_inode(InodeId inode, LeaseScope directory_scope);
  [[nodiscard]] bool is_refused(RefusalSubject subject) const;
  void record_refusal(RefusalSubject subject);
  // Returns true if the same read was recorded before.
  bool record_read(InodeId subject, uint64_t read_hash);
  void handle_recalls(std::span<const LeaseKey> keys);

  Client& client_;
  Route& route_;
  LeasedValues values_;
  MemoryBudget::Reservation reservation_;
  PrefetchPlanner prefetches_;
  // Misses, opens and listings without attributes are leased when they are repeated.
  absl::flat_hash_set<std::pair<InodeId, uint64_t>> recent_reads_;
  // After a refusal, reads request no keys, and so need not pass through the lease's gateway. The
  // lookups of a client that does not route directly still request them.
  absl::flat_hash_map<RefusalSubject, Refusal> refusals_;
  std::vector<RecallHandler> recall_handlers_;
  SessionLease lease_;
  PathRefresher path_refresher_{client_, route_, *this};
  PrefetchThrottle prefetch_throttle_;
  DirectoryPrefetcher directory_prefetcher_{*this, prefetch_throttle_};
  FilePrefetcher file_prefetcher_{client_, route_, *this, prefetch_throttle_};
  ReadCoalescer<PageKey, Result<ReadDirectoryResponse>> page_reads_{
      std::bind_front(&MetadataCache::read_names, this)};
};

}  // namespace reelfs::client
