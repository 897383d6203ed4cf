#include "base/hash.h"

#include <isa-l/crc.h>
#include <sodium/crypto_shorthash_siphash24.h>

#include <boost/endian/conversion.hpp>

#include "base/vector_state.h"

namespace reelfs {

uint32_t compute_crc32c(std::string_view data, uint32_t previous) {
  // ISA-L does not modify the buffer although its parameter is not const.
  auto* buffer = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  const uint32_t checksum = ~crc32_iscsi(buffer, static_cast<int>(data.size()), ~previous);
  clear_upper_vector_state();
  return checksum;
}

uint64_t compute_keyed_hash(const HashKey& key, std::string_view data) {
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> digest{};
  crypto_shorthash_siphash24(digest.data(), reinterpret_cast<const unsigned char*>(data.data()),
                             data.size(), key.data());
  return boost::endian::load_little_u64(digest.data());
}

}  // namespace reelfs
