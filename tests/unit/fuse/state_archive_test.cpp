#include "fuse/restart/state_archive.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace reelfs::fuse {
namespace {

struct EarlierRecord {
  void transfer_state(auto& archive) { REELFS_TRANSFER_MEMBERS(archive, (count, names), cache); }

  int count = 0;
  std::map<int, std::set<std::string>> names;
  int cache = 0;
};

struct LaterRecord {
  void transfer_state(auto& archive) { REELFS_TRANSFER_MEMBERS(archive, (names, limit, count)); }

  std::map<int, std::set<std::string>> names;
  int limit = 7;
  int count = 0;
};

template <typename T>
std::string save_records(std::vector<T> records) {
  std::string saved_state;
  Encoder encoder(saved_state);
  StateArchive(encoder).transfer_value(records);
  return saved_state;
}

template <typename T>
Result<std::vector<T>> load_records(std::string_view saved_state) {
  Decoder decoder(saved_state);
  StateArchive archive(decoder);
  std::vector<T> records = archive.exchange_value(std::vector<T>());
  RETURN_IF_ERROR(archive.get_load_status());
  return records;
}

TEST(StateArchiveTest, LaterReleaseMayAddAndReorderMembers) {
  const auto records =
      load_records<LaterRecord>(save_records<EarlierRecord>({{1}, {2, {{3, {"a", "b"}}}, 4}}));
  ASSERT_TRUE(records);
  ASSERT_EQ(records->size(), 2);
  EXPECT_EQ(records->back().count, 2);
  EXPECT_EQ(records->back().limit, 7);
  EXPECT_THAT(records->back().names.at(3), testing::ElementsAre("a", "b"));
}

TEST(StateArchiveTest, UnknownMemberIsNamed) {
  const auto records = load_records<EarlierRecord>(save_records<LaterRecord>({{}}));
  ASSERT_FALSE(records);
  EXPECT_THAT(describe_error(records.error()), testing::HasSubstr("'limit'"));
}

TEST(StateArchiveTest, EveryTruncationIsRefused) {
  const std::string saved_state = save_records<EarlierRecord>({{1, {{2, {"a"}}}}, {3}});
  for (size_t size = 0; size < saved_state.size(); ++size)
    EXPECT_FALSE(load_records<EarlierRecord>(saved_state.substr(0, size))) << size;
}

}  // namespace
}  // namespace reelfs::fuse
