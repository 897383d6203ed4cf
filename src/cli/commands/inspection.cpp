#include "admin/inspection.h"

#include "admin/path_resolver.h"
#include "cli/admin_client.h"
#include "cli/commands/commands.h"

namespace reelfs::cli {
namespace {

constexpr size_t kMaximumTopRowCount = 64;

struct InspectionArguments {
  std::string config_path;
  bool prints_json = false;
  uint64_t session = 0;
  size_t row_limit = 10;
};

Status print_sessions(AdminClient& client, const InspectionArguments& arguments) {
  ASSIGN_OR_RETURN(const auto sessions,
                   client.run_task(admin::list_sessions(client.get_connection())));
  fmt::print("{}", arguments.prints_json ? admin::format_sessions_json(sessions)
                                         : admin::format_sessions_text(sessions));
  return {};
}

Status print_locks(AdminClient& client, const InspectionArguments& arguments) {
  ASSIGN_OR_RETURN(const auto locks, client.run_task(admin::list_locks(client.get_connection())));
  fmt::print("{}", arguments.prints_json ? admin::format_locks_json(locks)
                                         : admin::format_locks_text(locks));
  return {};
}

Status print_activity(AdminClient& client, const InspectionArguments& arguments) {
  admin::PathResolver paths(client.get_connection());
  const admin::ClusterActivity activity =
      client.run_task(admin::collect_activity(client.get_connection(), paths, arguments.row_limit));
  fmt::print("{}", arguments.prints_json ? admin::format_activity_json(activity)
                                         : admin::format_activity_text(activity));
  return {};
}

Status evict_named_session(AdminClient& client, const InspectionArguments& arguments) {
  ASSIGN_OR_RETURN(
      const admin::SessionSummary session,
      client.run_task(admin::evict_session(client.get_connection(), SessionId(arguments.session))));
  fmt::print("Evicted:\n{}", admin::format_sessions_text({session}));
  return {};
}

}  // namespace

void add_inspection_commands(CLI::App& app) {
  auto arguments = std::make_shared<InspectionArguments>();
  using Action = Status (*)(AdminClient&, const InspectionArguments&);
  const auto add_command = [&](const char* name, const char* description, Action action) {
    CLI::App* const command = app.add_subcommand(name, description);
    add_config_option(*command, arguments->config_path, "An administrator's client.toml");
    set_command_action(*command, [arguments, action]() -> Status {
      ASSIGN_OR_RETURN(const auto client, AdminClient::connect_to_cluster(arguments->config_path));
      return action(*client, *arguments);
    });
    return command;
  };
  CLI::App* const sessions = add_command("sessions", "List the client sessions.", print_sessions);
  CLI::App* const locks = add_command("locks", "List file locks and their holders.", print_locks);
  CLI::App* const top =
      add_command("top", "List the hottest directories and busiest clients of the last seconds.",
                  print_activity);
  for (CLI::App* const command : {sessions, locks, top}) {
    command->add_flag("--json", arguments->prints_json, "Print JSON");
  }
  top->add_option("--rows", arguments->row_limit, "The length of each list")
      ->check(CLI::Range(size_t{1}, kMaximumTopRowCount))
      ->capture_default_str();
  add_command("evict", "End a session: its locks are released and its unflushed writes are lost.",
              evict_named_session)
      ->add_option("--session", arguments->session, "The id that 'reelfs sessions' shows")
      ->required();
}

}  // namespace reelfs::cli
