#include "admin/fsck/checks.h"
#include "admin/map_change.h"
#include "controller/requests.h"

namespace reelfs::admin::fsck {

Task<Status> check_link_repair(Context& context) {
  const std::optional<uint64_t> nonce = context.get_unrepaired_recovery_nonce();
  if (!nonce) co_return Status();
  bool is_repaired = context.get_options().repairs_damage &&
                     !context.has_finding(DamageKind::kUnchecked) &&
                     !context.may_have_surplus_names();
  if (is_repaired && context.get_connection().get_map().feature_version >= kFeatureVersion5) {
    CO_ASSIGN_OR_RETURN(is_repaired, co_await exclude_surplus_names(context));
  }
  if (is_repaired) {
    CO_RETURN_IF_ERROR(co_await change_cluster_map(context.get_connection(),
                                                   controller::FinishRecoveryRequest{*nonce}));
    context.record_repair("resumed the reclamation of removed files");
    co_return Status();
  }
  context.add_finding(DamageKind::kUnfinishedRecovery,
                      "removed files keep their space until 'reelfs fsck --repair' has found no "
                      "file with more names than links, and none that is being renamed constantly");
  co_return Status();
}

Task<> acknowledge_mixed_files(Context& context) {
  std::vector<Finding>& findings = context.get_report().findings;
  for (Finding& finding : std::exchange(findings, {})) {
    bool is_acknowledged = false;
    if (finding.kind == DamageKind::kMixedContent) {
      // First, so that an interruption does not lose the finding.
      context.record_repair("acknowledged mixed_content: " + finding.description);
      const auto response = co_await context.get_connection().get_router().call_leader(
          get_home_shard(finding.file), metadata::repair::AcknowledgeMixedFileRequest{finding.file},
          kShardCallTimeout);
      is_acknowledged = response.has_value();
    }
    if (!is_acknowledged) findings.push_back(std::move(finding));
  }
}

}  // namespace reelfs::admin::fsck
