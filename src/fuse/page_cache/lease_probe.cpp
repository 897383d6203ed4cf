#include "fuse/page_cache/lease_probe.h"

#include "fuse/caller/calling_thread.h"
#include "fuse/locks/process_inspector.h"

namespace reelfs::fuse {
namespace {

// A read of /proc can wait for an execve that waits for this request.
constexpr Duration kLeaseProbeTimeout = 100ms;
// The opener may have closed its descriptor, or have too many to list within the timeout.
constexpr int kMaximumFailedLeaseProbeCount = 3;

struct LeaseProbe {
  HandleId handle;
  KernelNodeId node;
  InodeId inode;
  pid_t process_id = 0;
  std::optional<int> descriptor;
  std::optional<bool> has_lease;
};

void run_lease_probes(dev_t device, std::vector<LeaseProbe>& probes) {
  ProcessInspector inspector(device);
  for (LeaseProbe& probe : probes) {
    if (probe.descriptor)
      probe.has_lease = inspector.has_lease(probe.process_id, *probe.descriptor, probe.inode);
    if (probe.has_lease.has_value()) continue;
    const auto& descriptors = inspector.read_files(probe.process_id).read_write_descriptors;
    if (!descriptors.contains(probe.inode)) continue;
    probe.descriptor = descriptors.at(probe.inode);
    probe.has_lease = inspector.has_lease(probe.process_id, *probe.descriptor, probe.inode);
  }
}

}  // namespace

Task<std::set<KernelNodeId>> select_leased_nodes(MountState& state,
                                                 std::vector<KernelNodeId> nodes) {
  // Only a write lease can exist beside a writable descriptor, and it excludes any second one.
  std::erase_if(nodes, [&state](KernelNodeId id) {
    return state.nodes.get_node(id).file_size.get_readable_handle_count() > 1;
  });
  const auto probes = std::make_shared<std::vector<LeaseProbe>>();
  for (const KernelNodeId id : nodes) {
    const auto entry = state.writable_handles.lower_bound({id, HandleId()});
    if (entry == state.writable_handles.end() || entry->first.first != id) continue;
    const FileHandle& handle = *entry->second;
    if (!is_thread_visible(handle.mapping_process_id.value_or(0)) ||
        handle.failed_lease_probe_count >= kMaximumFailedLeaseProbeCount)
      continue;
    probes->push_back({entry->first.second, id, state.nodes.get_node(id).inode,
                       handle.mapping_process_id.value_or(0), handle.opener_descriptor});
  }
  std::set<KernelNodeId> leased_nodes;
  if (probes->empty()) co_return leased_nodes;
  std::vector<LeaseProbe> results = *probes;
  const Future<bool> completion = state.kernel.start_work(
      state.blocking_inspection_pool,
      [probes, device = state.device] { run_lease_probes(device, *probes); });
  if (co_await completion.wait_for(kLeaseProbeTimeout)) results = std::move(*probes);
  for (const LeaseProbe& result : results) {
    if (result.has_lease.value_or(false)) leased_nodes.insert(result.node);
    if (FileHandle* handle = state.files.find_handle(result.handle)) {
      handle->opener_descriptor = result.descriptor;
      handle->failed_lease_probe_count =
          result.has_lease.has_value() ? 0 : handle->failed_lease_probe_count + 1;
    }
  }
  co_return leased_nodes;
}

}  // namespace reelfs::fuse
