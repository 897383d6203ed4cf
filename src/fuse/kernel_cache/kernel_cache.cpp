#include "fuse/kernel_cache/kernel_cache.h"

#include <spdlog/spdlog.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <ctime>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/kernel_stack.h"
#include "fuse/kernel/conversions.h"
#include "fuse/mount_state.h"
#include "fuse/permissions/private_directory.h"
#include "fuse/permissions/search_check.h"

namespace reelfs::fuse {
namespace {

// A fill costs about one request, so it follows only the second use within this time.
constexpr Duration kMaximumUseInterval = 250ms;
// Lets the caller pass the node first, because a reply to it would end the timeouts.
constexpr Duration kFillDelay = 300us;
constexpr Duration kFillRetryDelay = 1s;
constexpr Duration kUsageRetention = 2s;
constexpr Duration kDeadlinePollInterval = 5ms;
// Is among the Fill::path_keys of every directory. No server recalls it.
const LeaseKey kAllAttributesKey{InodeId(), LeaseScope::kContent};

// No server recalls this key, because only gateways hold its scope.
LeaseKey make_search_key(InodeId directory) { return {directory, LeaseScope::kSubtree}; }

ClockReading read_clocks() {
  // This clock advances with the kernel's ticks.
  timespec time = {};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return {get_loop().get_time(),
          TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec))};
}

// An aborted connection accepts no invalidation, but its caches remain in use until the unmount.
bool may_have_superblock(dev_t device) {
  const std::string path = fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
  return access(path.c_str(), F_OK) == 0 || access("/sys/class/bdi", F_OK) != 0;
}

// True if the kernel has the permissions `current` of `node`, and will read only their ACL. After
// the removal of an ACL, read_current_acl gives a permission check one that getxattr must not see.
bool has_cacheable_permissions(const KernelNode& node, const Attributes& current) {
  const std::optional<Permissions>& last = node.permissions.get_last_permissions();
  return last == get_permissions(current) && !node.permissions.needs_refresh() &&
         !node.permissions.has_lost_access_acl();
}

bool may_have_unapplied_lookup(const KernelNode& node) {
  return node.directory && node.directory->may_have_unapplied_lookup;
}

}  // namespace

void KernelCache::enable_fills() {
  if (mode_ == KernelCacheMode::kOff) return;
  // LookupHistory would confuse the lookups of different calls.
  if (!can_inspect_all_threads()) {
    spdlog::info(
        "the kernel caches no names, because the daemon cannot read /proc/ID/syscall and "
        "/proc/ID/stack of every caller");
    mode_ = KernelCacheMode::kOff;
    return;
  }
  fill_thread_.emplace(OwnMount{state_.options.mount_point, state_.device, state_.node_generation},
                       [this] {
                         if (fill_thread_->has_returned()) end_fill();
                       });
  state_.nodes.set_move_handler(std::bind_front(&KernelCache::handle_move, this));
  is_filling_ = true;
}

Task<> KernelCache::start_fills() {
  if (!fill_thread_) co_return;
  static_cast<void>(co_await walk_paths({}));
  tasks_.spawn_task(run_fills());
}

Task<Status> KernelCache::walk_paths(std::vector<FillPath> paths) {
  Status status = co_await fill_thread_->walk_paths(std::move(paths));
  if (has_error(status, ErrorCode::kNotSupported)) {
    spdlog::info(
        "the kernel caches no names, which needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH: {}",
        describe_error(status.error()));
    mode_ = KernelCacheMode::kOff;
  }
  co_return status;
}

Task<> KernelCache::stop_fills() {
  mode_ = KernelCacheMode::kOff;
  refills_.stop_refills();
  export_access_.stop_checks();
  progress_.notify_all();
  while (is_filling_) co_await progress_.wait();
  tasks_.cancel_tasks();
}

bool KernelCache::try_end_timeouts() {
  start_invalidations(tracker_.list_keys());
  tracker_.advance_time(read_clocks());
  send_invalidations();
  // Ends the delay before another attempt.
  progress_.notify_all();
  return !is_filling_ && !running_fill_ && tracker_.has_completed(tracker_.get_last_id());
}

const LeasedValues* KernelCache::find_leased_values() const {
  const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
  if (!session || state_.is_stopping || is_paused_ || mode_ == KernelCacheMode::kOff)
    return nullptr;
  return session->get_cache().get_lease().use_lease() ? &session->get_cache().get_values()
                                                      : nullptr;
}

bool KernelCache::is_cacheable_directory(KernelNodeId id) const {
  const KernelNode* node = state_.nodes.find_node(id);
  return node != nullptr && node->directory && !is_snapshot_inode(node->inode) &&
         !is_snapshot_directory(node->inode) && !state_.nodes.is_alias(id) &&
         state_.parent_verifier.is_dentry_confirmed(id);
}

std::optional<KernelCache::LeasedValue> KernelCache::find_cacheable_entry(
    const KernelName& name) const {
  const LeasedValues* values = find_leased_values();
  if (values == nullptr || !is_cacheable_directory(name.parent)) return std::nullopt;
  const EntryName entry{state_.nodes.get_node(name.parent).inode, name.name};
  std::optional<CachedLookup> lookup = values->find_lookup(entry, LeaseScope::kPath);
  const LeaseScope scope = lookup ? LeaseScope::kPath : LeaseScope::kContent;
  if (!lookup) lookup = values->find_lookup(entry, scope);
  if (!lookup || !lookup->attributes ||
      (state_.sessions.find_current_session()->squashes_root() &&
       does_search_depend_on_root_group(lookup->directory_permissions))) {
    return std::nullopt;
  }
  const std::optional<KernelNodeId> id = state_.nodes.find_inode(lookup->attributes->inode);
  if (!id || id == kRootNode) return std::nullopt;
  const KernelNode& node = state_.nodes.get_node(*id);
  const bool has_single_dentry =
      node.directory ? is_cacheable_directory(*id) && state_.nodes.find_directory(name) == id
                     : lookup->attributes->type == FileType::kSymlink &&
                           lookup->attributes->link_count == 1 && !node.may_have_other_dentry;
  if (!has_single_dentry || node.get_last_name() != name || may_have_unapplied_lookup(node) ||
      !has_cacheable_permissions(node, *lookup->attributes)) {
    return std::nullopt;
  }
  std::optional<LeaseKey> key = values->find_entry_key(entry, node.inode);
  if (!key) return std::nullopt;
  LeasedValue value{.node = *id,
                    .key = std::move(*key),
                    .attributes = *lookup->attributes,
                    .permission_key = make_inode_lease_key(*lookup->attributes, scope)};
  if (!is_private_directory(lookup->directory_permissions)) return value;
  value.search_key = make_search_key(entry.directory);
  value.is_distinct_child =
      !node.directory ||
      !continues_private_parent(get_permissions(value.attributes), lookup->directory_permissions);
  KernelDirectory& parent = state_.nodes.get_directory(name.parent);
  // A thread that has found the attributes valid can be preempted before it needs the ACL.
  if (has_denied_thread(parent) || (parent.withholds_acl && !can_check_by_acl_reads(name.parent)) ||
      (value.is_distinct_child && !may_cache_distinct_child(name.parent))) {
    return std::nullopt;
  }
  return value;
}

// An attribute timeout of the private directory `id` saves more requests, if it can get one.
bool KernelCache::may_cache_distinct_child(KernelNodeId id) const {
  const KernelNode& node = state_.nodes.get_node(id);
  if (mode_ != KernelCacheMode::kFull || node.directory->withholds_acl) return true;
  if (node.directory->attribute_timeout_end >= read_kernel_time()) return false;
  if (id == kRootNode || node.directory->has_cached_distinct_child) return true;
  const KernelNode* parent = state_.nodes.find_node(node.directory->location.parent);
  if (parent == nullptr) return false;
  const std::optional<Permissions>& permissions = node.permissions.get_last_permissions();
  const std::optional<Permissions>& parent_permissions = parent->permissions.get_last_permissions();
  return permissions && parent_permissions &&
         !continues_private_parent(*permissions, *parent_permissions);
}

bool KernelCache::can_check_by_acl_reads(KernelNodeId id) const {
  const client::Session& session = *state_.sessions.find_current_session();
  const Permissions* permissions = state_.nodes.get_node(id).permissions.find_unambiguous_acls();
  return permissions != nullptr &&
         do_acl_reads_show_searches(*permissions,
                                    session.squashes_root() || session.may_have_export());
}

// The key of the name of `id` is among its path keys, and covers the permissions of its parent.
KernelCache::SearchCheck KernelCache::select_search_check(KernelNodeId id,
                                                          const Permissions& permissions,
                                                          const LeasedValues& values) const {
  KernelDirectory& directory = state_.nodes.get_directory(id);
  bool continues_parent = false;
  if (id != kRootNode) {
    const std::optional<CachedLookup> lookup =
        values.find_lookup(get_known_link(directory).entry, LeaseScope::kContent);
    // The reply to each lookup of an uncached name would end the timeout.
    if (!lookup || (is_private_directory(lookup->directory_permissions) && !has_cacheable_name(id)))
      return SearchCheck::kGetattr;
    continues_parent = continues_private_parent(permissions, lookup->directory_permissions);
  }
  if (!is_private_directory(permissions)) return SearchCheck::kNone;
  if (has_denied_thread(directory) || has_retrying_thread(directory)) return SearchCheck::kGetattr;
  if (mode_ == KernelCacheMode::kFull && continues_parent && !directory.has_cached_distinct_child &&
      !directory.withholds_acl) {
    return SearchCheck::kNone;
  }
  return can_check_by_acl_reads(id) ? SearchCheck::kAclRead : SearchCheck::kGetattr;
}

// A move of the directory recalls this key too, so it also covers the target of `..`.
std::optional<KernelCache::LeasedValue> KernelCache::find_cacheable_attributes(
    KernelNodeId id) const {
  if (!caches_attributes(mode_) || !is_cacheable_directory(id)) return std::nullopt;
  const KernelNode& node = state_.nodes.get_node(id);
  const LeasedValues* values = find_leased_values();
  const CachedInode* cached =
      values != nullptr ? values->find_inode(node.inode, LeaseScope::kContent) : nullptr;
  if (cached == nullptr || cached->attributes.link_count == 0 ||
      !has_cacheable_permissions(node, cached->attributes) ||
      (id != kRootNode && cached->attributes.parent != node.directory->parent_inode)) {
    return std::nullopt;
  }
  if (node.directory->required_getattr_count > 0 ||
      read_kernel_time() < attribute_suspension_end_ ||
      !export_access_.permits_attribute_timeouts())
    return std::nullopt;
  const SearchCheck check = select_search_check(id, get_permissions(cached->attributes), *values);
  if (check == SearchCheck::kGetattr) return std::nullopt;
  std::optional<std::vector<LeaseKey>> path_keys = find_path_keys(id, *values);
  if (!path_keys || !state_.supervisor.permits_attribute_timeouts()) return std::nullopt;
  return LeasedValue{.node = id,
                     .key = {node.inode, LeaseScope::kContent},
                     .attributes = cached->attributes,
                     .path_keys = std::move(*path_keys),
                     .needs_withheld_acl = check == SearchCheck::kAclRead};
}

// The kernel refuses a rename by its own ancestors of the directory at which a path starts. After
// a move of one of those, the getattr of that directory must arrive; see finish_directory_lookup.
std::optional<std::vector<LeaseKey>> KernelCache::find_path_keys(KernelNodeId id,
                                                                 const LeasedValues& values) const {
  std::vector<LeaseKey> keys = {kAllAttributesKey};
  // Leased names are all current, so they form no loop.
  while (id != kRootNode) {
    if (!is_cacheable_directory(id)) return std::nullopt;
    const KernelDirectory& directory = state_.nodes.get_directory(id);
    const DirectoryLink link = get_known_link(directory);
    std::optional<LeaseKey> key = values.find_entry_key(link.entry, link.inode);
    if (!key) return std::nullopt;
    keys.push_back(std::move(*key));
    id = directory.location.parent;
  }
  return keys;
}

Task<KernelTime> KernelCache::suspend_all_attributes(Duration duration) {
  if (!fill_thread_) co_return KernelTime::max();
  const KernelTime end_time = read_kernel_time() + duration;
  attribute_suspension_end_ = std::max(attribute_suspension_end_, end_time);
  start_attribute_invalidations();
  co_await wait_for_invalidations();
  co_return end_time;
}

void KernelCache::start_attribute_invalidations() { start_invalidations({&kAllAttributesKey, 1}); }

Task<> KernelCache::record_read_only_refusal() {
  if (!caches_attributes(mode_)) co_return;
  export_access_.record_refusal();
  co_await wait_for_invalidations();
}

bool KernelCache::has_cacheable_name(KernelNodeId id) const {
  if (id == kRootNode) return false;
  const KernelNode& node = state_.nodes.get_node(id);
  const std::optional<LeasedValue> entry = find_cacheable_entry(node.get_last_name());
  return entry && entry->attributes.inode == node.inode;
}

KernelCache::NodeUsage& KernelCache::get_usage(KernelNodeId id) {
  const TimePoint now = get_loop().get_time();
  if (now >= next_usage_cleanup_time_) {
    next_usage_cleanup_time_ = now + kUsageRetention;
    absl::erase_if(usages_, [&](const auto& entry) {
      const NodeUsage& usage = entry.second;
      return std::max(std::ranges::max(usage.last_use_times), usage.attribute_timeout_end) <
             now - kUsageRetention;
    });
  }
  return usages_[id];
}

void KernelCache::record_use(KernelNodeId id, UseKind kind) {
  if (!fill_thread_ || mode_ == KernelCacheMode::kOff || due_nodes_.contains(id)) return;
  if (caches_attributes(mode_) && !is_paused_) export_access_.start_check_if_due();
  const TimePoint now = get_loop().get_time();
  TimePoint& last_use_time = get_usage(id).last_use_times[static_cast<size_t>(kind)];
  if (std::exchange(last_use_time, now) < now - kMaximumUseInterval) return;
  const bool is_fillable =
      kind == UseKind::kLookup
          ? has_cacheable_name(id) || may_have_unapplied_lookup(state_.nodes.get_node(id))
          : find_cacheable_attributes(id).has_value();
  if (!is_fillable) return;
  request_fill(id);
  const KernelNodeId parent = state_.nodes.get_node(id).get_last_name().parent;
  for (const KernelNodeId other_id : working_set_.record_due_fill(id, parent, now))
    request_fill(other_id);
}

void KernelCache::record_listing(KernelNodeId id) {
  const auto usage = usages_.find(id);
  if (usage != usages_.end() && get_loop().get_time() < usage->second.attribute_timeout_end)
    request_fill(id);
}

void KernelCache::request_fill(KernelNodeId id) {
  due_nodes_.insert(id);
  if (!std::exchange(is_filling_, true)) tasks_.spawn_task(run_fills());
}

Task<> KernelCache::run_fills() {
  while (!due_nodes_.empty()) {
    co_await sleep_for(kFillDelay);
    const auto ids = std::exchange(due_nodes_, {});
    const std::shared_ptr<client::Session> session = state_.sessions.find_current_session();
    if (!session || session->get_cache().get_lease().get_expiry() <
                        get_loop().get_time() + FillTracker::kMinimumRemainingLease) {
      continue;
    }
    if (caches_attributes(mode_) && !is_paused_) export_access_.start_check_if_due();
    std::vector<FillPath> paths;
    absl::flat_hash_set<KernelNodeId> cacheable_ids;
    for (const KernelNodeId id : ids) {
      if (auto path = prepare_fill(id, cacheable_ids)) paths.push_back(std::move(*path));
    }
    Status status;
    if (!paths.empty()) status = co_await walk_paths(std::move(paths));
    prepared_directories_.clear();
    if (!status && mode_ != KernelCacheMode::kOff) co_await progress_.wait_for(kFillRetryDelay);
  }
  is_filling_ = false;
  progress_.notify_all();
}

std::optional<FillPath> KernelCache::prepare_fill(
    KernelNodeId id, absl::flat_hash_set<KernelNodeId>& cacheable_ids) {
  KernelNode* node = state_.nodes.find_node(id);
  if (node == nullptr) return std::nullopt;
  FillPath path{.start = id};
  if (may_have_unapplied_lookup(*node)) {
    path = {.start = node->directory->location.parent, .moved_child = id};
    if (!is_cacheable_directory(id) || !is_cacheable_directory(path.start)) return std::nullopt;
  } else if (const std::optional<LeasedValue> attributes = find_cacheable_attributes(id)) {
    path.fills_attributes = true;
    update_withheld_acl(id, *attributes);
    // The kernel keeps an ACL for as long as the attributes, whichever thread has read it.
    if (node->permissions.get_version() != PermissionVersion())
      state_.kernel.invalidate_attributes(id);
    prepared_directories_.insert(node->inode);
  }
  // Leased names are all current, so they form no loop.
  while (cacheable_ids.contains(path.start) || has_cacheable_name(path.start)) {
    cacheable_ids.insert(path.start);
    const KernelName& name = state_.nodes.get_node(path.start).get_last_name();
    const KernelNode& parent = state_.nodes.get_node(name.parent);
    const std::optional<Permissions>& permissions = parent.permissions.get_last_permissions();
    path.names.push_back({name.name, parent.directory->withholds_acl && permissions
                                         ? permissions->user
                                         : kRootUser});
    path.start = name.parent;
  }
  if (path.names.empty() && !path.fills_attributes && !path.moved_child) return std::nullopt;
  std::ranges::reverse(path.names);
  return path;
}

OwnMount KernelCache::get_own_mount() const {
  const bool has_clone = fill_thread_ && fill_thread_->has_clone();
  return {has_clone ? fill_thread_->format_clone_path() : state_.options.mount_point, state_.device,
          state_.node_generation};
}

bool KernelCache::owns_thread(pid_t thread_id) const {
  return fill_thread_ && (thread_id == fill_thread_->get_thread_id() ||
                          thread_id == entry_invalidator_.get_thread_id());
}

void KernelCache::serve_lookup(fuse_req_t handle, const KernelName& name) {
  if (fuse_req_ctx(handle)->pid != fill_thread_->get_thread_id()) {
    fuse_reply_err(handle, ENOENT);
    return;
  }
  end_fill();
  if (const std::optional<KernelNodeId> child = fill_thread_->find_child_of_locked_directory()) {
    KernelNode* node = state_.nodes.find_node(*child);
    if (node != nullptr && node->directory && node->directory->location.parent == name.parent) {
      node->directory->may_have_unapplied_lookup = false;
      // That lookup may have moved the dentry back. The next use corrects that before any fill.
      due_nodes_.erase(*child);
    }
    fuse_reply_err(handle, ENOMEM);
    return;
  }
  const std::optional<LeasedValue> entry = find_cacheable_entry(name);
  std::optional<LeasedValue> attributes = entry ? find_cacheable_attributes(entry->node) : entry;
  const double timeout = entry ? begin_fill(entry->node, entry, attributes) : 0;
  if (!entry || timeout == 0) {
    // See Request::abort_lookup.
    fuse_reply_err(handle, ENOMEM);
    return;
  }
  const KernelNodeId id = entry->node;
  const Attributes& values = attributes ? attributes->attributes : entry->attributes;
  state_.nodes.add_lookup(name, values);
  const fuse_entry_param reply{.ino = id.value,
                               .generation = state_.node_generation,
                               .attr = convert_node_attributes(state_.nodes.get_node(id), values),
                               .attr_timeout = attributes ? timeout : 0,
                               .entry_timeout = timeout};
  // An open with O_PATH may now send no request.
  if (KernelNode& node = state_.nodes.get_node(id); !node.directory)
    node.last_attributes = std::make_unique<struct stat>(reply.attr);
  if (fuse_reply_entry(handle, &reply) != 0) state_.nodes.forget_lookups(id, 1);
}

void KernelCache::serve_getattr(fuse_req_t handle, KernelNodeId id) {
  KernelNode& node = state_.nodes.get_node(id);
  std::optional<LeasedValue> leased;
  double timeout = 0;
  bool is_fill = false;
  if (fuse_req_ctx(handle)->pid == fill_thread_->get_thread_id()) {
    end_fill();
    is_fill = fill_thread_->is_in_statx();
    if (is_fill) leased = find_cacheable_attributes(id);
    if (leased) timeout = begin_fill(id, std::nullopt, leased);
  }
  const auto& permissions = node.permissions.get_last_permissions();
  if (!node.directory || !permissions || (is_fill && !leased)) {
    fuse_reply_err(handle, EAGAIN);
    return;
  }
  // A permission check of these threads must not wait for a server.
  Attributes attributes = node.directory->attributes;
  set_permissions(attributes, *permissions);
  const struct stat reply = convert_node_attributes(node, attributes);
  fuse_reply_attr(handle, &reply, timeout);
}

bool KernelCache::update_withheld_acl(KernelNodeId id, const LeasedValue& attributes) {
  bool& withholds_acl = state_.nodes.get_directory(id).withholds_acl;
  // No thread that still has to pass a public directory needs a check.
  if (std::exchange(withholds_acl, attributes.needs_withheld_acl) || !withholds_acl) return true;
  state_.kernel.invalidate_attributes(id);
  return false;
}

double KernelCache::begin_fill(KernelNodeId id, const std::optional<LeasedValue>& entry,
                               std::optional<LeasedValue>& attributes) {
  KernelNode& node = state_.nodes.get_node(id);
  if (node.permissions.get_version() != PermissionVersion() &&
      !prepared_directories_.contains(node.inode)) {
    attributes.reset();
    if (entry) state_.kernel.invalidate_attributes(id);
  }
  if (attributes && !update_withheld_acl(id, *attributes)) attributes.reset();
  if (!entry && !attributes) return 0;
  const bool may_move_directory = entry && node.directory;
  client::SessionLease& lease = state_.sessions.find_current_session()->get_cache().get_lease();
  lease.set_dependent_cache(*this);
  const ClockReading now = read_clocks();
  const Duration timeout =
      tracker_.begin_fill({id, entry ? std::optional(entry->key) : std::nullopt,
                           attributes ? std::optional(attributes->key) : std::nullopt,
                           lease.get_expiry(), entry ? entry->permission_key : std::nullopt,
                           attributes ? attributes->path_keys : std::vector<LeaseKey>(),
                           entry ? entry->search_key : std::nullopt},
                          now);
  send_invalidations();
  if (timeout == Duration()) {
    attributes.reset();
    return 0;
  }
  if (entry && entry->is_distinct_child)
    state_.nodes.get_directory(node.get_last_name().parent).has_cached_distinct_child = true;
  fill_thread_->expect_return();
  state_.fills.begin_fill(id, entry ? &node.get_last_name() : nullptr, attributes.has_value());
  running_fill_ = {id, may_move_directory ? std::optional(node.directory->location) : std::nullopt,
                   node.permissions.get_version(), now.lease_time};
  NodeUsage& usage = get_usage(id);
  const TimePoint timeout_end = now.lease_time + timeout;
  if (entry) usage.last_use_times[static_cast<size_t>(UseKind::kLookup)] = timeout_end;
  if (attributes) {
    state_.supervisor.begin_fill(state_.kernel.get_kernel_id(id));
    usage.last_use_times[static_cast<size_t>(UseKind::kGetattr)] = timeout_end;
    usage.attribute_timeout_end = timeout_end;
    node.directory->attributes = attributes->attributes;
    node.directory->filled_attributes = std::make_unique<Attributes>(attributes->attributes);
  }
  // A chdir or an open with O_PATH may now send no request.
  state_.nodes.mark_hidden_reference(id);
  if (attributes) state_.move_watcher.watch_directory(id, WatchKind::kOtherReference);
  return std::chrono::duration<double>(refills_.limit_timeout(timeout)).count();
}

void KernelCache::end_fill(bool has_returned) {
  if (!running_fill_) return;
  const RunningFill fill = std::move(*running_fill_);
  running_fill_.reset();
  state_.fills.end_fill(has_returned);
  tracker_.end_fill(read_clocks());
  send_invalidations();
  state_.supervisor.end_fill();
  progress_.notify_all();
  const KernelDirectory* directory = state_.nodes.find_directory_state(fill.node);
  if (directory == nullptr) return;
  // The kernel may have applied a delayed reply with older permissions instead.
  if (state_.nodes.get_node(fill.node).permissions.get_version() != fill.permission_version)
    invalidate_directory(fill.node);
  if (!fill.name || directory->location == *fill.name) return;
  // The kernel may have moved the dentry back.
  state_.nodes.add_possible_location(fill.node, *fill.name);
  if (!state_.is_stopping) state_.relocator.relocate_node(fill.node);
}

// If the reply has only invalidated the dentry of another node, the fill thread repeats the lookup.
// That can wait for a caller whose request waits for the end of this fill.
void KernelCache::end_rejected_fill() {
  if (running_fill_ &&
      get_loop().get_time() > running_fill_->start_time + FillTracker::kMaximumFillDuration &&
      KernelStack(read_kernel_stack(fill_thread_->get_thread_id())).waits_before_lookup()) {
    end_fill(/*has_returned=*/false);
  }
}

// A delayed response of a server can move a dentry although its current location is leased.
void KernelCache::handle_move(KernelNodeId id) {
  state_.nodes.get_directory(id).may_have_unapplied_lookup = true;
  if (running_fill_ && running_fill_->node == id) state_.kernel.invalidate_attributes(id);
  invalidate_directory(id);
}

// One of these keys is the Fill::permission_key of its name.
void KernelCache::invalidate_directory(KernelNodeId id) {
  const InodeId inode = state_.nodes.get_node(id).inode;
  start_invalidations(
      std::array{LeaseKey{inode, LeaseScope::kPath}, LeaseKey{inode, LeaseScope::kContent}});
}

Task<> KernelCache::invalidate_searches(KernelNodeId id) {
  const InodeId inode = state_.nodes.get_node(id).inode;
  start_invalidations(std::array{make_search_key(inode), LeaseKey{inode, LeaseScope::kContent}});
  co_await wait_for_invalidations();
}

Task<> KernelCache::prepare_directory_reply(InodeId inode, const KernelName& name) {
  const std::optional<KernelNodeId> id = state_.nodes.find_directory(inode);
  if (!fill_thread_ || !id || !state_.nodes.has_other_location(inode, name)) co_return;
  handle_move(*id);
  co_await wait_for_invalidations();
}

bool KernelCache::has_barrier() {
  if (!fill_thread_) return false;
  const ClockReading now = read_clocks();
  tracker_.advance_time(now);
  send_invalidations();
  return tracker_.has_barrier(now);
}

Task<> KernelCache::wait_for_barrier() {
  while (has_barrier()) {
    co_await progress_.wait_for(kDeadlinePollInterval);
    end_rejected_fill();
  }
}

void KernelCache::start_invalidations(std::span<const LeaseKey> keys) {
  for (const LeaseKey& key : keys) prepared_directories_.erase(key.directory);
  tracker_.revoke_keys(keys, read_clocks());
  send_invalidations();
}

Task<> KernelCache::wait_for_invalidations() {
  const InvalidationId id = tracker_.get_last_id();
  if (tracker_.has_completed(id)) co_return;
  // Each recall has a waiter. Only the oldest polls, because no other can finish before it.
  const Semaphore::Permit permit = co_await poll_permits_.acquire();
  while (!tracker_.has_completed(id)) {
    co_await progress_.wait_for(kDeadlinePollInterval);
    end_rejected_fill();
    tracker_.advance_time(read_clocks());
    send_invalidations();
  }
}

void KernelCache::send_invalidations() {
  for (Invalidation& invalidation : tracker_.take_invalidations())
    tasks_.spawn_task(run_invalidation(std::move(invalidation)));
}

// The attributes are invalidated before the first suspension.
Task<> KernelCache::run_invalidation(Invalidation invalidation) {
  const absl::flat_hash_set<KernelNodeId> ids(invalidation.attribute_nodes.begin(),
                                              invalidation.attribute_nodes.end());
  // libfuse prints an error for each notification after an unmount.
  const bool has_ended = !ids.empty() && state_.kernel.has_ended();
  for (const KernelNodeId id : ids) {
    if (!has_ended) state_.kernel.invalidate_attributes(id);
    state_.fills.record_invalidation(id);
  }
  bool is_complete = invalidation.entry_nodes.empty();
  if (!is_complete && !state_.kernel.has_ended())
    is_complete = co_await entry_invalidator_.invalidate_entries(fill_thread_->format_clone_path(),
                                                                 invalidation.entry_nodes);
  if (state_.kernel.has_ended()) {
    const TimePoint end_time = get_loop().get_time() + kLeaseDuration;
    while (may_have_superblock(state_.device) && get_loop().get_time() < end_time)
      co_await sleep_for(kDeadlinePollInterval);
    is_complete = get_loop().get_time() < end_time;
  }
  if (is_complete) tracker_.finish_invalidation(invalidation.id);
  progress_.notify_all();
}

}  // namespace reelfs::fuse
