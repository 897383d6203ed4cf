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

}  // namespace reelfs
