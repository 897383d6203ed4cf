#include "cli/monitoring/cluster_view.h"

#include <algorithm>

#include "admin/inspection.h"
#include "admin/status.h"

namespace reelfs::cli {
namespace {

// The status is the more expensive document, because it compares the chunk groups.
constexpr Duration kStatusRefreshPeriod = 3s;
constexpr Duration kActivityRefreshPeriod = 1s;
constexpr Duration kUsageTimeout = 2s;
constexpr Duration kUsageScrapeTimeout = 1s;
constexpr Duration kMaximumUsageAge = 3min;
constexpr size_t kLargestDirectoryCount = 16;
constexpr size_t kPageRowCount = 8;

}  // namespace

Task<Result<std::string>> ClusterView::fetch_document(Document document) {
  if (!node_.is_listening()) co_return make_error(ErrorCode::kUnavailable, "the node is starting");
  const Future<std::string> content = start_refresh(document);
  co_return co_await content.get_value();
}

Task<std::optional<admin::UsageReport>> ClusterView::get_recent_usage() {
  if (usage_ && get_loop().get_time() - usage_time_ < kStatusRefreshPeriod) co_return usage_;
  const Future<std::string> content = start_refresh(Document::kUsage);
  co_await content.wait_for(kUsageScrapeTimeout);
  if (usage_ && get_loop().get_time() - usage_time_ > kMaximumUsageAge) usage_.reset();
  co_return usage_;
}

Future<std::string> ClusterView::start_refresh(Document document) {
  const auto [refresh, is_new] = running_refreshes_.try_emplace(document);
  Future<std::string> content = refresh->second;
  if (is_new) tasks_.spawn_task(refresh_document(document));
  return content;
}

Task<> ClusterView::refresh_document(Document document) {
  const bool is_activity = document == Document::kActivity;
  TimePoint& refresh_time = next_refresh_times_[document];
  co_await sleep_for(std::max<Duration>(refresh_time - get_loop().get_time(), Duration::zero()));
  refresh_time =
      get_loop().get_time() + (is_activity ? kActivityRefreshPeriod : kStatusRefreshPeriod);
  if (!connection_) connection_.emplace(process_.get_network(), std::vector<std::string>());
  if (!paths_) paths_.emplace(*connection_);
  if (const auto map = node_.get_map()) connection_->offer_map(map);
  std::string content;
  if (document == Document::kStatus) {
    content = admin::format_status_json(co_await admin::collect_status(*connection_));
  } else if (document == Document::kUsage) {
    admin::UsageReport report =
        co_await admin::collect_usage(*connection_, *paths_, kLargestDirectoryCount, kUsageTimeout);
    content = admin::format_usage_report_json(report);
    usage_ = std::move(report);
    usage_time_ = get_loop().get_time();
  } else {
    content = admin::format_activity_json(
        co_await admin::collect_activity(*connection_, *paths_, kPageRowCount));
  }
  running_refreshes_.extract(document).mapped().set_value(std::move(content));
}

}  // namespace reelfs::cli
