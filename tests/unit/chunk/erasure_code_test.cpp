#include <gmock/gmock.h>

#include <bit>
#include <random>

#include "chunk/erasure/fragment_format.h"
#include "chunk/erasure/stripe.h"

namespace reelfs::chunk {
namespace {

constexpr ErasureCode kDefaultCode{8, 4};

std::string generate_stripe_data(size_t size) {
  std::mt19937 random(size);
  std::string data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(random());
  return data;
}

FragmentMap select_fragments(const std::vector<Bytes>& fragments, unsigned index_mask) {
  FragmentMap selected;
  for (size_t index = 0; index < fragments.size(); ++index) {
    if ((index_mask >> index & 1U) != 0) selected.emplace(index, fragments[index]);
  }
  return selected;
}

Bytes flip_bit(const Bytes& data, size_t offset) {
  std::string content(data.get_view());
  content[offset] ^= 1;
  return Bytes(std::move(content));
}

TEST(ErasureCodeTest, EveryChoiceOfSourcesReconstructsEveryFragment) {
  for (const ErasureCode code : {kDefaultCode, ErasureCode{2, 2}, ErasureCode{5, 3}}) {
    for (const size_t size : {1, 9, 1001}) {
      const std::vector<Bytes> fragments = encode_stripe(generate_stripe_data(size), code);
      for (unsigned mask = 0; mask < 1U << code.get_fragment_count(); ++mask) {
        if (std::popcount(mask) != code.data_count) continue;
        const FragmentMap sources = select_fragments(fragments, mask);
        for (const auto& [index, expected] : select_fragments(fragments, ~mask)) {
          ASSERT_EQ(reconstruct_fragment(sources, index).value_or(Bytes()), expected)
              << "size=" << size << " mask=" << mask;
        }
      }
    }
  }
}

TEST(ErasureCodeTest, RangeDecodesFromTheSameRangeOfOtherFragments) {
  const std::string data = generate_stripe_data(kMaximumStripeSize);
  FragmentMap sources = select_fragments(encode_stripe(data, kDefaultCode), 0xff0);
  for (auto& source : sources) source.second = source.second.get_slice(777, 70'001);
  EXPECT_TRUE(decode_range(sources, 2).get_view() ==
              data.substr(2 * kMaximumChunkSize + 777, 70'001));
}

TEST(ErasureCodeTest, ParityUsesTheDocumentedMatrix) {
  // With one data byte of 1 in fragment 0, fragment i is the inverse of i modulo x^8+x^4+x^3+x^2+1.
  std::string parity;
  for (const Bytes& fragment : encode_stripe("\1", kDefaultCode)) parity += fragment.data()[0];
  EXPECT_EQ(parity.substr(8), "\xad\x9d\xdd\x98");
}

TEST(ErasureCodeTest, CorruptOrMislabeledFragmentIsRejected) {
  const std::string data = generate_stripe_data(4000);
  const std::vector<Bytes> fragments = encode_stripe(data, kDefaultCode);
  EXPECT_TRUE(verify_fragment(fragments[3].get_view(), 3));
  EXPECT_FALSE(verify_fragment(fragments[3].get_view(), 4));
  EXPECT_FALSE(verify_fragment(fragments[3].get_view(), 200));
  EXPECT_FALSE(verify_fragment(flip_bit(fragments[3], 17).get_view(), 3));
  EXPECT_FALSE(verify_fragment("short", 0));

  const Bytes foreign = encode_stripe(generate_stripe_data(3999), kDefaultCode)[5];
  for (const Bytes& replacement : {flip_bit(fragments[5], 0), fragments[1], foreign, Bytes()}) {
    FragmentMap sources = select_fragments(fragments, 0xff0);
    sources[5] = replacement;
    EXPECT_TRUE(has_error(reconstruct_fragment(sources, 0), ErrorCode::kCorruptData));
  }
  EXPECT_FALSE(reconstruct_fragment(select_fragments(fragments, 0xfe0), 0));
}

TEST(ErasureCodeTest, TrialDecodeDetectsAnErrorInAnyFragment) {
  const std::string data = generate_stripe_data(4001);
  const std::vector<Bytes> fragments = encode_stripe(data, kDefaultCode);
  EXPECT_TRUE(verify_stripe(fragments, data, kDefaultCode));
  for (size_t index = 0; index < fragments.size(); ++index) {
    std::vector<Bytes> damaged = fragments;
    damaged[index] = flip_bit(damaged[index], 100);
    EXPECT_FALSE(verify_stripe(damaged, data, kDefaultCode)) << index;
  }
}

TEST(ErasureCodeTest, RangeSplitsAtFragmentBoundaries) {
  const ChunkReference stripe{
      .size = 1001, .encoding = ChunkEncoding::kReedSolomon, .data_fragment_count = 4};
  EXPECT_THAT(split_stripe_range(stripe, 250, 751),
              testing::ElementsAre(FragmentRange{0, 250, 1}, FragmentRange{1, 0, 251},
                                   FragmentRange{2, 0, 251}, FragmentRange{3, 0, 248}));
}

}  // namespace
}  // namespace reelfs::chunk
