// A fixture for scripted scenarios on a whole simulated cluster.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <set>
#include <string>

#include "client/session/directory_reader.h"
#include "client/session/session.h"
#include "simulation/simulated_cluster.h"
#include "support/simulated_test.h"

namespace reelfs::simulation {

// One client process with one session. Its methods run the simulation until the call returns.
class TestClient {
 public:
  TestClient(SimulatedCluster& cluster, client::ClientOptions options = {})
      : TestClient(cluster, cluster.start_client(std::move(options))) {}
  TestClient(SimulatedCluster& cluster, SimulatedClient client)
      : simulator_(cluster.get_simulator()),
        client_(client),
        session_(*client_.process.create_object<std::unique_ptr<client::Session>>(
            run_task(client::Session::create_session(client_.client)).value())) {}

  template <typename T>
  T run_task(Task<T> task) {
    return simulator_.run_task(client_.process.get_main_loop(), std::move(task));
  }
  template <typename T>
  Future<T> start_task(Task<T> task) {
    return start_on_loop(client_.process.get_main_loop(), std::move(task));
  }

  // Returns the identity of request `sequence` in a slot that the session itself does not use.
  [[nodiscard]] RequestId make_request_id(uint64_t sequence) const {
    return {session_.get_id(), SlotIndex(kMaximumSlotCount - 1), SequenceNumber(sequence)};
  }
  // Sends `request` with the identity that it has, as a resend or a late copy does.
  template <typename Request>
  Result<typename Request::Response> send_copy(Request request) {
    return run_task(client_.client.call(route_, std::move(request)));
  }

  InodeId create_directory(InodeId parent, const std::string& name) {
    return run_task(session_.create_directory({}, {parent, name})).value().inode;
  }
  InodeId create_file(InodeId parent, const std::string& name) {
    return run_task(session_.create_entry({.entry = {parent, name}, .mode = 0644})).value().inode;
  }
  // Returns InodeId() if the name does not exist.
  InodeId find_inode(InodeId parent, const std::string& name) {
    const Result<Attributes> attributes = run_task(session_.lookup_entry({}, {parent, name}));
    EXPECT_TRUE(attributes.has_value() || has_error(attributes, ErrorCode::kNotFound));
    return attributes.has_value() ? attributes->inode : InodeId();
  }
  Attributes get_attributes(InodeId inode) {
    return run_task(session_.get_attributes(inode)).value();
  }
  std::multiset<std::string> list_names(InodeId directory) {
    const auto entries = run_task(client::list_directory(session_, {}, directory)).value();
    std::multiset<std::string> names;
    for (const DirectoryEntry& entry : entries) names.insert(entry.name);
    return names;
  }

  [[nodiscard]] client::Session& get_session() const { return session_; }
  [[nodiscard]] SimulatedProcess& get_process() const { return client_.process; }

 private:
  Simulator& simulator_;
  SimulatedClient client_;
  client::Session& session_;
  client::Route route_;
};

class FileSystemTest : public SimulatedTest {
 protected:
  static constexpr uint32_t kSplitThreshold = 16;
  static constexpr Duration kIdleTimeout = 5s;

  explicit FileSystemTest(size_t node_count = 5)
      : cluster_(simulator_, make_cluster_options(node_count)) {}

  // Ends every test with a check of the whole cluster.
  void TearDown() override {
    restart_dead_nodes();
    ASSERT_TRUE(is_ok(cluster_.wait_until_healthy()));
    const admin::FsckReport report = cluster_.run_fsck();
    EXPECT_TRUE(report.is_clean()) << admin::format_fsck_text(report);
  }

  void restart_dead_nodes() {
    for (NodeId node; node.value < cluster_.get_node_count(); node = node.get_next()) {
      if (cluster_.get_host(node).get_process() == nullptr) cluster_.start_node(node);
    }
  }
  template <typename T>
  T wait_for_value(const Future<T>& future) {
    return simulator_.run_task(future.get_value());
  }
  uint64_t get_coverage(std::string_view name) {
    return simulator_.get_hooks().get_coverage_count(name);
  }

  // Creates files in `directory` until it has split. Returns their names.
  std::multiset<std::string> split_directory(InodeId directory) {
    const uint64_t split_count = get_coverage("metadata.directory_split");
    const uint64_t conflict_count = get_coverage("metadata.split_conflict");
    std::multiset<std::string> names;
    for (uint32_t index = 0; index < kSplitThreshold; ++index) {
      client_.create_file(directory, *names.insert(fmt::format("filler{}", index)));
    }
    const auto has_split = [&] { return get_coverage("metadata.directory_split") > split_count; };
    // A split that has lost a conflict is repeated at the next change.
    if (!simulator_.run_until(has_split, 5s)) {
      EXPECT_GT(get_coverage("metadata.split_conflict"), conflict_count);
      client_.create_file(directory, *names.insert("filler"));
    }
    EXPECT_TRUE(simulator_.run_until(has_split, 5s));
    return names;
  }

  static ClusterOptions make_cluster_options(size_t node_count) {
    ClusterOptions options{.node_count = node_count};
    options.node.metadata.splits = {.partition_limit = 16,
                                    .entry_threshold = kSplitThreshold,
                                    .change_threshold = 128,
                                    .concurrency_threshold = 4,
                                    .idle_timeout = kIdleTimeout};
    return options;
  }

  SimulatedCluster cluster_;
  TestClient client_{cluster_, {.metadata_cache_bytes = 0}};
  client::Session& session_ = client_.get_session();
};

}  // namespace reelfs::simulation
