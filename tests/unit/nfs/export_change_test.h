#pragma once

#include "admin/exports.h"
#include "nfs/file_handle.h"
#include "server/data_directory.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {

// The directories /show/final/shot, of which /show is exported read-write.
class NfsExportFixture : public NfsTest {
 protected:
  void SetUp() override {
    NfsTest::SetUp();
    show_ = native_.create_directory(kRootInode, "show");
    final_ = native_.create_directory(show_, "final");
    shot_ = native_.create_directory(final_, "shot");
    set_export("/show", /*is_read_only=*/false);
    farm_.connect_to(NodeId(1));
    farm_.start_session();
  }

  void set_export(std::string path, bool is_read_only, const char* network = "10.0.0.0/8") {
    ASSERT_TRUE(is_ok(simulator_.run_task(admin::add_export(
        cluster_.get_admin_connection(),
        {std::move(path), {}, {parse_ip_network(network).value()}, is_read_only, false}))));
  }
  void set_group_resolving_export(std::string path) {
    Export inner = make_loopback_export();
    inner.path = std::move(path);
    inner.networks = {parse_ip_network("10.0.0.0/8").value()};
    inner.resolves_groups = true;
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), inner))));
  }
  void set_squashing_export(std::string path) {
    const Export added{.path = std::move(path),
                       .networks = {parse_ip_network("10.0.0.0/8").value()},
                       .is_read_only = false};
    ASSERT_TRUE(
        is_ok(simulator_.run_task(admin::add_export(cluster_.get_admin_connection(), added))));
  }
  void remove_export(std::string path) {
    ASSERT_TRUE(is_ok(simulator_.run_task(
        admin::remove_export(cluster_.get_admin_connection(), std::move(path)))));
  }
  // Starts from the root of a mount with handle_version_.
  template <typename... Names>
  std::string look_up_handle(Names... names) {
    const ClusterMap map =
        server::load_manifest(cluster_.get_host(NodeId(0)).get_data_disk(),
                              cluster_.get_admin_connection().get_map().cluster_id, NodeId(0))
            .value()
            .value()
            .map;
    const auto reply = farm_.run_compound(PutRootHandleOperation(), GetHandleOperation());
    FileHandle root = decode_file_handle(map.token_key, reply.get_result()).value();
    if (!root.is_pseudo_directory()) root.export_root = root.inode;
    root.assign_version(handle_version_);
    const std::string root_handle = encode_file_handle(map.token_key, root);
    return std::string(farm_
                           .run_compound(PutHandleOperation{root_handle}, LookupOperation{names}...,
                                         GetHandleOperation())
                           .get_result());
  }
  std::string look_up_frame(std::string_view directory) {
    const auto reply = farm_.run_compound(PutHandleOperation{directory}, LookupOperation{"frame"},
                                          GetHandleOperation());
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    return std::string(reply.get_result());
  }
  NfsStatus create_file(std::string_view directory) {
    return farm_.run_compound(PutHandleOperation{directory}, NfsClient::make_open("new")).status;
  }
  OpenedFile open_frame(std::string_view directory) {
    const auto reply = farm_.run_compound(PutHandleOperation{directory},
                                          NfsClient::make_open("frame"), GetHandleOperation());
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    return {std::string(reply.get_result()), reply.get_result<1>().state};
  }
  NfsStatus write_file(std::string_view file) {
    return farm_.run_compound(PutHandleOperation{file}, WriteOperation()).status;
  }

  NfsStatus link_file(std::string_view file, std::string_view directory) {
    return farm_
        .run_compound(PutHandleOperation{file}, SaveHandleOperation(),
                      PutHandleOperation{directory}, LinkOperation{"link"})
        .status;
  }

  // Moves "frame" back and forth between two directories.
  Task<Status> move_frame_repeatedly(int rename_count) {
    EntryName source{shot_, "frame"};
    EntryName destination{final_, "frame"};
    for (int index = 0; index < rename_count; ++index) {
      EXPECT_TRUE(is_ok(co_await session_.rename_entry({}, source, destination)));
      std::swap(source, destination);
    }
    co_return Status();
  }

  HandleVersion handle_version_ = HandleVersion::kPerExport;
  InodeId show_;
  InodeId final_;
  InodeId shot_;
  NfsClient farm_{cluster_, "10.0.0.1"};
};

}  // namespace reelfs::nfs
