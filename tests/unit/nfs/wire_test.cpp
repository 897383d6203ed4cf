#include <gtest/gtest.h>

#include "nfs/attribute_codec.h"
#include "nfs/session_cache.h"
#include "nfs/wire/call.h"

namespace reelfs::nfs {
namespace {

using std::string_view_literals::operator""sv;

template <typename... Values>
std::string encode_compound(uint32_t operation_count, const Values&... values) {
  return encode_xdr(CallHeader{.transaction_id = 7}, "tag"sv, kNfsMinorVersion, operation_count,
                    values...);
}

NfsStatus get_refusal(const std::string& record) {
  return std::get<RefusedOperation>(decode_call(record).value().operations.back()).status;
}

TEST(Xdr, EncodesBigEndianWithPadding) {
  EXPECT_EQ(encode_xdr(uint32_t{0x01020304}, int64_t{-2}, true, "abcde"sv),
            "\1\2\3\4\xff\xff\xff\xff\xff\xff\xff\xfe\0\0\0\1\0\0\0\5abcde\0\0\0"sv);
  EXPECT_EQ(encode_xdr(Bitmap{Attribute::kType, Attribute::kMode}), "\0\0\0\2\0\0\0\2\0\0\0\2"sv);
}

TEST(Xdr, RefusesLengthsBeyondTheInputOrTheLimit) {
  const std::string huge_length = encode_xdr(kAllOnes, uint64_t{0});
  XdrDecoder string_decoder(huge_length);
  EXPECT_EQ(string_decoder.read_value<std::string_view>(), "");
  EXPECT_FALSE(string_decoder.is_valid());

  const std::string many = encode_xdr(std::vector<uint32_t>(XdrDecoder::kMaximumElementCount + 1));
  XdrDecoder vector_decoder(many);
  EXPECT_TRUE(vector_decoder.read_value<std::vector<uint32_t>>().empty());
  EXPECT_FALSE(vector_decoder.is_valid());
}

TEST(NfsCall, EveryTruncationIsRefused) {
  const OpenOperation open{.should_create = true, .name = "frame"};
  const std::string record = encode_compound(1, Opcode::kOpen, open);
  EXPECT_EQ(std::get<OpenOperation>(decode_call(record).value().operations.at(0)).name, "frame");
  for (size_t size = 0; size < record.size(); ++size) {
    const std::string truncated = record.substr(0, size);
    if (decode_call(truncated)) {
      EXPECT_EQ(get_refusal(truncated), NfsStatus::kBadXdr);
    }
  }
}

TEST(NfsCall, DistinguishesUnsupportedFromIllegalOperations) {
  constexpr uint32_t kLayoutGet = 50;
  constexpr uint32_t kFirstOfMinorVersion2 = 59;
  EXPECT_EQ(get_refusal(encode_compound(1, kLayoutGet)), NfsStatus::kNotSupported);
  EXPECT_EQ(get_refusal(encode_compound(1, kFirstOfMinorVersion2)), NfsStatus::kIllegalOperation);
}

TEST(NfsCall, OtherCallsGetTheRpcErrors) {
  const auto get_answer = [](const CallHeader& header) {
    return decode_call(encode_xdr(header)).error();
  };
  const auto make_reply = [](AcceptStatus status) { return AcceptedReplyHeader{.status = status}; };
  EXPECT_EQ(get_answer({.procedure = Procedure::kNull}), encode_xdr(AcceptedReplyHeader()));
  EXPECT_EQ(get_answer({.version = 3}),
            encode_xdr(make_reply(AcceptStatus::kProgramMismatch), 4U, 4U));
  EXPECT_EQ(get_answer({.program = 100005}),
            encode_xdr(make_reply(AcceptStatus::kProgramUnavailable)));
  EXPECT_EQ(get_answer({}), encode_xdr(make_reply(AcceptStatus::kGarbageArguments)));
  EXPECT_EQ(get_answer({.credential = {AuthFlavor::kGss}}),
            encode_xdr(DeniedReplyHeader(), AuthStatus::kBadCredential));
  EXPECT_EQ(get_answer({.type = MessageType::kReply}), "");
}

TEST(NfsAttributes, EverySupportedAttributeHasAValue) {
  std::string output;
  XdrEncoder encoder(output);
  encode_attributes(encoder, ~kWriteOnlyAttributes,
                    {ClusterMap{.feature_version = kNewestFeatureVersion}, {}, Attributes()});
  XdrDecoder decoder(output);
  EXPECT_EQ(
      decoder.read_value<AttributeList>().attributes,
      get_supported_attributes(kNfsMinorVersion, kNewestFeatureVersion) & ~kWriteOnlyAttributes);
  EXPECT_TRUE(decoder.is_valid() && decoder.get_remaining_input().empty());
}

TEST(NfsAttributes, InvalidChangesGetTheProtocolsErrors) {
  const auto get_failure = [](Attribute attribute, const std::string& values) {
    return find_nfs_status(decode_attribute_changes({{attribute}, values}).error());
  };
  constexpr auto kArchive = static_cast<Attribute>(14);
  EXPECT_EQ(get_failure(kArchive, ""), NfsStatus::kAttributeNotSupported);
  EXPECT_EQ(get_failure(Attribute::kType, encode_xdr(1U)), NfsStatus::kInvalidArgument);
  EXPECT_EQ(get_failure(Attribute::kOwner, encode_xdr(std::string(1025, 'x'))),
            NfsStatus::kBadOwner);
  EXPECT_EQ(get_failure(Attribute::kAcl, encode_xdr(1U)), NfsStatus::kBadXdr);
  EXPECT_EQ(get_failure(Attribute::kModeAndUmask, encode_xdr(0666U, 01022U)),
            NfsStatus::kInvalidArgument);
  EXPECT_EQ(get_failure(Attribute::kMode, encode_xdr(1U, 2U)), NfsStatus::kBadXdr);
  EXPECT_EQ(get_failure(Attribute::kSetAccessTime, encode_xdr(true, Timestamp{0, 1'000'000'000})),
            NfsStatus::kInvalidArgument);
}

TEST(NfsSequence, ExtensionCountsWrapsInBothDirections) {
  constexpr uint64_t kWrap = uint64_t{1} << 32;
  EXPECT_EQ(extend_sequence(0, 1), 1);
  EXPECT_EQ(extend_sequence(0, kAllOnes), 0);
  EXPECT_EQ(extend_sequence(kWrap - 5, 3), kWrap + 3);
  EXPECT_EQ(extend_sequence((2 * kWrap) + 3, kAllOnes), (2 * kWrap) - 1);
}

}  // namespace
}  // namespace reelfs::nfs
