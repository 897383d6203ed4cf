#include <fmt/format.h>

#include <thread>

#include "admin/display_text.h"
#include "admin/recovery.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

// Exceeds the keep-alive interval. A mount that has not noticed its expiry fails its next change.
constexpr Duration kSessionReplacementTime = 5s;

struct RecoverArguments {
  std::string config_path;
  std::vector<uint32_t> lost_nodes;
  bool accepts_data_loss = false;
};

Status recover_shards(AdminClient& client, const std::vector<admin::RecoveryPlan>& plans,
                      bool is_dry_run) {
  for (const admin::RecoveryPlan& plan : plans) {
    if (!is_dry_run)
      RETURN_IF_ERROR(client.run_task(admin::recover_shard(client.get_connection(), plan)));
    const std::string name = admin::format_shard_name(plan.shard);
    if (plan.controller_epoch) {
      fmt::print("shard {} has no replica, and {} from the cluster map of node {}\n", name,
                 is_dry_run ? "would continue" : "continues", plan.survivor);
    } else if (plan.restarts_empty) {
      fmt::print(
          "shard {} has no replica, and {} on node {} without any of its files and directories\n",
          name, is_dry_run ? "would restart" : "restarts", plan.survivor);
    } else {
      fmt::print("shard {} {} from its replica on node {}\n", name,
                 is_dry_run ? "would continue" : "continues", plan.survivor);
    }
  }
  return {};
}

Status finish_recovery(AdminClient& client) {
  const auto print_progress = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  const auto print_repair = [](const std::string& line) {
    fmt::print("repaired {}\n", line);
    std::ignore = std::fflush(stdout);
  };
  const admin::FsckReport report = client.run_task(admin::repair_recovered_tree(
      client.get_connection(), {.report_progress = print_progress, .report_repair = print_repair}));
  fmt::print("{}", admin::format_findings(report));
  if (client.get_connection().get_map().awaits_link_repair)
    return make_error(ErrorCode::kUnavailable,
                      "the repair of the tree did not finish; repeat this command");
  print_progress("waiting for the recovered shards to check their file data");
  return client.run_task(admin::wait_for_chunk_recovery(client.get_connection()));
}

Status recover_cluster(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  const std::vector<NodeId> lost_nodes(arguments.lost_nodes.begin(), arguments.lost_nodes.end());
  admin::ClusterStatus status = client->run_task(admin::collect_status(client->get_connection()));
  const auto spread_epochs = [&] {
    return arguments.accepts_data_loss ? client->run_task(admin::spread_recovery_epochs(
                                             client->get_connection(), lost_nodes))
                                       : Status();
  };
  const auto first_plans = admin::plan_recovery(status, lost_nodes);
  if (first_plans) RETURN_IF_ERROR(admin::check_absent_nodes(status, *first_plans, lost_nodes));
  // An earlier run may have been interrupted before this step.
  RETURN_IF_ERROR(spread_epochs());
  if (arguments.accepts_data_loss && first_plans) {
    fmt::print(stderr,
               "waiting {} s, during which node {} must not run with its old data directory\n",
               admin::kLostNodeExpiryTime / 1s, fmt::join(lost_nodes, " or node "));
    status = client->run_task(admin::wait_for_lost_node_expiry(client->get_connection()));
  }
  const Result<std::vector<admin::RecoveryPlan>> plans = admin::plan_recovery(status, lost_nodes);
  const bool resumes_repair =
      has_error(plans, ErrorCode::kInvalidArgument) && status.map->awaits_link_repair;
  if (!resumes_repair) {
    RETURN_IF_ERROR(plans);
    RETURN_IF_ERROR(admin::check_absent_nodes(status, *plans, lost_nodes));
    RETURN_IF_ERROR(recover_shards(*client, *plans, !arguments.accepts_data_loss));
    RETURN_IF_ERROR(spread_epochs());
  }
  Status survivor_status = admin::check_survivors(status, lost_nodes);
  if (survivor_status) survivor_status = admin::check_awaited_nodes(status, lost_nodes);
  if (!arguments.accepts_data_loss) {
    if (!survivor_status) fmt::print("{}\n", describe_error(survivor_status.error()));
    return make_error(
        ErrorCode::kNotPermitted,
        "nothing was changed. Acknowledged changes that only node {} had would be lost; "
        "to proceed, add --accept-data-loss",
        fmt::join(lost_nodes, " and node "));
  }
  std::this_thread::sleep_for(kSessionReplacementTime);
  fmt::print(
      "The recovery of a metadata shard expires all sessions, and releases their locks.\n"
      "Never start node {} with its old data directory.\n",
      fmt::join(lost_nodes, " or node "));
  RETURN_IF_ERROR(survivor_status);
  RETURN_IF_ERROR(finish_recovery(*client));
  fmt::print("Replace the lost nodes. Then run 'reelfs fsck', which names the damaged files.\n");
  return {};
}

}  // namespace

void add_recover_command(CLI::App& app) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Restart the shards that lost their majority for ever, and repair the tree.");
  add_config_option(command, arguments->config_path, "An administrator's client.toml");
  command
      .add_option("--lost-node", arguments->lost_nodes,
                  "A node whose disk is lost; repeat it for each")
      ->required();
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                   "Without it, only the plan is shown");
  set_command_action(command, [arguments] { return recover_cluster(*arguments); });
}

}  // namespace reelfs::cli
