#include "chunk/erasure/fragment_format.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/hash.h"
#include "chunk/erasure/reed_solomon.h"
#include "chunk/erasure/stripe.h"

namespace reelfs::chunk {
namespace {

constexpr uint8_t kFragmentFormatVersion = 1;

struct FragmentTrailer {
  // The CRC-32C of each fragment's payload.
  std::array<boost::endian::little_uint32_t, kMaximumFragmentCount> checksums;
  boost::endian::little_uint32_t stripe_size;
  uint8_t version;
  uint8_t data_fragment_count;
  uint8_t fragment_count;
  FragmentIndex index;
};
static_assert(sizeof(FragmentTrailer) == kFragmentTrailerSize);

// A buffer that is filled before it is shared.
class FragmentBuffer {
 public:
  explicit FragmentBuffer(size_t size)
      : data_(std::make_shared_for_overwrite<char[]>(size)), size_(size) {}

  [[nodiscard]] char* get_data() const { return data_.get(); }
  [[nodiscard]] Bytes share_bytes() const { return {data_, {data_.get(), size_}}; }
  [[nodiscard]] Bytes finish_fragment(FragmentTrailer trailer, FragmentIndex index) const {
    trailer.index = index;
    std::memcpy(data_.get() + size_ - sizeof(trailer), &trailer, sizeof(trailer));
    return share_bytes();
  }

 private:
  std::shared_ptr<char[]> data_;
  size_t size_;
};

std::string_view get_payload(std::string_view stored) {
  return stored.substr(0, stored.size() - kFragmentTrailerSize);
}

FragmentTrailer load_trailer(std::string_view stored) {
  FragmentTrailer trailer{};
  std::memcpy(&trailer, stored.data() + stored.size() - sizeof(trailer), sizeof(trailer));
  return trailer;
}

void decode_into(const FragmentMap& sources, CodeOutput output, size_t length) {
  std::vector<CodeInput> inputs;
  inputs.reserve(sources.size());
  for (const auto& [index, data] : sources) inputs.push_back({index, data.data()});
  compute_fragments(inputs, {&output, 1}, length);
}

}  // namespace

std::vector<Bytes> encode_stripe(std::string_view data, ErasureCode code) {
  const size_t payload_size = get_fragment_size(data.size(), code.data_count);
  std::vector<FragmentBuffer> buffers;
  std::vector<CodeInput> inputs;
  std::vector<CodeOutput> outputs;
  const auto fragment_count = static_cast<uint8_t>(code.get_fragment_count());
  for (FragmentIndex index = 0; index < fragment_count; ++index) {
    char* payload = buffers.emplace_back(payload_size + kFragmentTrailerSize).get_data();
    if (index >= code.data_count) {
      outputs.push_back({index, payload});
      continue;
    }
    const size_t copied_size =
        data.copy(payload, payload_size, std::min(index * payload_size, data.size()));
    std::fill(payload + copied_size, payload + payload_size, '\0');
    inputs.push_back({index, payload});
  }
  compute_fragments(inputs, outputs, payload_size);

  FragmentTrailer trailer{.checksums = {},
                          .stripe_size = static_cast<uint32_t>(data.size()),
                          .version = kFragmentFormatVersion,
                          .data_fragment_count = code.data_count,
                          .fragment_count = fragment_count,
                          .index = 0};
  for (size_t index = 0; index < buffers.size(); ++index) {
    trailer.checksums[index] = compute_crc32c({buffers[index].get_data(), payload_size});
  }
  std::vector<Bytes> fragments;
  fragments.reserve(buffers.size());
  for (const FragmentBuffer& buffer : buffers) {
    fragments.push_back(buffer.finish_fragment(trailer, fragments.size()));
  }
  return fragments;
}

Status verify_stripe(std::span<const Bytes> fragments, std::string_view data, ErasureCode code) {
  const size_t payload_size = get_fragment_size(data.size(), code.data_count);
  FragmentMap sources;
  for (size_t index = fragments.size() - code.data_count; index < fragments.size(); ++index) {
    sources.emplace(index, fragments[index].get_slice(0, payload_size));
  }
  for (FragmentIndex index = 0; index * payload_size < data.size(); ++index) {
    const std::string_view expected = data.substr(index * payload_size, payload_size);
    if (!fragments[index].get_view().starts_with(expected) ||
        (!sources.contains(index) &&
         !decode_range(sources, index).get_view().starts_with(expected))) {
      return make_error(ErrorCode::kCorruptData,
                        "the trial decode of fragment {} differs from the {} bytes of its stripe",
                        index, data.size());
    }
  }
  return {};
}

Status verify_fragment(std::string_view stored, FragmentIndex index) {
  if (stored.size() > kFragmentTrailerSize && index < kMaximumFragmentCount) {
    const FragmentTrailer trailer = load_trailer(stored);
    if (trailer.version == kFragmentFormatVersion && trailer.index == index &&
        index < trailer.fragment_count &&
        trailer.checksums[index] == compute_crc32c(get_payload(stored))) {
      return {};
    }
  }
  return make_error(ErrorCode::kCorruptData,
                    "{} bytes do not have the trailer and the checksum of fragment {}",
                    stored.size(), index);
}

std::string_view get_stripe_description(std::string_view stored) {
  return stored.substr(stored.size() - kFragmentTrailerSize, offsetof(FragmentTrailer, index));
}

Bytes decode_range(const FragmentMap& sources, FragmentIndex index) {
  const size_t length = sources.begin()->second.size();
  const FragmentBuffer buffer(length);
  decode_into(sources, {index, buffer.get_data()}, length);
  return buffer.share_bytes();
}

Result<Bytes> reconstruct_fragment(const FragmentMap& sources, FragmentIndex index) {
  const std::string_view first = sources.empty() ? "" : sources.begin()->second.get_view();
  const auto matches_first = [&](const auto& source) {
    return source.second.size() == first.size() &&
           get_stripe_description(source.second.get_view()) == get_stripe_description(first);
  };
  if (first.size() <= kFragmentTrailerSize || !std::ranges::all_of(sources, matches_first) ||
      load_trailer(first).data_fragment_count != sources.size()) {
    return make_error(ErrorCode::kCorruptData, "{} source fragments do not form one stripe",
                      sources.size());
  }
  const FragmentBuffer buffer(first.size());
  decode_into(sources, {index, buffer.get_data()}, get_payload(first).size());
  Bytes fragment = buffer.finish_fragment(load_trailer(first), index);
  RETURN_IF_ERROR(verify_fragment(fragment.get_view(), index));
  return fragment;
}

}  // namespace reelfs::chunk
