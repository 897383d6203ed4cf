#include "fuse/page_cache/file_growth.h"

#include "fuse/caller/system_call.h"
#include "fuse/page_cache/stale_pages.h"
#include "fuse/page_cache/write_back.h"
#include "fuse/page_cache/written_padding.h"
#include "fuse/relocation/mount_walk.h"

namespace reelfs::fuse {
namespace {

// Ends the wait of a permission check whose own caller holds the inode lock.
constexpr Duration kAppliedReplyTimeout = 5s;
constexpr Duration kLoweringPollInterval = 200us;

KernelFileSize* find_file_size(MountState& state, KernelNodeId id) {
  KernelNode* node = state.nodes.find_node(id);
  return node == nullptr ? nullptr : &node->file_size;
}

// Records the newest size of a regular file, and returns its node. `attributes` can be older.
std::optional<KernelNodeId> observe_file_size(Request& request, std::optional<KernelNodeId> id,
                                              const Attributes& attributes) {
  if (!id) id = request.get_state().nodes.find_file(attributes.inode);
  if (!id || attributes.type != FileType::kRegular) return std::nullopt;
  KernelFileSize& file_size = request.get_state().nodes.get_node(*id).file_size;
  file_size.record_request_of_thread(request.get_thread_id());
  file_size.get_possible_sizes().add_size(attributes.size);
  const auto newest = request.get_session()->find_open_attributes(attributes.inode);
  file_size.observe_size(newest && newest->change_counter >= attributes.change_counter
                             ? newest->size
                             : attributes.size);
  return id;
}

Task<> store_file_size(MountState& state, KernelNodeId id, uint64_t size) {
  const SizeVersion version = find_file_size(state, id)->get_version();
  co_await wait_for_padding_write(state, id);
  if (!find_file_size(state, id)->needs_raise(size)) co_return;
  co_await retire_pages(state, id, kWholeFile);
  KernelFileSize* file_size = find_file_size(state, id);
  while (file_size != nullptr && file_size->is_being_lowered()) {
    co_await sleep_for(kLoweringPollInterval);
    file_size = find_file_size(state, id);
  }
  if (file_size == nullptr || file_size->has_shrunk_since(version) ||
      file_size->get_unapplied_reply()) {
    co_return;
  }
  const std::shared_ptr<Notification> store = state.file_notifier.start_size_store(id, size);
  file_size->set_store(store, size);
  co_await store->get_completion().get_value();
  file_size = find_file_size(state, id);
  if (file_size == nullptr) co_return;
  file_size->set_store(nullptr, 0);
  if (file_size->has_shrunk_since(version)) {
    // The kernel may have taken `size` after the smaller one.
    file_size->record_shrink();
  } else {
    file_size->raise_size(size);
  }
}

// It outlasts a request whose caller is killed.
Task<> run_size_raise(MountState& state, KernelNodeId id, uint64_t size, Future<bool> completion) {
  const NodePin pin(state.nodes, id);
  find_file_size(state, id)->set_raise(completion);
  co_await store_file_size(state, id, size);
  find_file_size(state, id)->set_raise(std::nullopt);
  completion.set_value(true);
}

Task<> confirm_applied_reply(MountState& state, KernelNodeId id, UnappliedReply reply) {
  co_await state.file_notifier.wait_for_inode_lock(id);
  // The caller does not block before it has set the size.
  if (FileNotifier::may_omit_inode_lock()) {
    co_await wait_for_thread_progress(state.inspection_pool, {reply.thread_id});
  }
  reply.application.set_value(true);
}

// Without a readable handle the reply may raise the size, because an open drops changed pages.
Task<> raise_size_for_reply(MountState& state, KernelNodeId id, uint64_t size) {
  KernelFileSize* file_size = find_file_size(state, id);
  if (file_size == nullptr) co_return;
  if (file_size->has_readable_handle()) co_return co_await raise_kernel_file_size(state, id, size);
  if (!file_size->get_unapplied_reply()) file_size->raise_size(file_size->limit_size(size));
}

// Returns nothing if the daemon cannot open the node without a lookup.
Task<std::optional<uint64_t>> read_size_through_mount(MountState& state, KernelNodeId id) {
  const OwnMount mount{state.options.mount_point, state.device, state.node_generation};
  const auto size = std::make_shared<std::optional<uint64_t>>();
  const auto read_size = [mount, id, size] {
    const FileDescriptor file = open_own_node(mount, id);
    if (file.is_open()) *size = find_cached_size(format_descriptor_path(file));
    return 0;
  };
  co_await state.kernel.call_own_mount(read_size);
  co_return *size;
}

// Returns the kernel's size during a truncation, or nothing if that is unknown. After a shrink of
// the file, a retrieval shows it if it is still inside the same cached page.
Task<std::optional<uint64_t>> read_kernel_size(MountState& state, KernelNodeId id) {
  const KernelFileSize& file_size = *find_file_size(state, id);
  if (!file_size.has_unconfirmed_shrink()) co_return file_size.get_size();
  const uint64_t page_offset = round_down_to_page(file_size.get_size());
  const Result<std::string> content =
      co_await state.kernel.retrieve_pages(id, page_offset, get_page_size());
  if (content && !content->empty() && content->size() < get_page_size())
    co_return page_offset + content->size();
  if (!may_have_dirty_pages(state, id)) co_return std::nullopt;
  co_return co_await read_size_through_mount(state, id);
}

}  // namespace

Task<> announce_file_size(Request& request, std::optional<KernelNodeId> id, Attributes attributes,
                          bool may_wait) {
  MountState& state = request.get_state();
  id = observe_file_size(request, id, attributes);
  if (!id) co_return;
  if (state.nodes.get_node(*id).link_removal_count > 0) state.kernel.invalidate_attributes(*id);
  // A caller that lowers the size zeroes the pages beyond it afterwards, so an extension must wait.
  if (KernelFileSize& file_size = *find_file_size(state, *id);
      file_size.has_unconfirmed_shrink() && file_size.has_readable_handle()) {
    file_size.add_lowering_caller(request.get_thread_id());
  }
  if (find_file_size(state, *id)->get_size() == attributes.size) co_return;
  if (may_wait) {
    // Other calls send a getattr only for a permission check, some of them under the inode lock.
    const SystemCall call(co_await read_system_call(request.get_thread_id()));
    may_wait = !call.is_decoded() || call.is_stat();
  }
  while (true) {
    co_await raise_size_for_reply(state, *id, attributes.size);
    KernelFileSize* file_size = find_file_size(state, *id);
    if (file_size == nullptr || !file_size->has_readable_handle() ||
        file_size->get_size() == attributes.size) {
      co_return;
    }
    const UnappliedReply* reply = file_size->get_unapplied_reply();
    if (!may_wait || reply == nullptr || !file_size->needs_raise(attributes.size) ||
        !co_await reply->application.wait_for(kAppliedReplyTimeout)) {
      break;
    }
  }
  state.kernel.invalidate_attributes(*id);
}

Task<uint64_t> prepare_size_reply(Request& request, std::optional<KernelNodeId> id,
                                  Attributes attributes, bool holds_inode_lock) {
  MountState& state = request.get_state();
  id = observe_file_size(request, id, attributes);
  if (!id) co_return attributes.size;
  if (holds_inode_lock) find_file_size(state, *id)->record_inode_lock_holder();
  while (true) {
    co_await raise_size_for_reply(state, *id, attributes.size);
    const KernelFileSize* file_size = find_file_size(state, *id);
    if (file_size == nullptr) co_return attributes.size;
    const std::optional<Future<bool>> raise = file_size->get_raise();
    if (!raise || !file_size->get_store()) {
      record_size_reply(request, *id, file_size->get_size(), holds_inode_lock);
      co_return file_size->get_size();
    }
    co_await raise->get_value();
  }
}

Task<> prepare_truncation_reply(Request& request, KernelNodeId id, uint64_t size,
                                bool holds_inode_lock) {
  MountState& state = request.get_state();
  KernelNode& node = state.nodes.get_node(id);
  // These discard a raise that has not reached its store.
  if (holds_inode_lock)
    node.file_size.record_unapplied_reply(request.get_thread_id(), holds_inode_lock, size);
  node.file_size.observe_size(size);
  // The kernel blocks write-back during a truncation, so a page can stay locked until the reply.
  if (const std::shared_ptr<Notification> store = node.file_size.get_store()) {
    co_await wait_unless_blocked(node.page_cache, store, {});
  }
  if (size > node.file_size.get_size()) co_await wait_for_lowering_callers(state, id);
  const ByteSpan padding = node.page_cache.find_cached_part({node.file_size.get_size(), size});
  if (!padding.is_empty()) {
    const uint64_t old_size = (co_await read_kernel_size(state, id)).value_or(size);
    co_await retire_unlocked_pages(state, id, padding);
    if (old_size < size) node.page_cache.get_baselines().record_extension(old_size);
  }
  // A setattr drops no page unless it changes the size. Only a page with padding needs that.
  if (const uint64_t old_size = node.file_size.get_size();
      size > old_size && old_size == round_down_to_page(old_size) &&
      may_have_dirty_pages(state, id)) {
    co_await wait_unless_blocked(node.page_cache, state.file_notifier.start_size_store(id, size),
                                 {});
  }
  if (size == 0 && (!holds_inode_lock || node.file_size.get_size() > 0))
    node.page_cache.forget_pages();
  node.file_size.record_truncation(size);
  if (holds_inode_lock) record_size_reply(request, id, size, holds_inode_lock);
}

void record_size_reply(Request& request, KernelNodeId id, uint64_t size, bool holds_inode_lock) {
  KernelFileSize& file_size = *find_file_size(request.get_state(), id);
  file_size.record_unapplied_reply(request.get_thread_id(), holds_inode_lock, size);
  if (file_size.has_readable_handle()) watch_unapplied_reply(request.get_state(), id);
}

void watch_unapplied_reply(MountState& state, KernelNodeId id) {
  UnappliedReply* reply = find_file_size(state, id)->get_unapplied_reply();
  if (reply != nullptr && reply->holds_inode_lock && !std::exchange(reply->is_watched, true)) {
    state.requests.spawn_task(confirm_applied_reply(state, id, *reply));
  }
}

Future<bool> watch_reply(Request& request, KernelNodeId id) {
  const UnappliedReply reply{.thread_id = request.get_thread_id()};
  request.get_state().requests.spawn_task(confirm_applied_reply(request.get_state(), id, reply));
  return reply.application;
}

Task<> raise_kernel_file_size(MountState& state, KernelNodeId id, uint64_t size) {
  while (KernelFileSize* file_size = find_file_size(state, id)) {
    if (!file_size->needs_raise(size) || file_size->get_unapplied_reply()) break;
    const Future<bool> raise = file_size->get_raise().value_or(Future<bool>());
    if (!file_size->get_raise()) {
      state.requests.spawn_task(run_size_raise(state, id, file_size->limit_size(size), raise));
    }
    co_await raise.get_value();
  }
}

}  // namespace reelfs::fuse
