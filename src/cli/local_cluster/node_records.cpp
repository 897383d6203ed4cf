#include "cli/local_cluster/node_records.h"

#include <nlohmann/json.hpp>

#include "cli/local_files.h"

namespace reelfs::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeRecord, pid, address, nfs_address, http_address,
                                   data_directory, data_disks, volatile_directory, config_file,
                                   log_file)

Result<std::vector<NodeRecord>> load_node_records(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path path = cluster_directory / kNodeRecordsName;
  ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  try {
    nlohmann::json records = nlohmann::json::parse(text).at("nodes");
    // Release 0.2.0 does not write this key.
    for (nlohmann::json& record : records) record.emplace("data_disks", nlohmann::json::array());
    auto nodes = records.get<std::vector<NodeRecord>>();
    if (!nodes.empty()) return nodes;
    return make_error(ErrorCode::kCorruptData, "{} lists no nodes", path.native());
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruptData, "{} is malformed: {}", path.native(), error.what());
  }
}

Status store_node_records(const std::filesystem::path& cluster_directory,
                          const std::vector<NodeRecord>& nodes) {
  const std::filesystem::path path = cluster_directory / kNodeRecordsName;
  try {
    return write_whole_file(path, nlohmann::json({{"nodes", nodes}}).dump(2) + "\n",
                            kPublicFileMode);
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot write {}: {}", path.native(),
                      error.what());
  }
}

}  // namespace reelfs::cli
