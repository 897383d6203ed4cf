#include "bench/benchmark.h"

#include <nlohmann/json.hpp>

#include "bench/report.h"
#include "memory_file_system.h"
#include "runtime/wait_for_all.h"
#include "support/simulated_test.h"
#include "support/temporary_directory.h"

namespace reelfs::bench {
namespace {

// Indexed by round.
using MessageRounds = std::map<size_t, std::map<size_t, std::string>>;

class MemoryProcessGroup final : public ProcessGroup {
 public:
  MemoryProcessGroup(MessageRounds& rounds, Options options)
      : rounds_(rounds), options_(std::move(options)) {}

  Task<Result<std::vector<std::string>>> exchange_messages(std::string own_message) override {
    auto& round = rounds_[round_index_++];
    round[options_.process_index] = std::move(own_message);
    while (round.size() < options_.process_count) co_await sleep_for(1ms);
    std::vector<std::string> messages;
    messages.reserve(round.size());
    for (const auto& [index, message] : round) messages.push_back(message);
    co_return messages;
  }

 private:
  MessageRounds& rounds_;
  Options options_;
  size_t round_index_ = 0;
};

class BenchmarkTest : public SimulatedTest {
 protected:
  Task<Result<RunResult>> run_workload(std::string workload) {
    options_.workload = std::move(workload);
    return run_benchmark(
        options_,
        {.loops = {&get_loop(), &get_loop()},
         .make_connector = [this](size_t) { return std::make_unique<MemoryConnector>(state_); },
         .make_process_group =
             [this, options = options_] {
               return std::make_unique<MemoryProcessGroup>(rounds_, options);
             }});
  }

  // Returns the result of the last process.
  Task<Measurements> run_in_three_processes(std::string workload) {
    rounds_.clear();
    options_.process_count = 3;
    std::vector<Task<Result<RunResult>>> processes;
    for (options_.process_index = 0; options_.process_index < 3; ++options_.process_index) {
      processes.push_back(run_workload(workload));
    }
    const auto results = co_await wait_for_all(std::move(processes));
    co_return results.back().value().measurements;
  }

  Task<uint64_t> count_violations(std::string workload, Defect defect = Defect::kNone) {
    state_.defect = defect;
    const Result<RunResult> result = co_await run_workload(std::move(workload));
    co_return result.value().measurements.violations.count;
  }

  MemoryFileSystem state_;
  MessageRounds rounds_;
  Options options_{.session_count = 9, .duration = 500ms};
};

CO_TEST_F(BenchmarkTest, EveryWorkloadPassesOnCorrectFileSystem) {
  for (const char* workload : {"farm", "render", "peak", "hot-create", "hot-publish", "hot-read",
                               "move", "storm", "recall"}) {
    CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload(workload));
    SCOPED_TRACE(format_text_report(options_, {}, result));
    const auto report = nlohmann::json::parse(format_json_report(options_, {}, result));
    EXPECT_EQ(report["violation_count"], 0);
    EXPECT_EQ(report["error_count"], 0);
    for (const char* key : {"operations_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
      EXPECT_GT(report[key], 0) << key;
    }
  }
}

CO_TEST_F(BenchmarkTest, StreamAndPlaybackVerifyTheirFrames) {
  options_.frame_size = 1'500'000;
  options_.frame_space_limit = 300'000'000;
  options_.duration = 100ms;
  for (const char* workload : {"stream", "playback"}) {
    EXPECT_EQ(co_await count_violations(workload), 0);
    EXPECT_GT(co_await count_violations(workload, Defect::kCorruptWrite), 0);
  }
}

CO_TEST_F(BenchmarkTest, TileReadsAndSideStreamsHaveTheirOwnMetrics) {
  options_.tile_read_count = 3;
  options_.large_texture_size = options_.stream_frame_size = ContentPattern::kBlockSize;
  options_.stream_rate = 50;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("render"));
  const auto get_count = [&](Metric metric) {
    return result.measurements.get_metric(metric).latency.get_count();
  };
  EXPECT_EQ(result.measurements.violations.count, 0);
  EXPECT_GT(get_count(Metric::kStreamFrame), 0);
  EXPECT_EQ(get_count(Metric::kTileReads), get_count(Metric::kOperation));
  EXPECT_EQ(get_count(Metric::kPublishCalls), get_count(Metric::kOperation));
  EXPECT_TRUE(has_error(co_await run_workload("hot-create"), ErrorCode::kInvalidArgument));
}

CO_TEST_F(BenchmarkTest, WarmUpIsNotMeasured) {
  options_.rate = 1000;
  options_.warm_up = 2s;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-create"));
  EXPECT_NEAR(result.measurements.get_metric(Metric::kOperation).latency.get_count(), 500, 100);
  EXPECT_EQ(result.measurements.violations.count, 0);
}

CO_TEST_F(BenchmarkTest, PublishTraceHasTheStepsOfEveryPublishOfAllProcesses) {
  options_.session_count = 18;
  options_.publish_trace_path = "trace.csv";
  const Measurements measured = co_await run_in_three_processes("hot-publish");
  const uint64_t publish_count = measured.get_metric(Metric::kOperation).latency.get_count();
  EXPECT_EQ(std::ranges::count(format_publish_trace(measured), '\n'), publish_count + 1);
  EXPECT_EQ(measured.get_metric(Metric::kPublishRename).latency.get_count(), publish_count);
  EXPECT_GT(std::ranges::count(measured.publish_trace, 1, &PublishSample::process_index), 0);
  for (const PublishSample& sample : measured.publish_trace) {
    EXPECT_GE(std::min(sample.create_duration, sample.rename_duration), state_.latency);
  }
}

CO_TEST_F(BenchmarkTest, DetectsEachDefect) {
  EXPECT_GT(co_await count_violations("hot-create", Defect::kLostCreate), 0);
  EXPECT_GT(co_await count_violations("hot-publish", Defect::kLostRename), 0);
  EXPECT_GT(co_await count_violations("hot-publish", Defect::kCorruptWrite), 0);
  EXPECT_GT(co_await count_violations("render", Defect::kCorruptWrite), 0);
  EXPECT_GT(co_await count_violations("move", Defect::kLostRename), 0);
  EXPECT_GT(co_await count_violations("move", Defect::kAcceptedLoop), 0);
  EXPECT_GT(co_await count_violations("peak", Defect::kPhantomEntry), 0);
  for (const Defect defect : {Defect::kRepeatedAppend, Defect::kLostLock, Defect::kLostHandle}) {
    EXPECT_GT(co_await count_violations("storm", defect), 0);
  }
}

CO_TEST_F(BenchmarkTest, HotReadWalksPathsToTexturesOfRequestedSize) {
  options_.texture_size = 100;
  options_.walks_paths = true;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-read"));
  const Histogram& latency = result.measurements.get_metric(Metric::kOperation).latency;
  EXPECT_EQ(result.measurements.violations.count, 0);
  EXPECT_GT(latency.get_quantile(0.01), 8 * state_.latency);
  EXPECT_NEAR(result.measurements.read_bytes, 100 * latency.get_count(),
              100 * options_.session_count);
}

CO_TEST_F(BenchmarkTest, ProcessesShareOneRateTreeAndResult) {
  options_.session_count = 18;
  options_.rate = 2000;
  for (const char* workload : {"peak", "hot-create", "hot-publish"}) {
    const Measurements measured = co_await run_in_three_processes(workload);
    EXPECT_EQ(measured.violations.count + measured.errors.count, 0) << workload;
    EXPECT_NEAR(measured.get_metric(Metric::kOperation).latency.get_count(), 1000, 150) << workload;
  }
  state_.defect = Defect::kLostCreate;
  EXPECT_GT((co_await run_in_three_processes("hot-create")).violations.count, 0);
}

CO_TEST_F(BenchmarkTest, OpenLoopMeasuresLatencyFromDueTime) {
  options_.rate = 1000;
  options_.duration = 4s;
  state_.outage_start = get_loop().get_time() + 1s;
  state_.outage_end = state_.outage_start + 1s;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-create"));
  const Histogram& latency = result.measurements.get_metric(Metric::kOperation).latency;
  EXPECT_NEAR(latency.get_count(), 4000, 300);
  // Only 9 calls were in the outage, but a quarter of the operations were due in it.
  EXPECT_GT(latency.get_quantile(0.9), 500ms);
  EXPECT_GT(result.measurements.longest_stall, 900ms);
  const std::vector<TimelineSecond>& timeline = result.measurements.timeline;
  EXPECT_EQ(timeline.at(1).longest_stall, result.measurements.longest_stall);
  EXPECT_LT(timeline.at(3).longest_stall, 100ms);
  EXPECT_EQ(result.measurements.unissued_count, 0);
}

CO_TEST_F(BenchmarkTest, SurgeLeavesNoBacklog) {
  options_.rate = 1000;
  options_.duration = 2s;
  options_.surge_factor = 200;
  options_.surge_duration = 1s;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-create"));
  const std::vector<TimelineSecond>& timeline = result.measurements.timeline;
  EXPECT_GT(timeline.at(0).operations.get_count(), 5000);
  EXPECT_LT(timeline.at(0).operations.get_count(), 150'000);
  EXPECT_NEAR(timeline.at(1).operations.get_count(), 1000, 150);
}

CO_TEST_F(BenchmarkTest, OverloadIsReportedAsUnissuedOperations) {
  options_.rate = 200'000;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-create"));
  EXPECT_GT(result.measurements.unissued_count, 50'000);
}

CO_TEST_F(BenchmarkTest, CallThatNeverFinishesIsAnError) {
  state_.outage_start = get_loop().get_time() + 200ms;
  state_.outage_end = state_.outage_start + 60min;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-create"));
  EXPECT_GT(result.measurements.errors.count, 0);
}

CO_TEST_F(BenchmarkTest, ManifestVerifiesReplacedFramesAndDetectsLoss) {
  const TemporaryDirectory directory;
  options_.manifest_path = directory.get_path() / "manifest";
  options_.frame_size = 1000;
  options_.frame_space_limit = 18'000;
  EXPECT_EQ(co_await count_violations("hot-publish"), 0);
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("verify"));
  EXPECT_EQ(result.recorded_frame_count, 18);
  EXPECT_EQ(result.measurements.violations.count, 0);

  auto& entries = state_.files[state_.files.rbegin()->second.parent].entries;
  EXPECT_EQ(entries.size(), 18);
  entries.erase(entries.begin());
  entries.begin()->second = entries.rbegin()->second;
  EXPECT_EQ(co_await count_violations("verify"), 2);
}

CO_TEST_F(BenchmarkTest, FillExtendsTheArchiveThatRandomStatRequires) {
  options_.file_count = 150;
  EXPECT_EQ(co_await count_violations("fill", Defect::kNone), 0);
  EXPECT_EQ(co_await count_violations("random-stat", Defect::kNone), 0);
  options_.file_count = 950;
  EXPECT_GT(co_await count_violations("random-stat", Defect::kNone), 0);
  EXPECT_EQ(co_await count_violations("fill", Defect::kNone), 0);
  EXPECT_EQ(co_await count_violations("random-stat", Defect::kNone), 0);
}

CO_TEST_F(BenchmarkTest, FillWritesItsSharesOfInlineFilesAndExtents) {
  options_.inline_percent = 20;
  options_.extent_percent = 5;
  for (const uint64_t file_count : {110, 300}) {
    options_.file_count = file_count;
    EXPECT_EQ(co_await count_violations("fill"), 0);
  }
  std::map<uint64_t, size_t> counts_by_size;
  for (const auto& [directory, file] : state_.files) {
    for (const auto& [name, inode] : file.entries) {
      if (name.ends_with(".exr")) ++counts_by_size[state_.files.at(inode).size];
    }
  }
  EXPECT_EQ(counts_by_size, (std::map<uint64_t, size_t>{{0, 225}, {2 << 10, 60}, {80 << 10, 15}}));
  options_.file_count = 900;
  EXPECT_GT(co_await count_violations("fill", Defect::kCorruptWrite), 0);
}

CO_TEST_F(BenchmarkTest, FilesAreDeletedAfterTheirRetention) {
  options_.rate = 1000;
  options_.duration = 2s;
  options_.retention = 1s;
  for (const char* workload : {"hot-create", "hot-publish"}) {
    CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload(workload));
    EXPECT_EQ(result.measurements.violations.count + result.measurements.errors.count, 0);
    EXPECT_NEAR(result.measurements.get_metric(Metric::kDelete).latency.get_count(), 1000, 150);
  }
  EXPECT_EQ(co_await count_violations("farm"), 0);
  EXPECT_GT(co_await count_violations("farm", Defect::kLostRemoval), 0);
}

CO_TEST_F(BenchmarkTest, FarmWorkerPublishesOncePerFrameInterval) {
  options_.rate = 90;
  options_.move_rate = 0;
  options_.duration = 6min;
  options_.frame_interval = 2min;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("farm"));
  EXPECT_EQ(result.measurements.get_metric(Metric::kPublish).latency.get_count(),
            3 * options_.session_count);
}

CO_TEST_F(BenchmarkTest, IdleTimeSeparatesOperationsAndIsNotTimed) {
  options_.duration = 150s;
  options_.idle_time = 60s;
  CO_ASSERT_OK_AND_ASSIGN(const RunResult result, co_await run_workload("hot-publish"));
  const Histogram& latency = result.measurements.get_metric(Metric::kOperation).latency;
  EXPECT_EQ(latency.get_count(), 3 * options_.session_count);
  EXPECT_LT(latency.get_maximum(), 1s);
}

CO_TEST_F(BenchmarkTest, RejectsUnknownWorkload) {
  EXPECT_TRUE(has_error(co_await run_workload("unknown"), ErrorCode::kInvalidArgument));
}

TEST(HistogramTest, QuantilesAreUpperBoundsWithinTwoPercent) {
  Histogram histogram;
  for (int value = 1; value <= 100'000; ++value) histogram.add_sample(value * 1us);
  for (const double fraction : {0.001, 0.5, 0.99, 0.999}) {
    const auto actual = static_cast<double>(histogram.get_quantile(fraction) / 1us);
    EXPECT_GE(actual, fraction * 100'000);
    EXPECT_LE(actual, fraction * 102'000);
  }
  EXPECT_EQ(histogram.get_quantile(1), 100ms);
}

TEST(ContentPatternTest, RejectsShiftedAndExcessData) {
  const ContentPattern pattern;
  const FileContent content{.seed = 7, .size = ContentPattern::kBlockSize + 100};
  const std::string data = std::string(pattern.get_block(content, 0).get_view()) +
                           std::string(pattern.get_block(content, content.size - 100).get_view());
  EXPECT_TRUE(pattern.matches_content(content, 5, data.substr(5)));
  EXPECT_FALSE(pattern.matches_content(content, 4, data.substr(5)));
  EXPECT_FALSE(pattern.matches_content(content, 0, data + 'x'));
}

}  // namespace
}  // namespace reelfs::bench
