#include "gateway/access/authorizer.h"

#include "gateway/access/open_token.h"
#include "gateway/request_validation.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::gateway {
namespace {

constexpr int kLinkSearchAttemptCount = 8;

}  // namespace

Task<Result<Authorization>> Authorizer::authorize_directory(
    const ExportSet& exports, InodeId directory, std::optional<TimePoint> earliest_confirmation) {
  if (exports.has_only_root_export()) co_return exports.authorize_root(kRootInode);
  if (exports.is_export_root(directory)) co_return exports.authorize_root(directory);
  if (cache_.is_recent_non_directory(directory)) co_return make_error(ErrorCode::kNotDirectory);
  std::shared_ptr<ExportCache::Table> table;
  if (earliest_confirmation && !is_snapshot_inode(directory)) {
    table = cache_.find_table(exports);
    if (table && table->contains(directory) &&
        co_await cache_.confirm_table(exports, *table, *earliest_confirmation)) {
      record_coverage("export_cache.hit");
      co_return exports.authorize_root(table->at(directory));
    }
    const ParentPointers::Pointer* pointer = parent_pointers_.find_pointer(directory);
    const std::optional<InodeId> root = table && pointer != nullptr && !table->contains(directory)
                                            ? cache_.derive_root(exports, *table, *pointer)
                                            : std::nullopt;
    if (root && co_await cache_.confirm_table(
                    exports, *table, std::max(*earliest_confirmation, pointer->read_end_time))) {
      record_coverage("export_cache.entry_derived");
      cache_.store_entry(*table, directory, *root);
      co_return exports.authorize_root(*root);
    }
  }
  AncestorFinder::ParentMap path;
  CO_ASSIGN_OR_RETURN(const std::optional<InodeId> root,
                      co_await ancestor_finder_.find_ancestor(
                          directory, std::bind_front(&ExportSet::is_export_root, &exports), path));
  if (!root) co_return Authorization();
  // A table whose key was recalled meanwhile is never found again.
  if (table) {
    for (const auto& [inode, parent] : path) cache_.store_entry(*table, inode, *root);
  }
  co_return exports.authorize_root(*root);
}

// A file may have left a directory before that was moved or removed. A result short of `goal`
// is therefore final only if the next attempt finds no new directory, or the same exports.
Task<Result<Authorization>> Authorizer::authorize_file(const ExportSet& exports, InodeId inode,
                                                       LinkSearchGoal goal,
                                                       TimePoint earliest_confirmation) {
  if (exports.has_only_root_export()) co_return exports.authorize_root(kRootInode);
  FileQuery query{exports, inode, goal, earliest_confirmation};
  if (Authorization hinted = co_await authorize_hinted_link(query); goal.is_reached(hinted))
    co_return hinted;
  link_hints_.erase_hint(inode, goal.export_root);
  Authorization previous;
  for (int attempt = 0; attempt < kLinkSearchAttemptCount; ++attempt) {
    const size_t directory_count = query.directories.size();
    Result<Authorization> result = co_await authorize_links(query);
    if (!has_error(result, ErrorCode::kStaleInode)) CO_RETURN_IF_ERROR(result);
    Authorization current = result.value_or(Authorization());
    if (goal.is_reached(current)) {
      if (goal.export_root) current.restrict_grants(*exports.find_rules(*goal.export_root));
      co_return current;
    }
    if (query.directories.size() == directory_count ||
        (!current.is_empty() && std::ranges::equal(current.get_grants(), previous.get_grants()))) {
      co_return result;
    }
    previous = std::move(current);
  }
  co_return make_error(ErrorCode::kConflict, "inode {} keeps changing its directory", inode);
}

bool Authorizer::is_admitted_by_token(const OpenRequest& request) const {
  const std::optional<OpenToken>& token = request.earlier_token;
  return token && token->session == request.session &&
         (request.access_mask & ~token->access_mask) == 0 && is_open_proven(request.inode, token);
}

OpenToken Authorizer::issue_open_proof(SessionId session, InodeId inode) const {
  return issue_open_token(router_.get_map(), session, inode, /*access_mask=*/0);
}

bool Authorizer::is_open_proven(InodeId inode, const std::optional<OpenToken>& proof) const {
  return proof && verify_open_token(router_.get_map(), inode, proof).has_value();
}

Task<Status> Authorizer::record_refusal(metadata::RefuseRequest refusal) {
  CO_RETURN_IF_ERROR(check_request_id(refusal.id));
  CO_RETURN_IF_ERROR(
      co_await metadata::send_refusal(router_, directory_router_, std::move(refusal)));
  co_return Status();
}

Task<Result<metadata::LinkPage>> Authorizer::read_links(InodeId inode, LinkId first_link) {
  const ShardId shard = get_home_shard(inode);
  metadata::LinkPage page;
  if (router_.get_map().feature_version >= kFeatureVersion4) {
    CO_ASSIGN_OR_RETURN(
        page, co_await router_.call_leader(shard, metadata::ReadLinksRequest{inode, first_link}));
  } else {
    CO_ASSIGN_OR_RETURN(
        const InodeId directory,
        co_await router_.call_leader(shard, metadata::ReadLinkDirectoryRequest{inode}));
    page.directories = {directory};
  }
  for (InodeId& directory : page.directories) {
    if (directory != InodeId()) directory = assign_snapshot_tag(directory, get_snapshot_tag(inode));
  }
  co_return page;
}

// After an error, the search of all links decides.
Task<Authorization> Authorizer::authorize_hinted_link(const FileQuery& query) {
  const std::optional<LinkHint> hint = link_hints_.find_hint(query.inode, query.goal.export_root);
  if (!hint || !co_await verify_hint(query.inode, *hint)) co_return Authorization();
  record_coverage("authorizer.link_hint_verified");
  co_return (
      co_await authorize_directory(query.exports, hint->directory, query.earliest_confirmation))
      .value_or(Authorization());
}

Task<bool> Authorizer::verify_hint(InodeId inode, const LinkHint& hint) {
  if (const auto* name = std::get_if<std::string>(&hint.position)) {
    if (!check_name(*name)) co_return false;
    const Result<Attributes> found =
        co_await reader_.look_up_entry({{kRootUser}, {hint.directory, *name}});
    co_return found && found->inode == inode;
  }
  const auto page = co_await read_links(inode, std::get<LinkId>(hint.position));
  co_return page&& std::ranges::count(page->directories, hint.directory) > 0;
}

Task<Result<Authorization>> Authorizer::authorize_links(FileQuery& query) {
  Authorization authorization;
  bool has_directory = false;
  for (std::optional link = LinkId(); link && !query.goal.is_reached(authorization);) {
    CO_ASSIGN_OR_RETURN(const metadata::LinkPage page, co_await read_links(query.inode, *link));
    record_coverage("authorizer.link_page_searched");
    std::vector<Task<>> searches;
    for (const InodeId directory : page.directories) {
      if (query.directories.try_emplace(directory).second)
        searches.push_back(authorize_link_directory(query, directory));
    }
    co_await wait_for_all(std::move(searches));
    for (const InodeId directory : page.directories) {
      const Result<Authorization>& result = query.directories.at(directory);
      if (has_error(result, ErrorCode::kNotDirectory)) continue;
      CO_RETURN_IF_ERROR(result);
      has_directory = true;
      authorization.add_grants(result->get_grants());
      if (link != LinkId() && directory != InodeId() && query.goal.is_reached(*result))
        link_hints_.store_hint(query.inode, query.goal.export_root, {directory, *link});
    }
    link = page.next_link;
  }
  if (!has_directory) co_return make_error(ErrorCode::kStaleInode);
  co_return authorization;
}

Task<> Authorizer::authorize_link_directory(FileQuery& query, InodeId directory) {
  Result<Authorization>& result = query.directories.at(directory);
  if (const auto searched = directory == InodeId() ? query.goal.export_root : directory) {
    result = co_await authorize_directory(query.exports, *searched, query.earliest_confirmation);
    co_return;
  }
  result->add_grants(query.exports.get_grants());
  result->restrict_grants(query.exports.get_strictest_rules());
}

}  // namespace reelfs::gateway
