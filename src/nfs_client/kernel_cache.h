#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "nfs_client/operations.h"

namespace reelfs::nfs_client {

struct CacheOptions {
  // The timeout of an inode's attributes doubles from `minimum` while they stay unchanged.
  struct TimeoutRange {
    Duration minimum;
    Duration maximum;
  };

  bool caches_names = true;
  TimeoutRange file_timeouts{3s, 60s};
  TimeoutRange directory_timeouts{30s, 60s};
};

// Accepts a comma-separated list of `defaults`, `vers=4.2`, `lookupcache=none`, `actimeo=SECONDS`,
// `acregmin=SECONDS` and `acregmax=SECONDS`.
Result<CacheOptions> parse_mount_options(std::string_view text);

// The name, attribute, access and page caches of one mount of the Linux client, for one process. It
// sends what the kernel sends for each step of a system call. It evicts nothing, and only records
// that a file's pages would be cached.
class KernelCache {
 public:
  KernelCache(Session& session, CacheOptions options) : session_(session), options_(options) {}

  // One component of a path.
  Task<Result<Object>> look_up_entry(Entry entry);
  // The following are the last steps of stat, open and rename.
  Task<Result<FileAttributes>> get_attributes(std::string_view handle);
  Task<Result<OpenFile>> open_for_reading(Entry entry);
  Task<Result<OpenFile>> create_file(Entry entry, uint16_t mode);
  Task<Status> rename_entry(Entry source, Entry destination);
  Task<Status> close_file(const OpenFile& file);

  bool has_content(std::string_view handle) { return get_inode(handle).has_content; }
  void record_content(std::string_view handle) { get_inode(handle).has_content = true; }

 private:
  struct CachedName {
    // Empty if the name does not exist.
    FileHandle handle;
    uint64_t generation = 0;
  };
  struct CachedInode {
    void invalidate_caches() {
      ++name_generation;
      has_access = has_content = false;
    }

    FileAttributes attributes{.type = FileType::kDirectory};
    std::optional<TimePoint> validation_time;
    Duration timeout{};
    bool has_access = false;
    bool has_content = false;
    // The names of earlier generations are looked up again.
    uint64_t name_generation = 0;
    absl::flat_hash_map<std::string, CachedName> names;
  };

  CachedInode& get_inode(std::string_view handle) { return inodes_[FileHandle(handle)]; }
  void update_attributes(CachedInode& inode, const FileAttributes& attributes) const;
  void apply_change(std::string_view directory, const nfs::ChangeInfo& change);
  void record_name(Entry entry, const Object& object);
  Task<Status> revalidate_attributes(std::string_view handle);
  Task<Status> check_search_permission(std::string_view directory);
  Task<Result<Object>> resolve_name(Entry entry);

  Session& session_;
  CacheOptions options_;
  absl::node_hash_map<FileHandle, CachedInode> inodes_;
};

}  // namespace reelfs::nfs_client
