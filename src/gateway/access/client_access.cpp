#include "gateway/access/client_access.h"

#include <boost/endian/conversion.hpp>

namespace reelfs::gateway {
namespace {

std::vector<ExportMatch> match_path_exports(const ClusterMap& map, const std::string& path,
                                            const std::string& peer_address) {
  std::vector<ExportMatch> matches = match_exports(map.exports, peer_address);
  std::erase_if(matches, [&](const ExportMatch& match) {
    return map.exports[match.export_index].path != path;
  });
  return matches;
}

// The messages are longer than those of open tokens and file handles, so they never equal one.
HashKey derive_key(const ClusterMap& map, std::string_view purpose, std::string_view subject) {
  HashKey key{};
  for (size_t offset = 0; offset < key.size(); offset += sizeof(uint64_t)) {
    const std::string message =
        fmt::format("reelfs client access key derivation/{}/{}/{}", offset, purpose, subject);
    boost::endian::store_little_u64(&key[offset], compute_keyed_hash(map.token_key, message));
  }
  return key;
}

Capability compute_capability(const HashKey& key, uint64_t value) {
  boost::endian::native_to_little_inplace(value);
  return Capability(
      compute_keyed_hash(key, {reinterpret_cast<const char*>(&value), sizeof(value)}));
}

}  // namespace

Result<ClientAccess> ClientAccess::create_access(const ClusterMap& map,
                                                 const PeerIdentity& identity,
                                                 const std::string& peer_address) {
  if (identity.export_path.empty()) return create_for_root(map, identity, kRootInode);
  const SelectedExports selected =
      select_exports(map.exports, match_path_exports(map, identity.export_path, peer_address));
  const auto root = selected.roots_by_path.find(identity.export_path);
  if (root == selected.roots_by_path.end()) {
    return make_error(ErrorCode::kAccessDenied,
                      "credential '{}' is for {}, which is not exported to {}", identity.name,
                      identity.export_path, peer_address);
  }
  return create_for_root(map, identity, root->second, selected.rules_by_root.at(root->second));
}

ClientAccess ClientAccess::create_for_root(const ClusterMap& map, const PeerIdentity& identity,
                                           InodeId root, const ExportRules& rules) {
  ClientAccess access;
  access.root_ = root;
  access.exports_.add_export({root, rules});
  access.authorization_ = access.exports_.authorize_root(root);
  access.inode_key_ = derive_key(map, "inode", std::to_string(access.root_.value));
  access.session_key_ = derive_key(map, "session", identity.name);
  access.listing_key_ = derive_key(map, "listing", identity.name);
  access.private_id_key_ = derive_key(map, "id", identity.name);
  return access;
}

void ClientAccess::convert_response(CreateSessionResponse& response) const {
  response.capability = compute_capability(session_key_, response.session.value);
  response.squashes_root = squashes_root();
}

void ClientAccess::convert_response(RecallBatch& recalls) const {
  for (LeaseKey& key : recalls.keys) key.directory = convert_inode(key.directory);
}

InodeId ClientAccess::convert_inode(InodeId inode) const {
  if (inode == root_) return kRootInode;
  return inode == kRootInode ? root_ : inode;
}

Capability ClientAccess::compute_inode_capability(InodeId inode) const {
  return compute_capability(inode_key_, inode.value);
}

// The parent gets no capability. It is outside the export if the inode was created or moved there.
void ClientAccess::convert_attributes(Attributes& attributes) const {
  attributes.capability = compute_inode_capability(attributes.inode);
  attributes.parent = attributes.inode == root_ ? kRootInode : convert_inode(attributes.parent);
  attributes.inode = convert_inode(attributes.inode);
}

Status ClientAccess::admit_inode(InodeId& inode, Capability capability) const {
  inode = convert_inode(inode);
  if (inode == root_ || capability == compute_inode_capability(inode)) return {};
  return make_error(ErrorCode::kStaleInode, "inode {} was not reached through the export",
                    convert_inode(inode));
}

Capability ClientAccess::compute_listing_capability(InodeId directory) const {
  return compute_capability(listing_key_, directory.value);
}

void ClientAccess::apply_listing_capability(ReadDirectoryRequest& request) const {
  const Capability capability = std::exchange(request.listing_capability, {});
  const InodeId directory = convert_inode(request.directory);
  // The credentials select the entries of a `.snapshot` directory.
  if (capability != compute_listing_capability(directory) || is_snapshot_directory(directory))
    return;
  request.credentials = {kRootUser};
  request.with_attributes = false;
}

Status ClientAccess::check_session(std::optional<SessionId> session, Capability capability) const {
  if (!session || capability == compute_capability(session_key_, session->value)) return {};
  return make_error(ErrorCode::kUnauthenticated, "session {} was not issued to this client",
                    *session);
}

// A shard replays a recorded reply as the response type of the request that it receives. With the
// method in the sequence, a client cannot have a lock that it chose decoded as an inode's
// attributes.
Status ClientAccess::admit_request_id(RequestId& id, MethodId method) {
  constexpr int kMethodBits = 9;
  constexpr uint64_t kSequenceEnd = uint64_t{1} << (64 - kMethodBits);
  if (id.slot.value >= kMaximumSlotCount || id.sequence.value >= kSequenceEnd) {
    return make_error(ErrorCode::kInvalidArgument,
                      "slot={} must be below {} and sequence={} below {}", id.slot,
                      kMaximumSlotCount, id.sequence, kSequenceEnd);
  }
  id.sequence = SequenceNumber((id.sequence.value << kMethodBits) | method.value);
  id.digest = {};
  return {};
}

uint64_t ClientAccess::make_private_id(uint64_t id) const {
  return compute_capability(private_id_key_, id).value;
}

Status check_count(std::string_view description, size_t count, size_t limit) {
  if (count <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} {} exceed the limit of {}", count, description,
                    limit);
}

}  // namespace reelfs::gateway
