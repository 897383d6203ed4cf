// The names of methods and files in metrics and reports.
#include <gmock/gmock.h>

#include "admin/inspection.h"
#include "chunk/messages.h"
#include "metadata/file/messages.h"
#include "support/cluster_test.h"

namespace reelfs::admin {
namespace {

using ReportNamesTest = ClusterTest;

TEST_F(ReportNamesTest, MethodsBetweenNodesHaveNames) {
  start_cluster(make_options(3));
  EXPECT_EQ(get_operation_name(chunk::WriteChunkRequest::kMethod), "write_chunk");
  EXPECT_EQ(get_operation_name(chunk::GarbageHintMessage::kMethod), "garbage_hint");
  EXPECT_EQ(get_operation_name(ShardRequest<metadata::file::CommitWriteRequest>::kMethod),
            "shard_commit_write");
}

TEST_F(ReportNamesTest, NamesThatDifferInInvalidUtf8DifferInJson) {
  const auto format_name = [](const std::string& name) {
    ClusterActivity activity;
    activity.directories.push_back({.name = name});
    return format_activity_json(activity);
  };
  EXPECT_THAT(format_name("\xc3\xa4\xff"), testing::HasSubstr("\"\u00e4\ufffdff\""));
  EXPECT_NE(format_name("a\xff"), format_name("a\xfe"));
  EXPECT_NE(format_name("a\xff"), format_name("a\ufffdff"));
}

}  // namespace
}  // namespace reelfs::admin
