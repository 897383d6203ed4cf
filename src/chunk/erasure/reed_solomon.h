// A systematic Reed-Solomon code over GF(2^8) with ISA-L's Cauchy matrix. The matrix is part of the
// stored format.
#pragma once

#include <span>

#include "chunk/chunk_reference.h"

namespace reelfs::chunk {

struct CodeInput {
  FragmentIndex index = 0;
  const char* data = nullptr;
};

struct CodeOutput {
  FragmentIndex index = 0;
  char* data = nullptr;
};

// Computes `length` bytes of each output from the same range of the inputs, for the code with
// inputs.size() data fragments. Requires distinct input indexes. This both encodes and decodes.
void compute_fragments(std::span<const CodeInput> inputs, std::span<const CodeOutput> outputs,
                       size_t length);

}  // namespace reelfs::chunk
