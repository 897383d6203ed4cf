#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cli/config/client_config.h"
#include "cli/config/cluster_directory.h"
#include "cli/config/server_config.h"
#include "cli/local_files.h"
#include "runtime/real/system_limits.h"
#include "support/temporary_directory.h"

namespace reelfs::cli {
namespace {

using testing::HasSubstr;

class ConfigTest : public testing::Test {
 protected:
  Result<ServerConfig> load_edited_config(const char* old_text, const char* new_text) {
    return load_config_text(absl::StrReplaceAll(server_text_, {{old_text, new_text}}));
  }
  Result<ServerConfig> load_config_text(const std::string& text) {
    RETURN_IF_ERROR(write_whole_file(server_path_, text, kPublicFileMode));
    return load_server_config(server_path_);
  }
  std::string get_edit_error(const char* old_text, const char* new_text) {
    const Result<ServerConfig> config = load_edited_config(old_text, new_text);
    return config ? "no error" : config.error().message;
  }

  TemporaryDirectory root_;
  ClusterDirectory directory_{root_.get_path() / "cluster"};
  controller::ClusterSpecification specification_{.nodes = {{"a:7000"}, {"b:7000"}, {"c:7000"}}};
  std::vector<NodeSettings> settings_{
      3, {.data_directory = "da\"ta é", .http_address = "127.0.0.1:7002", .cache_size_mib = 64}};
  ClusterMap map_ = *directory_.create_cluster(specification_, settings_);
  std::filesystem::path server_path_ = directory_.get_node_directory(NodeId(1)) / kServerConfigName;
  std::string server_text_ = *read_whole_file(server_path_);
};

TEST_F(ConfigTest, NodesOfAMachineShareAQuarterOfItsMemory) {
  constexpr uint64_t kGibibyte = uint64_t{1} << 30;
  EXPECT_EQ(choose_default_cache_bytes(server_path_, 48 * kGibibyte), 4 * kGibibyte);
  EXPECT_EQ(choose_default_cache_bytes(server_path_, 4 * kGibibyte), kGibibyte);
}

TEST_F(ConfigTest, MemoryLimitIncludesThatOfAnAncestorCgroup) {
  const std::filesystem::path root = root_.get_path();
  for (const auto& [path, content] :
       {std::pair("proc/self/cgroup", "0::/slice/service\n"),
        std::pair("sys/fs/cgroup/slice/memory.max", "1048576\n"),
        std::pair("sys/fs/cgroup/slice/service/memory.max", "max\n")}) {
    std::filesystem::create_directories((root / path).parent_path());
    ASSERT_TRUE(write_whole_file(root / path, content, kPublicFileMode));
  }
  EXPECT_EQ(read_memory_limit_bytes(root), 1048576);
}

TEST_F(ConfigTest, GeneratedServerConfigLoadsWithPathsRelativeToItself) {
  const ServerConfig config = load_server_config(server_path_).value();
  EXPECT_EQ(config.node.cluster_id, map_.cluster_id);
  EXPECT_EQ(config.node.node, NodeId(1));
  EXPECT_EQ(config.node.address, "b:7000");
  EXPECT_EQ(config.node.cache_bytes, size_t{64} << 20);
  EXPECT_EQ(config.process.data_directory, server_path_.parent_path() / "da\"ta é");
}

TEST_F(ConfigTest, ChunkWriteDepthIsDividedAmongTheWriters) {
  const chunk::ChunkOptions chunks =
      load_edited_config("node_id", "chunk_write_depth_mib = 64\nnode_id").value().node.chunks;
  EXPECT_EQ(chunks.store.contended_depth_bytes, size_t{64} << 20);
  EXPECT_EQ(chunks.store.writer_count * chunks.store.batch_bytes, size_t{64} << 20);
  EXPECT_EQ(chunks.client.outstanding_write_bytes, size_t{64} << 20);
}

TEST_F(ConfigTest, DataDisksAreNormalizedAndMayNotOverlap) {
  const auto load_disks = [&](const std::string& list) {
    return load_config_text(fmt::format("data_disks = {}\n{}", list, server_text_));
  };
  EXPECT_THAT(load_disks("['/srv/d1/', '/srv/x/../d10', 'd']").value().node.data_disks,
              testing::ElementsAre("/srv/d1", "/srv/d10", server_path_.parent_path() / "d"));
  for (const auto& [list, expected] :
       {std::pair("['/srv/d1', '/srv//d1/']", "/srv/d1 overlaps the data disk /srv/d1"),
        std::pair("['/srv/d1', '/srv/d1/sub']", "overlaps the data disk /srv/d1"),
        std::pair("['.']", "overlaps the data directory"),
        std::pair("['/']", "overlaps the data directory"), std::pair("['']", "a path is empty"),
        std::pair("'/srv/d1'", "key \"data_disks\"")}) {
    const Result<ServerConfig> config = load_disks(list);
    ASSERT_FALSE(config.has_value()) << list;
    EXPECT_THAT(config.error().message, HasSubstr(expected));
  }
}

TEST_F(ConfigTest, ByteOrderMarkAndCrlfAreAccepted) {
  const std::string text = "\xEF\xBB\xBF" + absl::StrReplaceAll(server_text_, {{"\n", "\r\n"}});
  EXPECT_EQ(load_config_text(text).value().node.cluster_id, map_.cluster_id);
}

TEST_F(ConfigTest, MisspelledKeyIsNamedWithItsLine) {
  EXPECT_THAT(get_edit_error("node_id", "node"), HasSubstr("server.toml:2: unknown key \"node\""));
  EXPECT_THAT(get_edit_error("private_key", "key"), HasSubstr("unknown key \"tls.key\""));
}

TEST_F(ConfigTest, BadValueIsNamedWithItsCause) {
  EXPECT_THAT(
      get_edit_error("node_id = 1", "node_id = '1'"),
      HasSubstr(
          "server.toml:2: key \"node_id\": expected an integer, found a value of type string"));
  EXPECT_THAT(get_edit_error("node_id = 1", "node_id = -1"), HasSubstr("-1 is not from 0 to"));
  EXPECT_THAT(get_edit_error("node_id = 1", ""), HasSubstr("key \"node_id\": missing"));
  EXPECT_THAT(get_edit_error("node_id = 1", "node_id = "), HasSubstr("server.toml:2:"));
  EXPECT_THAT(get_edit_error("c:7000", "c"), HasSubstr("key \"seed_addresses\": address \"c\""));
  EXPECT_THAT(get_edit_error("cluster_id = \"", "cluster_id = \"z"), HasSubstr("hexadecimal"));
  EXPECT_THAT(get_edit_error("[tls]", "log_level = 'all'\n[tls]"), HasSubstr("key \"log_level\""));
}

TEST_F(ConfigTest, FloatingAddressesNeedIpv4AnInterfaceAndAWildcardListener) {
  EXPECT_THAT(get_edit_error("[tls]", "floating_addresses = ['192.0.2.1/24']\n[tls]"),
              HasSubstr("is not an IPv4 address"));
  EXPECT_THAT(get_edit_error("[tls]", "floating_addresses = ['192.0.2.1']\n[tls]"),
              HasSubstr("key \"floating_interface\": missing"));
  EXPECT_THAT(get_edit_error("[tls]",
                             "floating_addresses = ['192.0.2.1']\nfloating_interface = 'a'\n[tls]"),
              HasSubstr("they need nfs_address"));
}

TEST_F(ConfigTest, MissingCredentialFileIsNamed) {
  EXPECT_THAT(
      get_edit_error("node.key", "absent.key"),
      testing::ContainsRegex("\"tls.private_key\": cannot open .*absent.key: No such file"));
}

TEST_F(ConfigTest, ClientCredentialIsNotAnAdministratorCredential) {
  const std::filesystem::path output_directory = root_.get_path() / "artist";
  ASSERT_TRUE(
      directory_.write_client_files({PeerRole::kClient, "artist"}, {"a:7000"}, output_directory));
  const std::filesystem::path path = output_directory / kClientConfigName;
  EXPECT_THAT(load_client_config(path).value().client.addresses, testing::ElementsAre("a:7000"));
  EXPECT_THAT(load_client_config(path, PeerRole::kAdministrator).error().message,
              HasSubstr("has the role client, but this command needs administrator"));
}

TEST_F(ConfigTest, KeysAreReadableOnlyByTheirOwner) {
  for (const char* name :
       {"authority.key", "administrator.key", "node-0/node.key", "node-0/initial-map"}) {
    EXPECT_EQ(std::filesystem::status(directory_.get_path() / name).permissions(),
              std::filesystem::perms(kSecretFileMode))
        << name;
  }
}

TEST_F(ConfigTest, ExistingAuthorityIsNeverOverwritten) {
  EXPECT_TRUE(
      has_error(directory_.create_cluster(specification_, settings_), ErrorCode::kAlreadyExists));
}

TEST_F(ConfigTest, EmptiedNodeCannotBeFormattedAgain) {
  ASSERT_TRUE(format_founding_node(server_path_, SharedFileSystems::kRefuse));
  ASSERT_TRUE(remove_tree(load_server_config(server_path_)->process.data_directory));
  EXPECT_THAT(format_founding_node(server_path_, SharedFileSystems::kRefuse).error().message,
              HasSubstr("only once"));
}

}  // namespace
}  // namespace reelfs::cli
