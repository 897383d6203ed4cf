#include "chunk/erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/vector_state.h"

namespace reelfs::chunk {
namespace {

using CodeMatrix = std::array<uint8_t, kMaximumFragmentCount * kMaximumFragmentCount>;
// ISA-L expands each coefficient into a multiplication table of this size.
constexpr size_t kCoefficientTableSize = 32;

// Returns one row per output, with one coefficient per input.
CodeMatrix compute_coefficients(std::span<const CodeInput> inputs,
                                std::span<const CodeOutput> outputs) {
  const size_t width = inputs.size();
  // Row i expresses fragment i in the data fragments. It does not depend on the number of rows.
  CodeMatrix generator{};
  gf_gen_cauchy1_matrix(generator.data(), kMaximumFragmentCount, static_cast<int>(width));
  CodeMatrix input_rows{};
  for (size_t row = 0; row < width; ++row) {
    std::copy_n(&generator[inputs[row].index * width], width, &input_rows[row * width]);
  }
  CodeMatrix inverse{};
  const int status = gf_invert_matrix(input_rows.data(), inverse.data(), static_cast<int>(width));
  REELFS_CHECK(status == 0, "the indexes of {} input fragments are not distinct", width);

  CodeMatrix coefficients{};
  for (size_t row = 0; row < outputs.size(); ++row) {
    for (size_t column = 0; column < width; ++column) {
      for (size_t term = 0; term < width; ++term) {
        coefficients[row * width + column] ^=
            gf_mul(generator[outputs[row].index * width + term], inverse[term * width + column]);
      }
    }
  }
  return coefficients;
}

}  // namespace

void compute_fragments(std::span<const CodeInput> inputs, std::span<const CodeOutput> outputs,
                       size_t length) {
  const auto has_valid_index = [](const auto& part) { return part.index < kMaximumFragmentCount; };
  REELFS_CHECK(!inputs.empty() && inputs.size() + outputs.size() <= kMaximumFragmentCount &&
                   std::ranges::all_of(inputs, has_valid_index) &&
                   std::ranges::all_of(outputs, has_valid_index),
               "invalid fragment indexes: input_count={} output_count={}", inputs.size(),
               outputs.size());
  if (outputs.empty()) return;
  const int input_count = static_cast<int>(inputs.size());
  const int output_count = static_cast<int>(outputs.size());
  CodeMatrix coefficients = compute_coefficients(inputs, outputs);
  std::vector<uint8_t> tables(inputs.size() * outputs.size() * kCoefficientTableSize);
  ec_init_tables(input_count, output_count, coefficients.data(), tables.data());

  // ISA-L does not modify the inputs although its parameter is not const.
  std::array<uint8_t*, kMaximumFragmentCount> sources{};
  std::ranges::transform(inputs, sources.begin(), [](const CodeInput& input) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(input.data));
  });
  std::array<uint8_t*, kMaximumFragmentCount> destinations{};
  std::ranges::transform(outputs, destinations.begin(), [](const CodeOutput& output) {
    return reinterpret_cast<uint8_t*>(output.data);
  });
  ec_encode_data(static_cast<int>(length), input_count, output_count, tables.data(), sources.data(),
                 destinations.data());
  clear_upper_vector_state();
}

}  // namespace reelfs::chunk
