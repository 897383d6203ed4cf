#include "rpc/frame.h"

#include <boost/endian/conversion.hpp>

namespace reelfs::rpc {
namespace {

constexpr size_t kVersionOffset = 0;
constexpr size_t kKindOffset = 1;
constexpr size_t kMethodOffset = 2;
constexpr size_t kCallOffset = 4;
constexpr size_t kTimeOffset = 12;
// The hop count is in the two highest bits of the kind's byte.
constexpr int kHopCountShift = 6;
constexpr uint8_t kKindMask = (1 << kHopCountShift) - 1;
// Most frames fit, so encoding allocates once.
constexpr size_t kInitialFrameCapacity = 255;

}  // namespace

std::string allocate_frame() {
  std::string frame;
  frame.reserve(kInitialFrameCapacity);
  frame.resize(kFrameHeaderSize);
  return frame;
}

void write_frame_header(const FrameHeader& header, std::string& frame) {
  auto* bytes = reinterpret_cast<unsigned char*>(frame.data());
  bytes[kVersionOffset] = kProtocolVersion;
  bytes[kKindOffset] =
      static_cast<uint8_t>(header.kind) | (header.interactive_hop_count << kHopCountShift);
  boost::endian::store_little_u16(bytes + kMethodOffset, header.method.value);
  boost::endian::store_little_u64(bytes + kCallOffset, header.call.value);
  boost::endian::store_little_s64(bytes + kTimeOffset, header.wall_time.time_since_epoch().count());
}

Result<FrameHeader> read_frame_header(std::string_view frame) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(frame.data());
  if (!frame.empty() && bytes[kVersionOffset] != kProtocolVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "the peer uses protocol version {}, but this program uses version {}",
                      bytes[kVersionOffset], kProtocolVersion);
  }
  if (frame.size() < kFrameHeaderSize ||
      (bytes[kKindOffset] & kKindMask) > static_cast<uint8_t>(FrameKind::kProbeReply)) {
    return make_error(ErrorCode::kCorruptData, "malformed frame header: frame_size={}",
                      frame.size());
  }
  return FrameHeader{
      .kind = static_cast<FrameKind>(bytes[kKindOffset] & kKindMask),
      .method = MethodId(boost::endian::load_little_u16(bytes + kMethodOffset)),
      .call = CallId(boost::endian::load_little_u64(bytes + kCallOffset)),
      .wall_time = WallTime(Duration(boost::endian::load_little_s64(bytes + kTimeOffset))),
      .interactive_hop_count = static_cast<uint8_t>(bytes[kKindOffset] >> kHopCountShift)};
}

}  // namespace reelfs::rpc
