#include "cli/monitoring/cluster_view.h"

#include <thread>

#include "admin/inspection.h"
#include "admin/status.h"
#include "runtime/real/run_on_loop.h"

namespace reelfs::cli {
namespace {

// The status is the more expensive document, because it compares the chunk groups.
constexpr Duration kStatusRefreshPeriod = 3s;
constexpr Duration kActivityRefreshPeriod = 1s;
constexpr size_t kPageRowCount = 8;

}  // namespace

ClusterView::~ClusterView() {
  if (loop_ != nullptr) run_on_loop(*loop_, [this] { connection_.reset(); });
}

Result<std::string> ClusterView::fetch_status_json() {
  return refresh_document(status_, kStatusRefreshPeriod, &ClusterView::collect_status);
}

Result<std::string> ClusterView::fetch_activity_json() {
  return refresh_document(activity_, kActivityRefreshPeriod, &ClusterView::collect_activity);
}

Result<std::string> ClusterView::refresh_document(Document& document, Duration period,
                                                  Collector collector) {
  const auto request_time = std::chrono::steady_clock::now();
  std::call_once(loop_creation_, [this] { loop_ = &process_.create_loop("monitor"); });
  const std::scoped_lock lock(document.mutex);
  if (document.end_time < request_time) {
    std::this_thread::sleep_until(document.start_time + period);
    document.start_time = std::chrono::steady_clock::now();
    document.content = run_task_on_loop(*loop_, connect_and_collect(collector));
    document.end_time = std::chrono::steady_clock::now();
  }
  return document.content;
}

Task<Result<std::string>> ClusterView::connect_and_collect(Collector collector) {
  const std::shared_ptr<const ClusterMap> map = node_.get_map();
  if (!node_.is_listening()) co_return make_error(ErrorCode::kUnavailable, "the node is starting");
  if (!connection_) {
    connection_.emplace(process_.get_network(), std::vector<std::string>());
    paths_.emplace(*connection_);
  }
  if (map != nullptr) connection_->offer_map(map);
  co_return co_await (this->*collector)();
}

Task<std::string> ClusterView::collect_status() {
  co_return admin::format_status_json(co_await admin::collect_status(*connection_));
}

Task<std::string> ClusterView::collect_activity() {
  co_return admin::format_activity_json(
      co_await admin::collect_activity(*connection_, *paths_, kPageRowCount));
}

}  // namespace reelfs::cli
