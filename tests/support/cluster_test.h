// A fixture with a whole simulated cluster, one client, and a verified background load.
#pragma once

#include <map>
#include <optional>

#include "client/path.h"
#include "simulation/simulated_cluster.h"
#include "support/simulated_test.h"

namespace reelfs {

class ClusterTest : public SimulatedTest {
 protected:
  static constexpr size_t kChunkedFileSize = 5000;

  explicit ClusterTest(uint64_t seed = 1) : SimulatedTest(seed) {}

  static simulation::ClusterOptions make_options(size_t node_count) {
    simulation::ClusterOptions options{.node_count = node_count};
    options.node.log.segment_bytes = 64 << 10;
    options.node.log.reserve_bytes = 64 << 10;
    options.node.chunks.store.segment_bytes = 1 << 20;
    options.node.metadata.files.inline_limit = 1024;
    return options;
  }

  void start_cluster(simulation::ClusterOptions options) {
    cluster_.emplace(simulator_, std::move(options));
    ASSERT_TRUE(is_ok(cluster_->wait_until_healthy()));
    replace_client();
  }
  // Starts a client with a new session.
  void replace_client() {
    client_.emplace(cluster_->start_client());
    auto session = run_client(client::Session::create_session(client_->client));
    ASSERT_TRUE(is_ok(session));
    session_ = &client_->process.adopt_object(std::move(*session));
  }

  template <typename T>
  T run_client(Task<T> task) {
    return simulator_.run_task(client_->process.get_main_loop(), std::move(task));
  }
  admin::ClusterStatus collect_status() { return cluster_->collect_status().value(); }
  // Returns false if `condition` is still false after `timeout`.
  bool wait_for_status(const std::function<bool(const admin::ClusterStatus&)>& condition,
                       Duration timeout = 2min) {
    const Duration deadline = simulator_.get_time() + timeout;
    while (!condition(collect_status())) {
      if (simulator_.get_time() >= deadline) return false;
      simulator_.run_for(500ms);
    }
    return true;
  }

  // Writes a temporary file and renames it to `path`, whose directories it creates.
  Task<Result<InodeId>> publish_file(std::string path, size_t size) {
    const size_t separator = path.rfind('/');
    CO_ASSIGN_OR_RETURN(const InodeId directory, co_await client::create_directories(
                                                     *session_, {}, path.substr(0, separator + 1)));
    const EntryName temporary{directory, fmt::format("temporary-{}", temporary_count_++)};
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->create_file({}, temporary));
    std::string content(size, '\0');
    for (char& byte : content) byte = static_cast<char>(get_loop().generate_random());
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(content)));
    CO_RETURN_IF_ERROR(co_await file->close_file());
    CO_RETURN_IF_ERROR(
        co_await session_->rename_entry({}, temporary, {directory, path.substr(separator + 1)}));
    published_files_[path] = std::move(content);
    co_return file->get_inode();
  }

  // Publishes and replaces files in a growing number of directories, until expect_intact_files.
  void start_load(Duration pause = 100ms) {
    load_ = start_on_loop(client_->process.get_main_loop(), run_load(pause));
  }

  // Stops the load, reads every published file back, and runs fsck.
  void expect_intact_files() {
    is_load_stopping_ = true;
    if (load_) {
      EXPECT_TRUE(is_ok(simulator_.run_task(load_->get_value())));
    }
    EXPECT_FALSE(published_files_.empty());
    EXPECT_TRUE(is_ok(run_client(read_published_files())));
    const admin::FsckReport report = cluster_->run_fsck();
    EXPECT_TRUE(report.is_clean()) << admin::format_fsck_text(report);
    EXPECT_EQ(report.trash_finding_count, 0);
  }

  Task<Status> read_published_files() {
    for (const auto& [path, content] : published_files_) {
      CO_ASSIGN_OR_RETURN(const auto file, co_await client::open_path(*session_, {}, path));
      CO_ASSIGN_OR_RETURN(const Bytes actual, co_await file->read_at(0, content.size() + 1));
      if (actual.get_view() != content)
        co_return make_error(ErrorCode::kCorruptData, "{} has the wrong content", path);
    }
    co_return Status();
  }

  std::optional<simulation::SimulatedCluster> cluster_;
  std::optional<simulation::SimulatedClient> client_;
  client::Session* session_ = nullptr;
  std::map<std::string, std::string> published_files_;
  // The longest publish of the background load.
  Duration longest_stall_{};

 private:
  Task<Status> run_load(Duration pause) {
    for (size_t index = 0; !is_load_stopping_; ++index) {
      const TimePoint start_time = get_loop().get_time();
      CO_RETURN_IF_ERROR(
          co_await publish_file(fmt::format("/shot-{}/frame-{}", index / 10, index % 7),
                                index % 2 == 0 ? 100 : kChunkedFileSize));
      longest_stall_ = std::max(longest_stall_, get_loop().get_time() - start_time);
      co_await sleep_for(pause);
    }
    co_return Status();
  }

  size_t temporary_count_ = 0;
  std::optional<Future<Status>> load_;
  bool is_load_stopping_ = false;
};

}  // namespace reelfs
