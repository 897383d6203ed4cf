// Invariant checks. They are enabled in every build.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace reelfs {

[[noreturn]] void abort_with_message(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace reelfs

// Aborts the process if `condition` is false. The other arguments are passed to fmt::format.
#define REELFS_CHECK(condition, ...)                                                          \
  do {                                                                                        \
    if (!(condition)) [[unlikely]] {                                                          \
      ::reelfs::abort_with_message(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                         \
  } while (false)
