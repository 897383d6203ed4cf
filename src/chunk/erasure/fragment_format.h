// The stored form of a fragment: its payload and a trailer; see docs/formats/chunks.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "chunk/erasure/stripe.h"

namespace reelfs::chunk {

// The same range of several fragments of one stripe.
using FragmentMap = std::map<FragmentIndex, Bytes>;

// Returns the stored form of all fragments. Requires 1 to data_fragment_count * kMaximumChunkSize
// bytes.
std::vector<Bytes> encode_stripe(std::string_view data, ErasureCode code);
// Fails with kCorruptData unless the last data_fragment_count `fragments` decode to `data`, and the
// other data fragments equal it.
Status verify_stripe(std::span<const Bytes> fragments, std::string_view data, ErasureCode code);

// Fails with kCorruptData unless `stored` names `index` and matches the checksum that it records.
Status verify_fragment(std::string_view stored, FragmentIndex index);
// Returns the part of the trailer that all fragments of one stripe share. Requires that `stored`
// ends with a trailer.
std::string_view get_stripe_description(std::string_view stored);

// Returns the range of fragment `index`. Requires one source per data fragment of the stripe.
Bytes decode_range(const FragmentMap& sources, FragmentIndex index);
// Returns the stored form of fragment `index`, given that of as many others as the stripe has data
// fragments. Fails with kCorruptData unless it has the checksum that all of them record.
Result<Bytes> reconstruct_fragment(const FragmentMap& sources, FragmentIndex index);

}  // namespace reelfs::chunk
