#include <fmt/format.h>

#include <thread>

#include "admin/display_text.h"
#include "admin/maintenance.h"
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

Status recover_cluster(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments.config_path));
  const std::vector<NodeId> lost_nodes(arguments.lost_nodes.begin(), arguments.lost_nodes.end());
  admin::ClusterStatus status = client->run_task(admin::collect_status(client->get_connection()));
  if (arguments.accepts_data_loss && admin::plan_recovery(status, lost_nodes)) {
    fmt::print(stderr,
               "waiting {} s, during which node {} must not run with its old data directory\n",
               admin::kLostNodeExpiryTime / 1s, fmt::join(lost_nodes, " or node "));
    status = client->run_task(admin::wait_for_lost_node_expiry(client->get_connection()));
  }
  ASSIGN_OR_RETURN(const std::vector<admin::RecoveryPlan> plans,
                   admin::plan_recovery(status, lost_nodes));
  for (const admin::RecoveryPlan& plan : plans) {
    if (arguments.accepts_data_loss)
      RETURN_IF_ERROR(client->run_task(admin::recover_shard(client->get_connection(), plan)));
    fmt::print("shard {} {} from its replica on node {}\n", admin::format_shard_name(plan.shard),
               arguments.accepts_data_loss ? "continues" : "would continue", plan.survivor);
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
      "The recovery of a metadata shard expires all sessions, and releases their locks, "
      "except for sessions whose home shard has no surviving replica.\n");
  fmt::print("Never start node {} with its old data directory. Run 'reelfs fsck' next.\n",
             fmt::join(lost_nodes, " or node "));
  return survivor_status;
}

}  // namespace

void add_recover_command(CLI::App& app) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = *app.add_subcommand(
      "recover", "Restart the shards that lost their majority for ever from a surviving replica.");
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
