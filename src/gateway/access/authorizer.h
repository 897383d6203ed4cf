#pragma once

#include <map>

#include "gateway/access/ancestor_finder.h"
#include "gateway/access/authorization.h"
#include "gateway/access/export_cache.h"
#include "gateway/access/link_hints.h"
#include "metadata/links/messages.h"
#include "metadata/refusals.h"

namespace reelfs::gateway {

// Says where a search of a file's links ends.
struct LinkSearchGoal {
  // At a link in this export, whose restrictions then apply to all. An unrecorded link is in it.
  // Without a root, that link is in every export, with the restrictions of all.
  std::optional<InodeId> export_root;
  // Without `export_root`, at the first links that grant these.
  ExportRights rights;

  [[nodiscard]] bool is_reached(const Authorization& authorization) const {
    return export_root ? authorization.has_root(*export_root) : authorization.has_rights(rights);
  }
};

// Finds the exports around an inode, for every front end of one lane. A result is empty if the
// inode is outside `exports`, which must outlive the task.
class Authorizer {
 public:
  Authorizer(ShardRouter& router, metadata::DirectoryRouter& directory_router,
             NamespaceReader& reader, LeaseBroker& broker, MapLease& map_lease)
      : router_(router),
        directory_router_(directory_router),
        parent_pointers_(reader.get_parent_pointers()),
        reader_(reader),
        ancestor_finder_(reader),
        cache_(router, broker, map_lease) {}

  // Returns the innermost export around `directory`, in the live tree or in the snapshot to which
  // it refers. Fails with kNotDirectory also if `directory` was removed. See
  // ExportCache::confirm_table for `earliest_confirmation`; std::nullopt bypasses the cache.
  Task<Result<Authorization>> authorize_directory(const ExportSet& exports, InodeId directory,
                                                  std::optional<TimePoint> earliest_confirmation);

  // Returns the exports around the links of `inode`, in the live tree or in the snapshot to which
  // it refers, or as many as `goal` needs. Fails with kStaleInode if `inode` is reclaimed, or the
  // directory of its last link was removed.
  Task<Result<Authorization>> authorize_file(const ExportSet& exports, InodeId inode,
                                             LinkSearchGoal goal, TimePoint earliest_confirmation);

  // True if OpenRequest::earlier_token is valid, and has the requested rights.
  [[nodiscard]] bool is_admitted_by_token(const OpenRequest& request) const;

  // Returns a token without rights.
  [[nodiscard]] OpenToken issue_open_proof(SessionId session, InodeId inode) const;
  // True if `proof` is a valid token of `inode`. See SetAttributesRequest::open_proof.
  [[nodiscard]] bool is_open_proven(InodeId inode, const std::optional<OpenToken>& proof) const;

  // A front end refuses a mutation only through this, because an export may have allowed another
  // copy of it. Succeeds if that copy has succeeded, whose reply the mutation then replays.
  Task<Status> record_refusal(metadata::RefuseRequest refusal);

  [[nodiscard]] ExportCache& get_cache() { return cache_; }
  [[nodiscard]] LinkHints& get_link_hints() { return link_hints_; }

 private:
  // The result of authorize_directory for each directory of a link.
  using LinkAuthorizations = std::map<InodeId, Result<Authorization>>;

  struct FileQuery {
    const ExportSet& exports;
    InodeId inode;
    LinkSearchGoal goal;
    TimePoint earliest_confirmation;
    LinkAuthorizations directories;
  };

  Task<Result<metadata::LinkPage>> read_links(InodeId inode, LinkId first_link);
  // Returns an empty result unless the hint for the file is right.
  Task<Authorization> authorize_hinted_link(const FileQuery& query);
  Task<bool> verify_hint(InodeId inode, const LinkHint& hint);
  // Reads the links once, and adds their directories to query.directories.
  Task<Result<Authorization>> authorize_links(FileQuery& query);
  // `directory` is InodeId() for a link that is not recorded.
  Task<> authorize_link_directory(FileQuery& query, InodeId directory);

  ShardRouter& router_;
  metadata::DirectoryRouter& directory_router_;
  const ParentPointers& parent_pointers_;
  NamespaceReader& reader_;
  AncestorFinder ancestor_finder_;
  ExportCache cache_;
  LinkHints link_hints_;
};

}  // namespace reelfs::gateway
