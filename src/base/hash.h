// Checksums and keyed hashes. Their values are stored, so the algorithms are part of the formats.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace reelfs {

using HashKey = std::array<uint8_t, 16>;

// Returns the CRC-32C of `data`. `previous` is the checksum of the bytes that precede it.
[[nodiscard]] uint32_t compute_crc32c(std::string_view data, uint32_t previous = 0);
// Returns SipHash-2-4 of `data`.
[[nodiscard]] uint64_t compute_keyed_hash(const HashKey& key, std::string_view data);

}  // namespace reelfs
