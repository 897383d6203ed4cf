// READDIR. Cookies stay valid for ever, so the cookie verifier only identifies a listing.
#include "nfs/attribute_codec.h"
#include "nfs/messages.h"
#include "nfs/operations/operations.h"

namespace reelfs::nfs {
namespace {

constexpr uint64_t kFirstEntryCookie = 3;
// The end of the list and the end-of-directory flag.
constexpr size_t kListingTrailerSize = 2 * kXdrUnitSize;
// Estimates that keep the shard from listing many more entries than fit.
constexpr uint32_t kTypicalEntrySize = 64;
constexpr uint32_t kTypicalEntrySizeWithInode = 200;
// A verifier has the id of the node that began the listing, followed by this many random bits.
constexpr int kVerifierRandomBits = 32;

ReadDirectoryResponse list_pseudo_directory(const ExportView& exports, InodeId id,
                                            uint64_t start_cookie) {
  ReadDirectoryResponse page{.is_last_page = true};
  const PseudoDirectory* const directory = exports.find_pseudo_directory(id);
  if (directory == nullptr) return page;
  DirectoryCookie cookie(kFirstEntryCookie);
  for (const auto& [name, handle] : directory->entries) {
    if (cookie.value > start_cookie) {
      page.entries.push_back(
          {.name = name, .inode = handle.inode, .type = handle.type, .cookie = cookie});
    }
    cookie = cookie.get_next();
  }
  return page;
}

uint64_t generate_cookie_verifier(NodeId node) {
  return (uint64_t{node.value} << kVerifierRandomBits) |
         static_cast<uint32_t>(get_loop().generate_random()) | 1;
}

NodeId get_first_node(const ListingKey& key) {
  return NodeId(std::get<CookieVerifier>(key).value >> kVerifierRandomBits);
}

// Returns the next active node after the first of `selected`, from another failure domain than all
// of them if there is one.
std::optional<NodeId> find_backup_node(const ClusterMap& map, const std::vector<NodeId>& selected) {
  std::optional<NodeId> backup;
  for (size_t distance = 1; distance < map.nodes.size(); ++distance) {
    const NodeInfo& node = map.nodes[(selected.front().value + distance) % map.nodes.size()];
    if (node.state != NodeState::kActive || std::ranges::count(selected, node.id) > 0) continue;
    const auto has_same_domain = [&](NodeId other) {
      return map.find_node(other)->failure_domain == node.failure_domain;
    };
    if (std::ranges::none_of(selected, has_same_domain)) return node.id;
    if (!backup) backup = node.id;
  }
  return backup;
}

// Uses the table of `node`. If that is unreachable, uses this node's own and returns false. A retry
// also calls a node whose last call has failed, unless the controller lists it as silent.
Task<bool> remove_repeated_links(LaneServices& services, NodeId node, ListingKey key,
                                 DirectoryCookie start_cookie, ReadDirectoryResponse& page,
                                 bool is_retry) {
  ShardRouter& router = services.router;
  const auto [client, directory, verifier] = key;
  if (node != router.get_own_node() &&
      (router.is_lane_reachable(node, LaneIndex()) || (is_retry && !router.is_node_silent(node)))) {
    auto remaining =
        co_await router.call_node(node, LaneIndex(),
                                  FilterListingRequest{client, directory, verifier, start_cookie,
                                                       page.entries, page.is_last_page},
                                  kFrontEndCallTimeout);
    if (remaining) {
      page.entries = std::move(*remaining);
      co_return true;
    }
  }
  services.node.listings.remove_repeated_links(key, start_cookie, page.entries);
  co_return node == router.get_own_node();
}

// Filters a page at the listing's three nodes, and returns true if two have it, or the only one.
// Any two such pages share a table, also if a different node or link has failed for each.
Task<bool> filter_at_nodes(LaneServices& services, ListingKey key, DirectoryCookie start_cookie,
                           ReadDirectoryResponse& page, bool is_retry) {
  constexpr size_t kFilterNodeCount = 3;
  std::optional<NodeId> node = get_first_node(key);
  if (services.router.get_map().find_node(*node) == nullptr) node = services.router.get_own_node();
  std::vector<NodeId> selected;
  size_t success_count = 0;
  while (node && selected.size() < kFilterNodeCount) {
    if (co_await remove_repeated_links(services, *node, key, start_cookie, page, is_retry))
      ++success_count;
    selected.push_back(*node);
    node = find_backup_node(services.router.get_map(), selected);
  }
  co_return success_count > selected.size() / 2;
}

Task<Status> filter_page(Compound& compound, FileHandle directory, ListingKey key,
                         DirectoryCookie start_cookie, ReadDirectoryResponse& page) {
  LaneServices& services = compound.get_services();
  if (co_await filter_at_nodes(services, key, start_cookie, page, /*is_retry=*/false) ||
      directory.is_pseudo_directory() || is_snapshot_directory(directory.inode)) {
    co_return Status();
  }
  // Either two other nodes have failed, or this one was cut off after it had read the page. In that
  // case another read waits or fails, so the client gets no page that only this node knows.
  CO_RETURN_IF_ERROR(co_await compound.call_gateway(
      ReadDirectoryRequest{compound.get_credentials(), directory.inode, start_cookie, 1}));
  co_await filter_at_nodes(services, key, start_cookie, page, /*is_retry=*/true);
  co_return Status();
}

Task<Result<ReadDirectoryResponse>> read_page(Compound& compound, FileHandle directory,
                                              const ReadDirectoryOperation& operation,
                                              const std::optional<ListingKey>& key) {
  if (directory.is_pseudo_directory()) {
    co_return list_pseudo_directory(compound.get_exports(), directory.inode, operation.cookie);
  }
  const bool needs_inodes = operation.attributes.has_any_of(~kEntryAttributes);
  const uint32_t entry_size = needs_inodes ? kTypicalEntrySizeWithInode : kTypicalEntrySize;
  ReadDirectoryRequest request{compound.get_credentials(), directory.inode,
                               DirectoryCookie(operation.cookie),
                               (operation.maximum_size / entry_size) + 1, needs_inodes};
  while (true) {
    Task<Result<ReadDirectoryResponse>> listing =
        is_snapshot_directory(directory.inode)
            ? compound.call_gateway(gateway::ConfinedRequest<ReadDirectoryRequest>{
                  request, compound.get_export_root()})
            : compound.call_gateway(request);
    CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, co_await listing);
    if (!page.entries.empty()) request.cookie = page.entries.back().cookie;
    const DirectoryCookie start_cookie(operation.cookie);
    if (key && operation.cookie == 0) {
      compound.get_services().node.listings.remove_repeated_links(*key, start_cookie, page.entries);
    } else if (key) {
      CO_RETURN_IF_ERROR(co_await filter_page(compound, directory, *key, start_cookie, page));
    }
    if (page.is_last_page || !page.entries.empty()) co_return page;
  }
}

// An entry without complete attributes has only kEntryAttributes, and the client looks it up.
void encode_entry(Compound& compound, const DirectoryEntry& entry, Bitmap requested,
                  const FileSystemUsage& usage) {
  const bool is_complete = entry.attributes && !entry.attributes->has_partial_times;
  const Attributes attributes =
      is_complete ? *entry.attributes : Attributes{.inode = entry.inode, .type = entry.type};
  const FileHandle handle = compound.make_child_file(entry.inode, entry.type).handle;
  compound.record_child_name(attributes, entry.name);
  compound.get_output().write_values(true, entry.cookie, entry.name);
  encode_attributes(compound.get_output(), is_complete ? requested : requested & kEntryAttributes,
                    {compound.get_map(), handle, attributes, usage});
}

}  // namespace

Task<Status> execute_operation(Compound& compound, const ReadDirectoryOperation& operation) {
  CO_ASSIGN_OR_RETURN(const FileHandle directory, compound.get_current_handle());
  if (directory.type != FileType::kDirectory) co_return make_error(NfsStatus::kNotDirectory);
  if (operation.attributes.has_any_of(kWriteOnlyAttributes)) {
    co_return make_error(NfsStatus::kInvalidArgument);
  }
  if ((operation.cookie != 0 && operation.cookie < kFirstEntryCookie) ||
      operation.cookie > INT64_MAX) {
    co_return make_error(NfsStatus::kBadCookie);
  }
  // A new verifier makes Linux discard the pages that it has cached from an earlier listing.
  const CookieVerifier verifier(
      operation.cookie == 0
          ? generate_cookie_verifier(compound.get_services().router.get_own_node())
          : operation.cookie_verifier);
  std::optional<ListingKey> key;
  if (verifier != CookieVerifier()) key.emplace(compound.get_client(), directory.inode, verifier);
  CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page,
                      co_await read_page(compound, directory, operation, key));
  CO_ASSIGN_OR_RETURN(const FileSystemUsage usage,
                      co_await read_usage_for(compound, operation.attributes));

  XdrEncoder& output = compound.get_output();
  const size_t size_limit =
      output.get_size() +
      std::min<size_t>(operation.maximum_size, compound.get_remaining_reply_size());
  output.write_values(verifier);
  size_t entry_count = 0;
  for (; entry_count < page.entries.size(); ++entry_count) {
    const size_t entry_offset = output.get_size();
    encode_entry(compound, page.entries[entry_count], operation.attributes, usage);
    if (output.get_size() + kListingTrailerSize <= size_limit) continue;
    output.truncate_output(entry_offset);
    page.is_last_page = false;
    break;
  }
  output.write_values(false, page.is_last_page);
  if (output.get_size() > size_limit || (entry_count == 0 && !page.is_last_page)) {
    co_return make_error(NfsStatus::kTooSmall);
  }
  // Only the encoding shows whether the first page is also the last.
  if (!page.is_last_page && key && operation.cookie == 0)
    CO_RETURN_IF_ERROR(co_await filter_page(compound, directory, *key, DirectoryCookie(), page));
  if (page.is_last_page && key)
    compound.get_services().node.listings.finish_listing(*key, DirectoryCookie(operation.cookie));
  co_return Status();
}

}  // namespace reelfs::nfs
