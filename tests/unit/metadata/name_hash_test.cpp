#include "protocol/name_hash.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "metadata/directory/split_plan.h"
#include "metadata/directory_rows.h"

namespace reelfs::metadata {
namespace {

constexpr HashKey kNameKey{1, 2, 3};

TEST(NameHash, TemporaryAffixesShareTheStemOfTheFinalName) {
  for (const char* name : {"beauty.0001.exr", "beauty.0001.exr.tmp", ".beauty.0001.exr.tmp4711",
                           "beauty.0001.exr.part", ".beauty.0001.exr", ".beauty.0001.exr.Ab3xZ9"}) {
    EXPECT_EQ(get_name_stem(name), "beauty.0001.exr") << name;
  }
  EXPECT_EQ(get_name_stem("fx.particles.0001.bgeo"), "fx.particles.0001.bgeo");
  EXPECT_NE(get_name_stem(".tmpA1"), get_name_stem(".tmpB2"));
}

TEST(NameHash, CookiesAreOrderedAndFitTheNfsRange) {
  EXPECT_GE(make_cookie(NameHash(1), 0).value, 3);
  const DirectoryCookie last = make_cookie(NameHash(kNameHashEnd.value - 1), kBucketCapacity - 1);
  EXPECT_LT(last.value, uint64_t{1} << 63);
  EXPECT_EQ(get_hash_after(last), kNameHashEnd);
  EXPECT_EQ(get_hash_after(DirectoryCookie(~uint64_t{0})), kNameHashEnd);
  EXPECT_EQ(get_hash_after(make_cookie(NameHash(9), 0)), NameHash(9));
  EXPECT_EQ(get_hash_after(make_cookie_before(NameHash(9))), NameHash(9));
}

TEST(Bucket, CollidingNamesKeepTheirCookies) {
  BucketRow bucket;
  for (const char* name : {"a", "b", "c"}) update_bucket(bucket, name, EntryTarget{InodeId(1)});
  update_bucket(bucket, "b", std::nullopt);
  update_bucket(bucket, "c", EntryTarget{InodeId(2)});
  update_bucket(bucket, "d", EntryTarget{InodeId(3)});
  ASSERT_EQ(bucket.size(), 3);
  EXPECT_EQ(bucket[1].name, "d");
  EXPECT_EQ(bucket[2].name, "c");
  EXPECT_EQ(bucket[2].collision_index, 2);
  EXPECT_EQ(find_target(bucket, "c"), EntryTarget{InodeId(2)});
}

TEST(SplitPoints, NamesWithOneStemSpreadOverAllPartitions) {
  const auto hash_name = [](int index) {
    return compute_name_hash(kNameKey, NameHashVersion::kCaseFolded,
                             fmt::format("render.tmp{}", index));
  };
  std::vector<NameHash> samples;
  samples.reserve(2000);
  for (int index = 0; index < 2000; ++index) samples.push_back(hash_name(index));
  const std::vector<NameHash> points = choose_split_points(samples, NameHash(), kNameHashEnd, 7);
  ASSERT_EQ(points.size(), 7);
  std::array<int, 8> counts{};
  for (int index = 2000; index < 10000; ++index) {
    ++counts.at(std::ranges::upper_bound(points, hash_name(index)) - points.begin());
  }
  EXPECT_GT(std::ranges::min(counts), 700);
}

TEST(SplitPoints, FewUniformSamplesGiveEqualRanges) {
  std::vector<NameHash> samples;
  samples.reserve(512);
  for (int index = 0; index < 512; ++index) {
    samples.push_back(compute_name_hash(kNameKey, NameHashVersion::kCaseFolded,
                                        fmt::format("frame{}.exr", index)));
  }
  const std::vector<NameHash> points = choose_split_points(samples, NameHash(), kNameHashEnd, 63);
  ASSERT_EQ(points.size(), 63);
  for (size_t index = 0; index < points.size(); ++index) {
    EXPECT_EQ(points[index].value, kNameHashEnd.value / 64 * (index + 1));
  }
}

TEST(SplitPoints, OneHotNameDoesNotSplit) {
  EXPECT_TRUE(
      choose_split_points(std::vector(100, NameHash(5)), NameHash(), kNameHashEnd, 7).empty());
}

}  // namespace
}  // namespace reelfs::metadata
