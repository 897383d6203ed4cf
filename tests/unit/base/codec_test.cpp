#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/time.h"

namespace reelfs {
namespace {

struct Inner {
  InodeId inode;
  std::optional<WallTime> time;
  bool operator==(const Inner&) const = default;
};

struct Outer {
  std::optional<uint32_t> mode;
  int64_t offset = 0;
  std::vector<Inner> items;
  std::variant<std::string, Inner> choice;
  std::map<NodeId, double> loads;
  Bytes data;
  HashKey key{};
  bool operator==(const Outer&) const = default;
};

Outer make_sample() {
  return {.mode = 0644,
          .offset = std::numeric_limits<int64_t>::min(),
          .items = {{InodeId(7), WallTime(-5s)}, {InodeId(~uint64_t{0}), std::nullopt}},
          .choice = Inner{InodeId(3)},
          .loads = {{NodeId(1), 0.5}},
          .data = Bytes(std::string("a\0b", 3)),
          .key = {1, 2, 255}};
}

TEST(Codec, RoundTripPreservesEveryField) {
  EXPECT_EQ(decode_value<Outer>(encode_value(make_sample())).value(), make_sample());
}

TEST(Codec, RoundTripPreservesErrors) {
  const Result<Inner> failure = make_error(ErrorCode::kNotEmpty, "cause");
  const Result<Inner> decoded = decode_value<Result<Inner>>(encode_value(failure)).value();
  EXPECT_TRUE(has_error(decoded, ErrorCode::kNotEmpty));
  EXPECT_EQ(decoded.error().message, "cause");
  EXPECT_TRUE(decode_value<Status>(encode_value(Status())).value().has_value());
}

TEST(Codec, EveryTruncationIsRejected) {
  const std::string encoded = encode_value(make_sample());
  for (size_t length = 0; length < encoded.size(); ++length) {
    EXPECT_FALSE(decode_value<Outer>(encoded.substr(0, length))) << "length=" << length;
  }
}

TEST(Codec, OlderInputKeepsDefaultsAndNewerInputIsRejected) {
  struct Version1 {
    uint32_t first = 0;
  };
  struct Version2 {
    uint32_t first = 0;
    uint32_t second = 9;
  };
  EXPECT_EQ(decode_value<Version2>(encode_value(Version1{4})).value().second, 9);
  EXPECT_FALSE(decode_value<Version1>(encode_value(Version2{4, 5})));
}

TEST(Codec, OlderDecoderAcceptsAppendedFieldsThatHaveTheirDefaults) {
  struct Version1 {
    uint32_t first = 0;
  };
  struct Version2 {
    uint32_t first = 0;
    uint32_t second = 9;
    Outer third;
  };
  EXPECT_EQ(encode_value(Version2{4}), encode_value(Version1{4}));
  EXPECT_EQ(decode_value<Version2>(encode_value(Version2{4, 0})).value().second, 0);
}

TEST(Codec, DefaultOfAnEnclosingAggregateDecidesWhatIsOmitted) {
  struct Enclosing {
    Inner inner{InodeId(7), WallTime(1s)};
    std::pair<Inner, int> pair{{InodeId(8)}, 0};
  };
  const auto decoded = decode_value<Enclosing>(encode_value(Enclosing{Inner(), {Inner(), 0}}));
  EXPECT_EQ(decoded.value().inner, Inner());
  EXPECT_EQ(decoded.value().pair.first, Inner());
}

TEST(Codec, LengthBeyondInputAndIntegerOverflowAreRejected) {
  EXPECT_FALSE(decode_value<std::vector<Outer>>(encode_value(uint64_t{1} << 40)));
  EXPECT_FALSE(decode_value<uint8_t>(encode_value(uint32_t{256})));
}

TEST(Hash, Crc32cMatchesCheckValueAndChains) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xe3069283);
}

}  // namespace
}  // namespace reelfs
