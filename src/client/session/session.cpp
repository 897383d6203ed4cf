#include "client/session/session.h"

#include <algorithm>

#include "client/file/open_inode.h"
#include "protocol/export_operations.h"
#include "runtime/test_hooks.h"
#include "runtime/wait_for_all.h"

namespace reelfs::client {
namespace {

constexpr Duration kMinimumKeepAliveInterval = 10ms;
// A keep-alive whose attempts are stuck would use up the 60 s for which a client may be away.
constexpr Duration kKeepAliveTimeout = 4s;
// Under overload the hedge delay exceeds kKeepAliveTimeout, so every keep-alive would go to the
// same node. After this many timeouts in a row, the next one goes to another.
constexpr int kKeepAliveTimeoutsPerNode = 3;
constexpr Duration kRootSquashingLifetime = 1s;

Status discard_response(Result<rpc::Empty> reply) {
  if (!reply) return make_error(std::move(reply.error()));
  return {};
}

}  // namespace

Session::Session(Client& client, Route route, SessionId id)
    : client_(client), route_(std::move(route)), id_(id) {}

Task<Result<std::unique_ptr<Session>>> Session::create_session(
    Client& client, std::optional<Duration> timeout, std::shared_ptr<LostWrites> lost_writes) {
  CO_RETURN_IF_ERROR(co_await client.discover_nodes(timeout));
  Route route = client.create_route();
  CO_ASSIGN_OR_RETURN(
      const CreateSessionResponse response,
      co_await client.call(
          route, CreateSessionRequest{client.get_options().name, get_loop().generate_random()},
          timeout));
  std::unique_ptr<Session> session(new Session(client, route, response.session));
  session->lost_writes_ = std::move(lost_writes);
  session->squashes_root_ = response.squashes_root;
  session->keep_alive_interval_ = std::max(response.keep_alive_interval, kMinimumKeepAliveInterval);
  session->start_keep_alives();
  co_return session;
}

Task<Result<std::unique_ptr<Session>>> Session::adopt_session(
    Client& client, SessionId id, Capability capability, Duration timeout,
    std::shared_ptr<LostWrites> lost_writes) {
  CO_RETURN_IF_ERROR(co_await client.discover_nodes(timeout));
  std::unique_ptr<Session> session(new Session(client, client.create_route(), id));
  session->lost_writes_ = std::move(lost_writes);
  client.get_capabilities().record_capabilities(
      CreateSessionResponse{.session = id, .capability = capability});
  CO_RETURN_IF_ERROR(co_await client.call(session->route_, AdoptSessionRequest{id}, timeout));
  co_return session;
}

bool Session::try_finish_changes() {
  cancelled_mutations_.start_fences();
  bool is_finished = cancelled_mutations_.is_empty();
  for (const auto& [id, inode] : open_inodes_) {
    inode->get_write_buffer().start_flush();
    is_finished &= inode->get_write_buffer().is_empty() && inode->get_locks().is_idle();
  }
  return is_finished && slots_.is_idle();
}

Task<std::vector<std::shared_ptr<OpenInode>>> Session::flush_writes_since(TimePoint time) {
  std::vector<std::shared_ptr<OpenInode>> inodes;
  for (const auto& [id, inode] : open_inodes_) {
    if (inode->get_write_buffer().may_have_writes_since(time))
      inodes.push_back(inode->shared_from_this());
  }
  // A flush that started after another had ended would also wait for the writes in between.
  std::vector<Task<>> flushes;
  flushes.reserve(inodes.size());
  for (const auto& inode : inodes) flushes.push_back(inode->get_write_buffer().flush_segments());
  co_await wait_for_all(std::move(flushes));
  co_return inodes;
}

Task<> Session::prepare_lock_release(InodeId inode, TimePoint lock_time) {
  if (on_lock_release_ && !has_ended_) co_await on_lock_release_(inode);
  co_await flush_writes_since(lock_time);
}

Task<Status> Session::close_session(std::optional<Duration> timeout) {
  const auto inodes = co_await flush_writes_since(TimePoint::min());
  mark_ended();
  co_await cache_.release_leases();
  CO_RETURN_IF_ERROR(co_await client_.call(route_, CloseSessionRequest{id_}, timeout));
  for (const auto& inode : inodes) CO_RETURN_IF_ERROR(lost_writes_->report_loss(inode->get_id()));
  co_return Status();
}

Task<Result<Attributes>> Session::lookup_entry(Credentials credentials, EntryName entry,
                                               LookupDetail detail) {
  CO_RETURN_IF_ERROR(check_not_ended());
  if (squashes_root_) squash_root(credentials);
  co_return merge_local_state(
      co_await cache_.lookup_entry({std::move(credentials), std::move(entry)}, detail));
}

std::optional<Result<Attributes>> Session::find_entry_without_groups(
    Credentials credentials, EntryName entry, LookupDetail detail,
    SearchVerifier is_search_verified) {
  if (has_ended_) return std::nullopt;
  if (squashes_root_) squash_root(credentials);
  auto reply = cache_.find_entry_without_groups({std::move(credentials), std::move(entry)}, detail,
                                                is_search_verified);
  if (!reply) return std::nullopt;
  return merge_local_state(std::move(*reply));
}

Task<Status> Session::check_access(Credentials credentials, InodeId inode, uint8_t access_mask) {
  CO_RETURN_IF_ERROR(check_not_ended());
  if (squashes_root_) squash_root(credentials);
  co_return discard_response(
      co_await cache_.check_access({std::move(credentials), inode, access_mask}));
}

Task<Result<ReadDirectoryResponse>> Session::read_directory(ReadDirectoryRequest request) {
  CO_RETURN_IF_ERROR(check_not_ended());
  if (squashes_root_) squash_root(request.credentials);
  co_return co_await cache_.read_directory(std::move(request));
}

Task<Result<Attributes>> Session::get_attributes(InodeId inode) {
  CO_RETURN_IF_ERROR(check_not_ended());
  co_return merge_local_state(co_await cache_.get_attributes(inode));
}

std::optional<Attributes> Session::find_open_attributes(InodeId inode) const {
  const std::shared_ptr<OpenInode> held = find_open_inode(inode);
  if (!held) return std::nullopt;
  return held->get_merged_attributes();
}

Task<Result<Permissions>> Session::get_directory_permissions(InodeId directory) {
  CO_RETURN_IF_ERROR(check_not_ended());
  co_return co_await cache_.get_directory_permissions(directory);
}

Task<Result<Attributes>> Session::set_attributes(SetAttributesRequest request) {
  if (const std::shared_ptr<OpenInode> written = find_open_inode(request.inode)) {
    if (co_await written->try_flush_with_times(request)) {
      record_coverage("client.times_set_by_write");
      co_return written->get_merged_attributes();
    }
  }
  co_await flush_inode(request.inode);
  const bool removes_content = request.size == 0;
  const std::shared_ptr<OpenInode> held = find_open_inode(request.inode);
  std::optional<ChangeHistory::PendingChange> change;
  if (held) change.emplace(held->get_history());
  Result<Attributes> attributes = co_await call(std::move(request));
  if (attributes && change) change->record_reply(*attributes);
  if (attributes && removes_content) lost_writes_->forget_loss(attributes->inode);
  co_return merge_local_state(std::move(attributes));
}

Task<Result<std::vector<std::string>>> Session::list_extended_attributes(
    Credentials credentials, InodeId inode, std::optional<OpenToken> open_proof) {
  const std::shared_ptr<OpenInode> held = find_open_inode(inode);
  if (held && held->lacks_extended_attributes(held->get_committed_attributes())) {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await get_attributes(inode));
    if (held->lacks_extended_attributes(attributes)) {
      record_coverage("client.attribute_list_from_open");
      co_return std::vector<std::string>();
    }
  }
  co_return co_await call(ListExtendedAttributesRequest{
      .credentials = std::move(credentials), .inode = inode, .open_proof = open_proof});
}

Task<Result<Attributes>> Session::create_directory(Credentials credentials, EntryName entry,
                                                   uint16_t mode) {
  return create_entry({.credentials = std::move(credentials),
                       .entry = std::move(entry),
                       .type = FileType::kDirectory,
                       .mode = mode});
}

Task<Result<Attributes>> Session::create_entry(CreateRequest request) {
  request.open_access_mask = 0;
  CO_ASSIGN_OR_RETURN(const CreateResponse response, co_await call(std::move(request)));
  co_return merge_local_state(response.attributes);
}

Task<Result<Attributes>> Session::link_inode(Credentials credentials, InodeId inode,
                                             EntryName entry) {
  co_return merge_local_state(co_await call(LinkRequest{
      .credentials = std::move(credentials), .entry = std::move(entry), .inode = inode}));
}

Task<Status> Session::remove_entry(Credentials credentials, EntryName entry, RemoveKind kind) {
  co_return discard_response(co_await call(RemoveRequest{
      .credentials = std::move(credentials), .entry = std::move(entry), .kind = kind}));
}

Task<Status> Session::rename_entry(Credentials credentials, EntryName source, EntryName destination,
                                   RenameMode mode) {
  cache_.get_path_refresher().record_rename(source.directory);
  co_return discard_response(co_await call(RenameRequest{.credentials = std::move(credentials),
                                                         .entry = std::move(destination),
                                                         .source = std::move(source),
                                                         .mode = mode}));
}

Task<Result<std::string>> Session::read_symlink(InodeId inode) {
  CO_RETURN_IF_ERROR(check_not_ended());
  co_return co_await cache_.read_symlink(inode);
}

Task<Result<std::unique_ptr<OpenFile>>> Session::open_file(Credentials credentials, InodeId inode,
                                                           OpenOptions options, OpenHints hints) {
  CO_RETURN_IF_ERROR(check_not_ended());
  if (squashes_root_) squash_root(credentials);
  CO_RETURN_IF_ERROR(check_inode_capacity(inode));
  std::shared_ptr<OpenInode> held = hold_found_inode(inode, options.round_count_before_lookup);
  const ContentGeneration generation = held->get_generation();
  OpenRequest request{id_, credentials, inode, options.get_required_rights(), held->is_protected()};
  const bool may_use_cache = hints.may_use_cache;
  add_open_hints(request, std::move(hints));
  CO_ASSIGN_OR_RETURN(OpenResponse response,
                      co_await cache_.open_file(std::move(request), may_use_cache));
  held->mark_protected();
  // The content may predate a write or a lock that completed while the request was in flight.
  if (options.truncates || held->get_generation() != generation) response.content.reset();
  held->observe_attributes(response.attributes);
  if (response.lacks_extended_attributes) held->set_attribute_free_counter(response.attributes);
  if (options.truncates) {
    CO_RETURN_IF_ERROR(co_await set_attributes(
        {.credentials = credentials, .inode = inode, .token = response.token, .size = 0}));
  }
  const Attributes attributes = held->get_merged_attributes();
  co_return std::make_unique<OpenFile>(std::move(held),
                                       FileAuthority{std::move(credentials), response.token},
                                       options, attributes, std::move(response.content), false);
}

void Session::add_open_hints(OpenRequest& request, OpenHints hints) const {
  // Only a client below an export has capabilities.
  if (!client_.may_send_open_hints() ||
      client_.get_capabilities().find_inode(request.inode) == Capability())
    return;
  request.found_entry = std::move(hints.found_entry);
  request.earlier_token = hints.earlier_token;
}

Task<std::optional<OpenToken>> Session::find_open_proof(InodeId inode) {
  const std::shared_ptr<OpenInode> held = find_open_inode(inode);
  if (!held || !held->get_open_token() ||
      client_.get_capabilities().find_inode(inode) == Capability()) {
    co_return std::nullopt;
  }
  // The upgrade to feature version 5 may have ended since the last query.
  co_return co_await client_.confirm_acl_support() ? held->get_open_token() : std::nullopt;
}

Task<Result<std::unique_ptr<OpenFile>>> Session::open_entry(Credentials credentials,
                                                            EntryName entry, OpenOptions options) {
  while (true) {
    options.round_count_before_lookup = get_round_count();
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await lookup_entry(credentials, entry));
    auto file = co_await open_file(credentials, attributes.inode, options, {.found_entry = entry});
    if (!has_error(file, ErrorCode::kStaleInode)) co_return file;
    record_coverage("client.entry_replaced_before_open");
  }
}

Task<Result<std::unique_ptr<OpenFile>>> Session::create_file(Credentials credentials,
                                                             EntryName entry,
                                                             CreateFileOptions options) {
  while (true) {
    options.open.round_count_before_lookup = get_round_count();
    CO_RETURN_IF_ERROR(check_inode_capacity(InodeId()));
    const ReportTracker::PendingCreate pending_create(reports_, entry.directory);
    CO_ASSIGN_OR_RETURN(const CreateResponse response,
                        co_await call(CreateRequest{.credentials = credentials,
                                                    .entry = entry,
                                                    .mode = options.mode,
                                                    .is_exclusive = options.is_exclusive,
                                                    .open_access_mask = options.open.access_mask,
                                                    .is_anonymous = options.is_anonymous,
                                                    .umasked_bits = options.umasked_bits}));
    const Attributes& attributes = response.attributes;
    cache_.get_path_refresher().record_create(entry.directory, credentials);
    if (response.was_created && response.token) {
      // Another file of this session may have opened the inode, and changed it, before this reply.
      std::optional<Bytes> content;
      if (!is_inode_open(attributes.inode)) content.emplace();
      std::shared_ptr<OpenInode> held = hold_inode(attributes.inode);
      held->mark_protected();
      held->observe_attributes(attributes);
      co_return std::make_unique<OpenFile>(std::move(held),
                                           FileAuthority{std::move(credentials), *response.token},
                                           options.open, attributes, std::move(content), true);
    }
    if (attributes.type == FileType::kDirectory) co_return make_error(ErrorCode::kIsDirectory);
    if (attributes.type != FileType::kRegular) co_return make_error(ErrorCode::kAlreadyExists);
    auto file =
        co_await open_file(credentials, attributes.inode, options.open, {.found_entry = entry});
    if (!has_error(file, ErrorCode::kStaleInode)) co_return file;
  }
}

Task<> Session::flush_inode(InodeId inode) {
  if (const std::shared_ptr<OpenInode> held = find_open_inode(inode)) {
    co_await held->get_write_buffer().flush_segments();
  }
}

Task<Status> Session::release_owner_locks(InodeId inode, LockOwnerId owner) {
  const std::shared_ptr<OpenInode> held = find_open_inode(inode);
  if (!held) co_return Status();
  co_return co_await held->get_locks().release_owner(LockFamily::kByteRange, owner);
}

Task<Result<ReadResponse>> Session::read_from_node(std::string holder_address,
                                                   ReadRequest request) {
  CO_RETURN_IF_ERROR(check_not_ended());
  Route route = client_.make_holder_route(route_, holder_address);
  co_return co_await client_.call(route, std::move(request));
}

Status Session::check_not_ended() const {
  if (!has_ended_) return {};
  return make_error(ErrorCode::kSessionExpired, "session {} has expired or was closed", id_);
}

Task<> Session::wait_until_ended() {
  if (!has_ended_) co_await end_waiters_.wait();
}

void Session::mark_ended() {
  if (has_ended_) return;
  bool has_lost_lock = false;
  for (const auto& [id, inode] : open_inodes_) {
    has_lost_lock |= inode->get_locks().has_granted_locks();
    if (!inode->get_write_buffer().is_empty())
      inode->get_write_buffer().record_loss(ErrorCode::kSessionExpired);
  }
  has_ended_ = true;
  if (has_lost_lock && on_lock_loss_) on_lock_loss_(*this);
  end_waiters_.notify_all();
}

Task<> Session::send_keep_alives(Duration interval) {
  // A random phase spreads the keep-alives of sessions that were created together.
  co_await sleep_for(Duration(get_loop().generate_random() % interval.count()));
  int timeout_count = 0;
  while (!has_ended_) {
    cancelled_mutations_.start_fences();
    const Status status = co_await renew_session(kKeepAliveTimeout);
    timeout_count = has_error(status, ErrorCode::kTimeout) ? timeout_count + 1 : 0;
    if (timeout_count == kKeepAliveTimeoutsPerNode) {
      timeout_count = 0;
      NodePool& nodes = client_.get_nodes();
      nodes.suspect_node(nodes.get_selector().select_first_node(route_), route_);
    }
    if (status || !is_transient(status.error().code)) co_await sleep_for(interval);
  }
}

Task<Status> Session::renew_session(Duration timeout) {
  KeepAliveRequest request = reports_.begin_report();
  request.session = id_;
  if (!is_bug_planted("client.omit_held_inodes")) {
    request.held_inodes.reserve(open_inodes_.size());
    for (const auto& [id, inode] : open_inodes_) request.held_inodes.push_back(id);
  }
  const TimePoint send_time = get_loop().get_time();
  Result<ReportRound> round = co_await client_.call(route_, std::move(request), timeout);
  if (has_error(round, ErrorCode::kSessionExpired)) mark_ended();
  if (!round) co_return make_error(std::move(round.error()));
  reports_.receive_round(*round);
  renewal_time_ = std::max(renewal_time_, send_time);
  co_return Status();
}

Task<Status> Session::refresh_root_squashing() {
  const TimePoint now = get_loop().get_time();
  if (now < squashing_expiry_) co_return Status();
  // Without an export, the caller's next request fails too.
  const Result<RootSquashing> reply = co_await call(GetRootSquashingRequest());
  if (squashing_expiry_ > now + kRootSquashingLifetime) co_return Status();
  if (reply) squashes_root_ = reply->squashes_root;
  squashing_expiry_ = reply && !reply->may_change ? TimePoint::max() : now + kRootSquashingLifetime;
  co_return Status();
}

Status Session::check_inode_capacity(InodeId inode) const {
  const size_t limit = client_.get_options().held_inode_limit;
  if (open_inodes_.size() + reports_.get_pending_create_count() < limit || is_inode_open(inode))
    return {};
  return make_error(ErrorCode::kTooManyOpenFiles, "the session has {} open files", limit);
}

std::shared_ptr<OpenInode> Session::hold_found_inode(
    InodeId inode, std::optional<RoundCount> round_count_before_lookup) {
  std::shared_ptr<OpenInode> held = hold_inode(inode);
  if (round_count_before_lookup && reports_.is_still_protected(*round_count_before_lookup))
    held->mark_protected();
  return held;
}

std::shared_ptr<OpenInode> Session::hold_inode(InodeId inode) {
  if (std::shared_ptr<OpenInode> held = find_open_inode(inode)) return held;
  return std::make_shared<OpenInode>(*this, inode);
}

std::shared_ptr<OpenInode> Session::find_open_inode(InodeId inode) const {
  const auto position = open_inodes_.find(inode);
  return position == open_inodes_.end() ? nullptr : position->second->shared_from_this();
}

Result<Attributes> Session::merge_local_state(Result<Attributes> attributes) const {
  if (!attributes) return attributes;
  // The cache may have kept the attributes for longer than the table has kept their capability.
  client_.get_capabilities().record_capabilities(*attributes);
  if (attributes->type != FileType::kRegular) return attributes;
  const std::shared_ptr<OpenInode> held = find_open_inode(attributes->inode);
  if (!held) return attributes;
  held->observe_attributes(*attributes);
  return held->get_merged_attributes();
}

}  // namespace reelfs::client
