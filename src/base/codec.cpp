#include "base/codec.h"

namespace reelfs {
namespace {

constexpr size_t kMaximumVarintSize = 10;

}  // namespace

// Both functions work on local variables: a char may alias any member, so the compiler would load
// and store the members for each byte.
void Encoder::write_long_varint(uint64_t value) {
  std::array<char, kMaximumVarintSize> bytes;
  size_t size = 0;
  for (; value >= 0x80; value >>= 7) bytes[size++] = static_cast<char>(value | 0x80);
  bytes[size++] = static_cast<char>(value);
  output_.append(bytes.data(), size);
}

uint64_t Decoder::read_long_varint(uint64_t maximum) {
  const std::string_view bytes = input_.substr(0, kMaximumVarintSize);
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<uint8_t>(bytes[index]);
    value |= uint64_t{byte & 0x7fU} << (7 * index);
    if (byte >= 0x80) continue;
    input_.remove_prefix(index + 1);
    return value <= maximum ? value : mark_invalid();
  }
  return mark_invalid();
}

void Encoder::write_wide_integer(__int128_t value) {
  __uint128_t zigzag =
      (static_cast<__uint128_t>(value) << 1) ^ static_cast<__uint128_t>(value >> 127);
  for (; zigzag > std::numeric_limits<uint64_t>::max(); zigzag >>= 7) {
    output_.push_back(static_cast<char>(zigzag | 0x80));
  }
  write_varint(static_cast<uint64_t>(zigzag));
}

__int128_t Decoder::read_wide_integer() {
  __uint128_t zigzag = 0;
  for (int shift = 0; shift < 128 && !input_.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    const __uint128_t bits = byte & 0x7f;
    if (shift == 126 && bits > 3) break;
    zigzag |= bits << shift;
    if (byte < 0x80) return static_cast<__int128_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
  }
  return mark_invalid();
}

}  // namespace reelfs
