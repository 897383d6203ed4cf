#include <fmt/chrono.h>

#include "admin/display_text.h"
#include "admin/inspection.h"
#include "protocol/conditional_operations.h"
#include "protocol/data_operations.h"
#include "protocol/export_operations.h"
#include "protocol/inode_operations.h"
#include "protocol/lease_operations.h"
#include "protocol/location_operations.h"
#include "protocol/namespace_operations.h"
#include "raft/host/wire.h"
#include "rpc/method_names.h"
#include "topology/shard_router.h"

namespace reelfs::admin {
namespace {

std::string format_lock_range(const FileLock& lock) {
  if (lock.family == LockFamily::kFlock) return "flock";
  if (lock.last_byte >= kMaximumFileSize) return fmt::format("{}-end", lock.first_byte);
  return fmt::format("{}-{}", lock.first_byte, lock.last_byte);
}

std::string format_rate_table(std::string_view title, const std::vector<NamedRate>& rates) {
  std::string text = fmt::format("requests/s  {}\n", title);
  for (const NamedRate& rate : rates) {
    text += fmt::format("{:>10.1f}  {}\n", rate.requests_per_second,
                        escape_control_characters(rate.name));
  }
  return text;
}

}  // namespace

std::string get_operation_name(MethodId method) {
  static constexpr auto kNames = std::to_array<std::pair<MethodId, std::string_view>>({
      {LookupRequest::kMethod, "lookup"},
      {LeasedRequest<LookupRequest>::kMethod, "leased_lookup"},
      {LeasedRequest<GetAttributesRequest>::kMethod, "leased_getattr"},
      {LeasedRequest<ReadDirectoryRequest>::kMethod, "leased_readdir"},
      {RenewLeaseRequest::kMethod, "renew_lease"},
      {AcknowledgeRecallsRequest::kMethod, "acknowledge_recalls"},
      {CreateRequest::kMethod, "create"},
      {LinkRequest::kMethod, "link"},
      {RemoveRequest::kMethod, "remove"},
      {RenameRequest::kMethod, "rename"},
      {RemoveExpectedDirectoryRequest::kMethod, "rmdir"},
      {ReplaceExpectedDirectoryRequest::kMethod, "replace_directory"},
      {ReplaceExpectedFileRequest::kMethod, "replace_file"},
      {ReadDirectoryRequest::kMethod, "readdir"},
      {GetDirectoryLayoutRequest::kMethod, "get_layout"},
      {OpenDirectoryRequest::kMethod, "opendir"},
      {GetParentRequest::kMethod, "get_parent"},
      {FindDirectoryNameRequest::kMethod, "find_directory_name"},
      {GetAttributesRequest::kMethod, "getattr"},
      {SetAttributesRequest::kMethod, "setattr"},
      {CheckAccessRequest::kMethod, "access"},
      {ReadSymlinkRequest::kMethod, "readlink"},
      {GetExtendedAttributeRequest::kMethod, "getxattr"},
      {ListExtendedAttributesRequest::kMethod, "listxattr"},
      {SetExtendedAttributeRequest::kMethod, "setxattr"},
      {OpenRequest::kMethod, "open"},
      {ReadRequest::kMethod, "read"},
      {WriteRequest::kMethod, "write"},
      {LocateDataRequest::kMethod, "locate_data"},
      {UploadRequest::kMethod, "upload"},
      {AllocateRequest::kMethod, "allocate"},
      {SeekRequest::kMethod, "seek"},
      {SetLockRequest::kMethod, "set_lock"},
      {TestLockRequest::kMethod, "test_lock"},
      {CreateSessionRequest::kMethod, "create_session"},
      {KeepAliveRequest::kMethod, "keep_alive"},
      {AdoptSessionRequest::kMethod, "adopt_session"},
      {CloseSessionRequest::kMethod, "close_session"},
      {ListNodesRequest::kMethod, "list_nodes"},
      {rpc::kProbeMethod, "probe"},
      {raft::MessageBatch::kMethod, "raft_batch"},
  });
  const bool is_routed = method.value >= kShardMethodOffset;
  const MethodId base_method(method.value - (is_routed ? kShardMethodOffset : 0));
  const std::string prefix = is_routed ? "shard_" : "";
  for (const auto& [known_method, name] : kNames) {
    if (known_method == base_method) return prefix + std::string(name);
  }
  return prefix + rpc::find_method_name(method).value_or(fmt::format("method_{}", base_method));
}

std::string format_sessions_text(const std::vector<SessionSummary>& sessions) {
  constexpr std::string_view kRowFormat = "{:>15}  {:<20}  {:>6}  {:>10}  {}\n";
  std::string text =
      fmt::format(kRowFormat, "session", "started", "idle s", "open files", "client");
  for (const SessionSummary& session : sessions) {
    const std::time_t start_time = session.creation_time.time_since_epoch() / 1s;
    text += fmt::format(kRowFormat, session.session,
                        fmt::format("{:%FT%TZ}", fmt::gmtime(start_time)), session.idle_time / 1s,
                        session.held_inode_count, escape_control_characters(session.client_name));
  }
  return text;
}

std::string format_locks_text(const std::vector<LockSummary>& locks) {
  constexpr std::string_view kRowFormat = "{:>15}  {:<28}  {:>7}  {:<9}  {:<13}  {}\n";
  std::string text =
      fmt::format(kRowFormat, "session", "client", "process", "type", "bytes", "path");
  for (const auto& [inode, path, lock, client_name] : locks) {
    text += fmt::format(kRowFormat, lock.session, escape_control_characters(client_name),
                        lock.get_reported_process_id(),
                        lock.type == LockType::kShared ? "shared" : "exclusive",
                        format_lock_range(lock), escape_control_characters(path));
  }
  return text;
}

std::string format_activity_text(const ClusterActivity& activity) {
  std::string text = fmt::format("{}\n{}", format_rate_table("directory", activity.directories),
                                 format_rate_table("client", activity.clients));
  if (activity.silent_node_count == 0) return text;
  return fmt::format("{}\nNodes that did not answer: {}\n", text, activity.silent_node_count);
}

}  // namespace reelfs::admin
