#include "fuse/attribute_cache.h"

#include "fuse/conversions.h"
#include "fuse/request.h"

namespace reelfs::fuse {
namespace {

// The kernel rounds this up to one or two timer ticks.
constexpr double kShortestTimeoutSeconds = 1e-6;

size_t hash_attributes(const Attributes& attributes) {
  const auto bytes =
      std::bit_cast<std::array<char, sizeof(struct stat)>>(convert_to_stat(attributes));
  return absl::HashOf(bytes);
}

// `current` is null if the current attributes are unknown.
bool may_be_stale(const KernelNode& node, const Attributes* current) {
  return node.cached_reply &&
         (current == nullptr || hash_attributes(*current) != node.cached_reply->attribute_hash);
}

}  // namespace

Task<> AttributeCache::validate_lookup(Request& request, Attributes& attributes,
                                       ValidationCount start_count) {
  const pid_t thread_id = request.get_thread_id();
  const SystemCall call = co_await state_.lookups.obtain_system_call(thread_id);
  const Attributes* leased = request.find_leased_attributes(attributes.inode);
  if (leased != nullptr) attributes = *leased;
  validation_count_ = validation_count_.get_next();
  // The caller of a concurrent lookup may have started after `attributes` were replaced.
  const bool is_overtaken =
      std::exchange(last_validations_[absl::HashOf(attributes.inode) % kValidationSlotCount],
                    validation_count_) > start_count;
  const bool is_current = leased != nullptr || attributes.type == FileType::kRegular;
  const bool may_keep_reference = call.may_keep_hidden_reference();
  // LookupHistory needs the getattrs of these calls.
  const bool needs_getattr =
      attributes.type == FileType::kDirectory && (call.is_rename() || call.is_removal());
  request.set_validation({.count = validation_count_,
                          .permits_caching = is_current && (leased != nullptr || !is_overtaken) &&
                                             !needs_getattr && !may_keep_reference &&
                                             !state_.lookups.has_retry(thread_id),
                          .may_keep_reference = may_keep_reference});

  std::optional<ValidationCount> awaited_reply;
  while (const std::optional<KernelNodeId> id = state_.nodes.find_inode(attributes.inode)) {
    KernelNode& node = state_.nodes.get_node(*id);
    if (!may_be_stale(node, is_current && !may_keep_reference ? &attributes : nullptr)) break;
    const CachedReply reply = *node.cached_reply;
    if (invalidate_node(*id) || awaited_reply == reply.validation) break;
    // The kernel has evicted the node, or will create it when that reply's caller is scheduled.
    node.cached_reply = reply;
    awaited_reply = reply.validation;
    co_await wait_for_thread_progress(state_.inspection_pool, {reply.thread_id});
  }
}

double AttributeCache::record_entry_reply(const Request& request, KernelNodeId id,
                                          const Attributes& attributes) {
  const LookupValidation& validation = request.get_validation();
  KernelNode& node = state_.nodes.get_node(id);
  // The kernel opens other types without a request.
  const bool is_cacheable_type = node.directory ? node.directory->former_locations.empty()
                                                : attributes.type == FileType::kRegular;
  if (!validation.permits_caching || validation.count != validation_count_ || !is_cacheable_type ||
      node.may_be_in_use() || state_.nodes.is_alias(id) ||
      request.get_session()->is_inode_open(node.inode) || may_be_stale(node, &attributes)) {
    return 0;
  }
  node.cached_reply = {hash_attributes(attributes), validation.count, request.get_thread_id()};
  return kShortestTimeoutSeconds;
}

void AttributeCache::validate_ancestors(const Request& request, KernelNodeId id,
                                        const SystemCall& call) {
  if (id == kRootNode || state_.relocator.is_walking_thread(request.get_thread_id())) return;
  for (const KernelNodeId ancestor : state_.nodes.list_possible_ancestors(id)) {
    const KernelNode* node = state_.nodes.find_node(ancestor);
    if (node == nullptr) continue;
    if (call.may_keep_hidden_reference() || node->may_have_hidden_reference) {
      mark_referenced(request, ancestor);
    } else if (may_be_stale(*node, request.find_leased_attributes(node->inode))) {
      invalidate_node(ancestor);
    }
  }
}

void AttributeCache::mark_opened(KernelNodeId id) {
  state_.nodes.get_node(id).was_opened = true;
  invalidate_node(id);
}

void AttributeCache::mark_referenced(const Request& request, KernelNodeId id) {
  KernelNode& node = state_.nodes.get_node(id);
  node.may_have_hidden_reference = true;
  invalidate_node(id);
  if (node.directory && !state_.move_watcher.is_watched(id))
    state_.move_watcher.watch_directory(id, request.read_credentials());
}

bool AttributeCache::invalidate_node(KernelNodeId id) {
  return !std::exchange(state_.nodes.get_node(id).cached_reply, std::nullopt) ||
         state_.kernel.invalidate_attributes(id);
}

}  // namespace reelfs::fuse
