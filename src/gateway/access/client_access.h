// What one connection with the role kClient may do. See journal/design/access-control.md.
#pragma once

#include <string>

#include "gateway/access/authorization.h"
#include "protocol/capabilities.h"
#include "protocol/data_operations.h"
#include "protocol/lease_operations.h"
#include "protocol/lock_operations.h"
#include "protocol/session_operations.h"
#include "topology/cluster_map.h"

namespace reelfs::gateway {

class ClientAccess {
 public:
  // Fails with kAccessDenied if no export admits the peer.
  static Result<ClientAccess> create_access(const ClusterMap& map, const PeerIdentity& identity,
                                            const std::string& peer_address);

  // Returns the view of a client whose export has the root `root`, and `rules`.
  static ClientAccess create_for_root(const ClusterMap& map, const PeerIdentity& identity,
                                      InodeId root,
                                      const ExportRules& rules = {.is_read_only = false});

  // Checks `request`, and converts it from the client's view to that of the cluster.
  template <typename Request>
  Status admit_request(Request& request) const;
  // Fails with kReadOnly if the export does not allow `request`.
  template <typename Request>
  Status check_write_access(const Request& request) const {
    return needs_write_access(request) ? authorization_.check_writable(kRootInode) : Status();
  }
  // False if `request` names kRootInode with the capability of another export root.
  template <typename Request>
  [[nodiscard]] bool matches_root_capability(const Request& request) const {
    const Capability capability = find_root_capability(request);
    return capability == Capability() || capability == compute_inode_capability(root_);
  }
  // Adds capabilities to `response`, and converts it to the client's view.
  template <typename Response>
  void convert_response(Response& response) const;
  void convert_response(CreateSessionResponse& response) const;
  void convert_response(RecallBatch& recalls) const;

  // `directory` is in the cluster's view.
  [[nodiscard]] Capability compute_listing_capability(InodeId directory) const;

  [[nodiscard]] InodeId get_export_root() const { return root_; }
  // Has only the client's own export, because those of subdirectories do not apply to it.
  [[nodiscard]] const ExportSet& get_exports() const { return exports_; }
  [[nodiscard]] bool squashes_root() const {
    return !authorization_.has_rights({.allows_root = true});
  }
  [[nodiscard]] bool is_confined() const { return root_ != kRootInode; }

 private:
  ClientAccess() = default;

  // Exchanges the export's root with kRootInode, so it converts in both directions.
  [[nodiscard]] InodeId convert_inode(InodeId inode) const;
  [[nodiscard]] Capability compute_inode_capability(InodeId inode) const;
  void convert_attributes(Attributes& attributes) const;
  Status admit_inode(InodeId& inode, Capability capability) const;
  void apply_listing_capability(ReadDirectoryRequest& request) const;
  [[nodiscard]] Status check_session(std::optional<SessionId> session, Capability capability) const;
  static Status admit_request_id(RequestId& id, MethodId method);
  // Maps an id that the client chose to one that no other credential can choose.
  [[nodiscard]] uint64_t make_private_id(uint64_t id) const;

  template <typename Request>
  static bool needs_write_access(const Request& request);
  template <typename Request>
  static Status check_limits(const Request& request);

  InodeId root_ = kRootInode;
  ExportSet exports_;
  // That of every inode in the export.
  Authorization authorization_;
  HashKey inode_key_{};
  HashKey session_key_{};
  HashKey listing_key_{};
  HashKey private_id_key_{};
};

// Fails with kInvalidArgument if `count` exceeds `limit`.
Status check_count(std::string_view description, size_t count, size_t limit);

template <typename Request>
Status ClientAccess::admit_request(Request& request) const {
  RETURN_IF_ERROR(check_limits(request));
  if constexpr (SessionRequest<Request>) {
    RETURN_IF_ERROR(check_session(find_request_session(request), request.capabilities.session));
  }
  if constexpr (Mutation<Request> && requires { request.token; }) {
    // A loss mark follows the end of the writer's session.
    bool is_mark = false;
    if constexpr (requires { request.loss_mark; }) is_mark = request.loss_mark.has_value();
    if (request.token && request.token->session != request.id.session && !is_mark) {
      return make_error(ErrorCode::kBadHandle, "the open token belongs to another session");
    }
  }
  if constexpr (Mutation<Request>) RETURN_IF_ERROR(admit_request_id(request.id, Request::kMethod));
  RETURN_IF_ERROR(check_write_access(request));
  if constexpr (requires { request.credentials; }) {
    // A mount sends all groups of its caller, so none are resolved.
    request.credentials =
        authorization_.map_credentials(std::move(request.credentials), {}, Mutation<Request>);
  }
  if constexpr (std::is_same_v<Request, ReadDirectoryRequest>) apply_listing_capability(request);
  if constexpr (requires { request.holder; }) {
    // An export that gets another root also gets other holders, whose caches start empty.
    request.holder.id = LeaseHolderId(make_private_id(request.holder.id.value ^ root_.value));
  }
  if constexpr (requires { request.read_request; }) return admit_request(request.read_request);
  if constexpr (requires { request.creation_id; }) {
    if (request.creation_id != 0) request.creation_id = make_private_id(request.creation_id);
  }
  if constexpr (requires { request.open_slot; }) request.open_slot.reset();
  Status status;
  if (!is_confined()) return status;
  if constexpr (requires { request.held_directories; }) {
    for (InodeId& directory : request.held_directories) directory = convert_inode(directory);
  }
  if constexpr (requires { request.found_entry; }) {
    if (auto& entry = request.found_entry) entry->directory = convert_inode(entry->directory);
  }
  if constexpr (Mutation<Request> && requires { request.entry; }) {
    // The client derives the owner from the inode number, which is not the true one here.
    if (request.entry.directory == kRootInode) request.id.prior_owner.reset();
  }
  visit_request_inodes(request, [&](InodeId& inode, Capability capability) {
    if (status) status = admit_inode(inode, capability);
  });
  return status;
}

template <typename Response>
void ClientAccess::convert_response(Response& response) const {
  visit_response_attributes(response,
                            [this](Attributes& attributes) { convert_attributes(attributes); });
}

template <typename Request>
bool ClientAccess::needs_write_access([[maybe_unused]] const Request& request) {
  if constexpr (std::is_same_v<Request, SetLockRequest>) {
    // As on a local read-only file system, where only flock needs no writable descriptor.
    return request.lock.type == LockType::kExclusive && request.lock.family != LockFamily::kFlock;
  } else if constexpr (requires { request.access_mask; }) {
    return (request.access_mask & kAccessWrite) != 0;
  } else {
    return Mutation<Request> || std::is_same_v<Request, UploadRequest>;
  }
}

template <typename Request>
Status ClientAccess::check_limits([[maybe_unused]] const Request& request) {
  if constexpr (requires { request.held_inodes; }) {
    return check_count("held inodes", request.held_inodes.size(), kMaximumHeldInodeCount);
  } else {
    return {};
  }
}

}  // namespace reelfs::gateway
