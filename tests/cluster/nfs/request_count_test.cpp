// The load generator's NFS client sends the same requests as the Linux kernel.
#include <fstream>

#include "cli/config/client_config.h"
#include "cluster/support/linux_guest_fixture.h"
#include "nfs_client/kernel_cache.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cluster_test {
namespace {

// Attributes expire never or always, so that no count depends on speed.
constexpr std::array kComparedMountOptions{"actimeo=3600", "actimeo=0",
                                           "lookupcache=none,actimeo=3600",
                                           "lookupcache=none,actimeo=3600,acregmin=0,acregmax=0"};
// Each is a function of kGuestScript and a name in /show/shot. The mount's index replaces "{}".
constexpr std::array<std::pair<std::string_view, std::string_view>, 15> kComparedCalls{{
    {"stat_file", "tool"},
    {"stat_file", "tool"},
    {"stat_file", "absent"},
    {"stat_file", "absent"},
    {"read_file", "tool"},
    {"read_file", "texture"},
    {"read_file", "texture"},
    {"create_file", "first{}"},
    {"publish_file", "second{}"},
    {"create_remotely", "remote{}"},
    {"create_file", "third{}"},
    {"create_file", "fourth{}"},
    {"stat_file", "tool"},
    {"create_remotely", "other{}"},
    {"publish_file", "fifth{}"},
}};

constexpr std::string_view kGuestScript = R"sh(
  declare -A counts
  directory=/mnt/show/shot
  mount_export() {
    mount --mkdir -t nfs4 -o "vers=4.2,nosharecache,addr=10.0.2.2,port=$port,$1" 10.0.2.2:/ "$2"
  }
  print_counts() {
    local name count round_trip_ms error_count _
    declare -A totals
    while read -r name count _ _ _ _ _ round_trip_ms _ error_count; do
      name=${name%:}
      # Linux renews its lease at most every 10 s.
      [[ $name != SEQUENCE ]] || ((count > SECONDS / 10)) || continue
      # A rename gets NFS4ERR_DELAY after 250 ms. One may also directly follow a pause of the server.
      if [[ $name == RENAME ]] && ((error_count <= 1 + round_trip_ms / 250)); then
        count=$((count - error_count))
      fi
      totals[${name%_NOATTR}]=$((${totals[${name%_NOATTR}]:-0} + count))
    done < <(sed -nE '/mounted on \/mnt with fstype nfs/,$ { /^\s*[A-Z_]+: [0-9]/p }' \
      /proc/self/mountstats)
    for name in $(printf '%s\n' "${!totals[@]}" | sort); do
      count=$((totals[$name] - ${counts[$name]:-0}))
      ((count == 0)) || printf ' %s=%d' "$name" "$count"
      counts[$name]=${totals[$name]}
    done
    echo
  }
  stat_file() { test -e "$directory/$1" || true; }
  read_file() { read -r _ <"$directory/$1"; }
  create_file() { perl -MFcntl -e 'sysopen F, shift, O_WRONLY|O_CREAT|O_EXCL or die' "$directory/$1"; }
  create_remotely() { : >"/run/remote/show/shot/$1"; }
  publish_file() {
    perl -MFcntl -e '$path = shift; sysopen F, $path, O_WRONLY|O_CREAT|O_EXCL or die;
      syswrite F, "frame"; close F; rename $path, "$path.exr" or die' "$directory/$1"
  }
  run_call() { "$@"; printf '%s' "$*"; print_counts; }
  mount_export actimeo=0 /run/remote
)sh";

// Makes the calls of kGuestScript as the load generator does.
class ModelMount {
 public:
  ModelMount(nfs_client::Session& session, nfs_client::FileHandle root, std::string_view options)
      : session_(session),
        root_(std::move(root)),
        cache_(session, nfs_client::parse_mount_options(options).value()) {}

  // Returns the line that the guest prints.
  Task<std::string> run_call(std::string_view function, std::string name) {
    using enum nfs::Opcode;
    const std::map<nfs::Opcode, std::string_view> opcode_names{
        {kAccess, "ACCESS"}, {kClose, "CLOSE"}, {kGetAttributes, "GETATTR"}, {kLookup, "LOOKUP"},
        {kOpen, "OPEN"},     {kRead, "READ"},   {kRename, "RENAME"},         {kWrite, "WRITE"}};
    if (function == "create_remotely") {
      EXPECT_TRUE(
          co_await nfs_client::create_object(session_, {shot_, name}, FileType::kRegular, 0644));
    }
    session_.take_call_counts();
    if (function != "create_remotely") EXPECT_TRUE(co_await send_requests(function, name));
    std::string line = fmt::format("{} {}", function, name);
    for (const auto& [opcode, count] : session_.take_call_counts())
      line += fmt::format(" {}={}", opcode_names.at(opcode), count);
    co_return line + '\n';
  }

 private:
  Task<Status> walk_path() {
    CO_ASSIGN_OR_RETURN(const auto show, co_await cache_.look_up_entry({root_, "show"}));
    CO_ASSIGN_OR_RETURN(const auto shot, co_await cache_.look_up_entry({show.handle, "shot"}));
    shot_ = shot.handle;
    co_return Status();
  }

  Task<Status> send_requests(std::string_view function, std::string name) {
    CO_RETURN_IF_ERROR(co_await walk_path());
    if (function == "stat_file") {
      const auto object = co_await cache_.look_up_entry({shot_, name});
      if (object) CO_RETURN_IF_ERROR(co_await cache_.get_attributes(object->handle));
      co_return Status();
    }
    if (function == "read_file") {
      CO_ASSIGN_OR_RETURN(const auto file, co_await cache_.open_for_reading({shot_, name}));
      if (!cache_.has_content(file.object.handle))
        CO_RETURN_IF_ERROR(co_await nfs_client::read_data(session_, file, 0, 1));
      cache_.record_content(file.object.handle);
      co_return co_await cache_.close_file(file);
    }
    CO_ASSIGN_OR_RETURN(const auto file, co_await cache_.create_file({shot_, name}, 0644));
    if (function == "create_file") co_return co_await cache_.close_file(file);
    CO_RETURN_IF_ERROR(co_await nfs_client::write_data(session_, file, 0, "frame"));
    CO_RETURN_IF_ERROR(co_await cache_.close_file(file));
    CO_RETURN_IF_ERROR(co_await walk_path());
    CO_RETURN_IF_ERROR(co_await walk_path());
    const std::string final_name = name + ".exr";
    co_return co_await cache_.rename_entry({shot_, name}, {shot_, final_name});
  }

  nfs_client::Session& session_;
  nfs_client::FileHandle root_;
  nfs_client::FileHandle shot_;
  nfs_client::KernelCache cache_;
};

Task<std::string> count_model_requests(RecordNetwork& network, nfs_client::Options options) {
  const auto session = (co_await nfs_client::Session::create_session(network, options)).value();
  const nfs_client::Object root = (co_await nfs_client::look_up_root(*session)).value();
  std::string lines;
  for (size_t index = 0; index < kComparedMountOptions.size(); ++index) {
    ModelMount mount(*session, root.handle, kComparedMountOptions[index]);
    for (const auto& [function, name] : kComparedCalls)
      lines += co_await mount.run_call(function, fmt::format(fmt::runtime(name), index));
  }
  co_return lines;
}

std::string make_guest_script(const std::string& address) {
  std::string script =
      fmt::format("port={}\n{}", address.substr(address.rfind(':') + 1), kGuestScript);
  for (size_t index = 0; index < kComparedMountOptions.size(); ++index) {
    script += fmt::format("mount_export {} /mnt\nprint_counts >/dev/null\n",
                          kComparedMountOptions[index]);
    for (const auto& [function, name] : kComparedCalls)
      script += fmt::format("run_call {} {}\n", function, fmt::format(fmt::runtime(name), index));
    script += "umount /mnt\n";
  }
  return script + "umount /run/remote\n";
}

using NfsRequestCountTest = LinuxGuestFixture;

TEST_F(NfsRequestCountTest, LoadGeneratorSendsWhatTheKernelSends) {
  ASSERT_TRUE(start_cluster(1));
  ASSERT_TRUE(mount_through_node(0, "native"));
  const std::string address = get_node(0).nfs_address;
  std::ofstream(get_path("guest-script")) << make_guest_script(address);
  ASSERT_TRUE(run_script(R"sh(
    mkdir -p native/show/shot
    echo data | tee native/show/shot/{tool,texture}
    "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest \
      --forward "$(sed -n 's/^port=//p' guest-script)" bash -eu guest-script >kernel-counts
    rm native/show/shot/*[0-9]*
  )sh"));

  const auto process =
      cli::create_client_process(cli::load_client_config(get_path("cluster/client.toml")).value())
          .value();
  TcpRecordNetwork network;
  std::ofstream(get_path("model-counts")) << run_task_on_loop(
      process->create_loop("model"), count_model_requests(network, {{address}}));
  process->stop_threads();
  EXPECT_TRUE(run_script("diff --unified=20 kernel-counts model-counts"));
}

}  // namespace
}  // namespace reelfs::cluster_test
