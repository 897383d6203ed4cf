#pragma once

#include <string>
#include <string_view>

namespace reelfs {

// Replaces each character by the lowercase form of its uppercase form, where Unicode 14.0 maps one
// character to one. Bytes that are not valid UTF-8 stay. Stored hashes depend on the result, so the
// mapping never changes.
[[nodiscard]] std::string fold_case(std::string_view text);

}  // namespace reelfs
