// The frame header. docs/formats/rpc.md describes the format.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/result.h"
#include "base/time.h"
#include "rpc/method.h"

namespace reelfs::rpc {

inline constexpr uint8_t kProtocolVersion = 1;
inline constexpr size_t kFrameHeaderSize = 20;

using CallId = StrongId<struct CallIdTag, uint64_t>;
// The call id of a one-way message whose sender accepts messages on the same connection.
inline constexpr CallId kAcceptsReplies{1};

// A gateway, a leader and a follower.
inline constexpr uint8_t kMaximumInteractiveHopCount = 3;
// A client or a connection with this many requests in flight is not interactive.
inline constexpr size_t kBacklogRequestCount = 16;

enum class FrameKind : uint8_t { kRequest, kResponse, kMessage, kProbe, kProbeReply };

struct FrameHeader {
  FrameKind kind = FrameKind::kProbe;
  MethodId method;
  CallId call;
  WallTime wall_time;
  // See LaneLoad.
  uint8_t interactive_hop_count = 0;
};

// Returns a frame with space for the header and an empty payload.
std::string allocate_frame();
void write_frame_header(const FrameHeader& header, std::string& frame);
// Returns kNotSupported for another protocol version, and kCorruptData for a malformed header.
Result<FrameHeader> read_frame_header(std::string_view frame);

// Returns a frame whose header is still to be written.
template <typename Payload>
SplicedString encode_frame(const Payload& payload) {
  SplicedString frame = allocate_frame();
  Encoder(frame).write_value(payload);
  return frame;
}

}  // namespace reelfs::rpc
