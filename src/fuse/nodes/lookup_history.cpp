#include "fuse/nodes/lookup_history.h"

#include <linux/fuse.h>

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/kernel_stack.h"
#include "fuse/kernel/kernel_request.h"

namespace reelfs::fuse {
namespace {

constexpr size_t kThreadsPerGeneration = 16384;

}  // namespace

void RecentLookups::add_lookup(Lookup lookup) {
  // The kernel looks a name up twice if its cached entry is stale.
  if (last.name != lookup.name) previous = std::move(last);
  last = std::move(lookup);
}

ResolvedName RecentLookups::resolve_name(KernelName name) const {
  const Lookup* lookup = find_lookup(name);
  if (lookup == nullptr) return {std::move(name)};
  const bool has_node =
      lookup->directory_reply.value_or(DirectoryReply::kRetry) != DirectoryReply::kRetry;
  return {std::move(name), has_node ? lookup->inode : InodeId()};
}

void LookupHistory::ThreadState::add_lookup(RecentLookups::Lookup lookup) {
  if (consecutive_name_count == 0 || lookups.last.name != lookup.name) ++consecutive_name_count;
  lookup.is_second_name = consecutive_name_count > 1;
  lookup.time = read_kernel_time();
  lookup.is_in_retry = retry.has_value();
  lookups.add_lookup(std::move(lookup));
}

void LookupHistory::ThreadState::begin_walk_step() {
  consecutive_name_count = 0;
  lookups.last.precedes_walk = true;
}

bool LookupHistory::may_equal_cached_source(const KernelName& name, InodeId inode,
                                            bool is_revalidation) {
  const std::optional<KernelNodeId> id = nodes_.find_inode(inode);
  if (!id) return false;
  const KernelNode& node = nodes_.get_node(*id);
  if (!node.has_had_entry_timeout) return false;
  // A directory has one dentry. reply_with_directory never moves that from a locked parent.
  if (node.directory) return !is_revalidation && !nodes_.needs_move(inode, name.parent);
  return node.may_have_other_dentry || node.last_file_name != name;
}

Task<bool> LookupHistory::record_lookup(pid_t thread_id, const KernelName& name,
                                        const Attributes& attributes) {
  const bool is_directory = attributes.type == FileType::kDirectory;
  const SystemCall call = co_await obtain_system_call(thread_id);
  const bool may_be_rename = call.is_known() && (call.is_rename() || !call.is_decoded());
  const KernelStack stack(may_be_rename ? co_await read_sleeping_stack(thread_id) : "");
  const bool is_rename_name = stack.is_in_rename() && !stack.is_path_walk();
  ThreadState& thread = obtain_thread(thread_id);
  if (is_rename_name ? !thread.lookups.last.is_rename_name
                     : stack.is_known() || (call.is_decoded() && !call.is_rename())) {
    thread.begin_walk_step();
  }
  const bool follows_lookup = thread.consecutive_name_count > 0;
  thread.add_lookup({.name = name, .inode = attributes.inode, .is_rename_name = is_rename_name});
  if (attributes.type == FileType::kRegular) {
    thread.link_source_inode = call.links_by_name() ? attributes.inode : InodeId();
    if (thread.link_source_inode != InodeId()) thread.link_source_name = name;
  }
  if (!is_directory && attributes.link_count > 1)
    thread.lookups.last.change_counter = attributes.change_counter;
  if (is_directory && call.is_rename() && !stack.is_path_walk()) {
    thread.rename_call = call;
    thread.lookups.last.permissions = get_permissions(attributes);
  }
  if (is_rename_name && may_equal_cached_source(name, attributes.inode, stack.is_revalidation()))
    co_return true;
  const bool repeats_inode =
      thread.lookups.previous.inode == attributes.inode && !thread.lookups.previous.precedes_walk;
  std::optional<SystemCall> retried_call;
  // The destination of a rename onto itself repeats a name, and so does the walk of a stale dentry.
  bool may_be_intermediate = false;
  if (is_directory && thread.retry &&
      (thread.retry->name == name.name ||
       (follows_lookup && thread.retry->system_call.may_delete_directory()))) {
    retried_call = thread.retry->system_call;
    may_be_intermediate = thread.retry->name != name.name && !thread.lookups.last.is_second_name;
  }
  // A directory that was found under its old name in an earlier call needs no alias.
  const bool may_repeat_source =
      repeats_inode && (!is_directory || thread.lookups.last.is_second_name);
  if (!may_repeat_source && !retried_call) co_return false;
  // All threads outside the mount's PID namespace have the id 0, so their order shows nothing.
  const bool is_second_name = thread.lookups.last.is_second_name && thread_id != 0;
  if (may_be_intermediate && !stack.is_lookup_outside_walk()) co_return false;
  const bool is_rename = call.is_decoded() ? call.is_rename() : is_second_name;
  co_return call == retried_call || (may_repeat_source && is_rename);
}

std::optional<KernelName> LookupHistory::find_other_link(pid_t thread_id) {
  const auto& [last, previous] = obtain_thread(thread_id).lookups;
  if (!last.change_counter || previous.inode != last.inode ||
      previous.change_counter != last.change_counter)
    return std::nullopt;
  return previous.name;
}

void LookupHistory::record_reply(pid_t thread_id, DirectoryReply reply, bool ends_call) {
  ThreadState& thread = obtain_thread(thread_id);
  thread.lookups.last.ends_call = ends_call;
  thread.lookups.last.directory_reply = reply;
  thread.has_directory_lookup = true;
}

void LookupHistory::record_refusal(pid_t thread_id, ErrorCode code) {
  record_reply(thread_id, DirectoryReply::kRefusedNode);
  obtain_thread(thread_id).lookups.last.refusal = code;
}

std::optional<RecentLookups::Lookup> LookupHistory::take_directory_lookup(pid_t thread_id) {
  ThreadState* thread = find_thread(thread_id);
  if (thread == nullptr || !std::exchange(thread->has_directory_lookup, false)) return std::nullopt;
  return thread->lookups.last;
}

std::optional<RecentLookups> LookupHistory::take_lookups(
    pid_t thread_id, std::initializer_list<const KernelName*> names) {
  const RecentLookups lookups = std::exchange(obtain_thread(thread_id).lookups, {});
  RecentLookups found;
  // All threads outside the mount's PID namespace have the id 0.
  if (thread_id == 0) return found;
  for (const KernelName* name : names) {
    const RecentLookups::Lookup* lookup = lookups.find_lookup(*name);
    const FillHistory::Entry* fill = fills_.find_entry(*name);
    const KernelNode* node = fill != nullptr ? nodes_.find_node(fill->node) : nullptr;
    const KernelTime lookup_time = lookup != nullptr ? lookup->time : KernelTime::min();
    if (fill == nullptr || fill->start_time < lookup_time) {
      if (lookup != nullptr) found.add_lookup(*lookup);
    } else if (fill->confirmed_start_time > lookup_time) {
      // The lookup belongs to an earlier call, or has found the same node.
      if (node == nullptr) continue;
      found.add_lookup({*name, node->inode});
      if (node->directory) found.last.directory_reply = DirectoryReply::kNodeInPlace;
    } else if (lookup != nullptr &&
               (lookup->is_in_retry || (node != nullptr && lookup->inode == node->inode &&
                                        lookup->directory_reply == DirectoryReply::kNodeInPlace))) {
      found.add_lookup(*lookup);
    } else {
      return std::nullopt;
    }
  }
  return found;
}

Task<> LookupHistory::begin_retry(pid_t thread_id, std::string name) {
  SystemCall call(co_await read_system_call(thread_id));
  obtain_thread(thread_id).retry = Retry{std::move(name), std::move(call)};
}

Task<> LookupHistory::begin_create_retry(pid_t thread_id, KernelName name, Attributes attributes,
                                         KernelTime end_time) {
  co_await begin_retry(thread_id, "");
  Retry& retry = *obtain_thread(thread_id).retry;
  if (retry.system_call.is_decoded())
    retry.conflict = std::make_unique<CreateConflict>(std::move(name), attributes, end_time);
}

std::optional<Attributes> LookupHistory::find_create_conflict(pid_t thread_id,
                                                              const KernelName& name) {
  std::optional<Retry>& retry = obtain_thread(thread_id).retry;
  if (!retry || !retry->conflict || retry->conflict->name != name ||
      read_kernel_time() >= retry->conflict->end_time)
    return std::nullopt;
  return std::exchange(retry->conflict, nullptr)->attributes;
}

Task<> LookupHistory::begin_open_retry(pid_t thread_id, uint8_t access_mask) {
  co_await begin_retry(thread_id, "");
  Retry& retry = *obtain_thread(thread_id).retry;
  retry.open_access_mask = access_mask;
  retry.needs_open_token = true;
}

Task<std::optional<uint8_t>> LookupHistory::find_repeated_open(pid_t thread_id) {
  const auto get_access_mask = [this, thread_id] {
    const std::optional<Retry>& retry = obtain_thread(thread_id).retry;
    return retry && retry->needs_open_token ? std::optional(retry->open_access_mask) : std::nullopt;
  };
  // This ends the retry if the thread is in another call.
  if (get_access_mask()) co_await obtain_system_call(thread_id);
  co_return get_access_mask();
}

std::optional<KernelName> LookupHistory::take_link_source(pid_t thread_id, InodeId inode) {
  ThreadState* thread = find_thread(thread_id);
  if (thread == nullptr || std::exchange(thread->link_source_inode, {}) != inode)
    return std::nullopt;
  return std::move(thread->link_source_name);
}

// The kernel checks the parent for the rights to search and to write.
bool LookupHistory::CreateConflict::record_getattr(KernelNodeId node) {
  if (start_getattr_count == 0) start_node = node;
  return node != start_node || ++start_getattr_count <= (node == name.parent ? 2 : 1);
}

void LookupHistory::record_retry(pid_t thread_id, SystemCall call,
                                 const RecentLookups::Lookup& lookup) {
  const bool is_rmdir = call.is_removal() && call.may_delete_directory();
  obtain_thread(thread_id).retry =
      Retry{is_rmdir ? lookup.name.name : "", std::move(call),
            lookup.ends_call ? std::optional(lookup.name) : std::nullopt, lookup.inode};
}

InodeId LookupHistory::take_moved_directory(pid_t thread_id) {
  ThreadState* thread = find_thread(thread_id);
  return thread != nullptr && thread->retry ? std::exchange(thread->retry->moved_directory, {})
                                            : InodeId();
}

void LookupHistory::end_retry_at(pid_t thread_id, const KernelName& name) {
  std::optional<Retry>& retry = obtain_thread(thread_id).retry;
  if (retry && retry->last_component == name) retry.reset();
}

bool LookupHistory::is_retried_call(pid_t thread_id, const SystemCall& call) {
  const ThreadState* thread = find_thread(thread_id);
  return thread != nullptr && thread->retry && thread->retry->system_call == call;
}

InodeId LookupHistory::find_rename_source(pid_t thread_id, const KernelName& destination) {
  const ThreadState& thread = obtain_thread(thread_id);
  const RecentLookups::Lookup& last = thread.lookups.last;
  const bool is_source = thread.continues_call && thread.consecutive_name_count > 0 &&
                         last.is_rename_name && last.name != destination && !last.change_counter;
  return is_source ? last.inode : InodeId();
}

std::optional<Permissions> LookupHistory::take_rename_permissions(pid_t thread_id,
                                                                  const SystemCall& call,
                                                                  InodeId inode) {
  ThreadState& thread = obtain_thread(thread_id);
  if (!call.is_rename() || call != thread.rename_call || !thread.lookups.last.is_second_name)
    return std::nullopt;
  for (RecentLookups::Lookup* lookup : {&thread.lookups.last, &thread.lookups.previous}) {
    if (lookup->inode == inode) return std::exchange(lookup->permissions, std::nullopt);
  }
  return std::nullopt;
}

Task<SystemCall> LookupHistory::obtain_system_call(pid_t thread_id) {
  if (const std::optional<SystemCall>& call = obtain_thread(thread_id).system_call) co_return *call;
  SystemCall call(co_await read_system_call(thread_id));
  ThreadState& thread = obtain_thread(thread_id);
  thread.system_call = call;
  if (call.is_known() && thread.retry && thread.retry->system_call != call) thread.retry.reset();
  co_return call;
}

void LookupHistory::record_request(const char* request) {
  const fuse_in_header header = parse_request_header(request);
  ThreadState* thread = find_thread(static_cast<pid_t>(header.pid));
  // Auditing and security modules read extended attributes during a walk.
  if (thread == nullptr || header.opcode == FUSE_READLINK || header.opcode == FUSE_GETXATTR) return;
  const KernelNodeId node(header.nodeid);
  const KernelTime previous_time = std::exchange(thread->last_request_time, read_kernel_time());
  const bool is_lookup = header.opcode == FUSE_LOOKUP;
  // The lookup of a file handle can have any node id.
  const KernelDirectory* parent = is_lookup ? nodes_.find_directory_state(node) : nullptr;
  thread->continues_call = parent != nullptr && parent->attribute_timeout_end < previous_time;
  if (thread->continues_call) return;
  thread->system_call.reset();
  thread->missing_name.reset();
  thread->checked_directory.reset();
  if (is_lookup) {
    thread->lookups.last.permissions.reset();
    thread->lookups.previous.permissions.reset();
    return;
  }
  thread->begin_walk_step();
  if (header.opcode != FUSE_GETATTR) {
    thread->retry.reset();
    thread->has_directory_lookup = false;
  } else if (thread->retry && thread->retry->conflict &&
             !thread->retry->conflict->record_getattr(node)) {
    thread->retry->conflict.reset();
  }
}

LookupHistory::ThreadState* LookupHistory::find_thread(pid_t thread_id) {
  for (auto* threads : {&current_threads_, &older_threads_}) {
    const auto position = threads->find(thread_id);
    if (position != threads->end()) return &position->second;
  }
  return nullptr;
}

LookupHistory::ThreadState& LookupHistory::obtain_thread(pid_t thread_id) {
  if (current_threads_.size() >= kThreadsPerGeneration) {
    older_threads_ = std::exchange(current_threads_, {});
  }
  const auto [position, is_new] = current_threads_.try_emplace(thread_id);
  if (is_new) {
    if (auto older = older_threads_.extract(thread_id))
      position->second = std::move(older.mapped());
  }
  return position->second;
}

}  // namespace reelfs::fuse
