// The entry points of libFuzzer. scripts/fuzz runs this program.
//
//   reelfs_fuzz --list
//   reelfs_fuzz --write-seeds=TARGET DIRECTORY
//   reelfs_fuzz --target=TARGET [LIBFUZZER_OPTION]... CORPUS_DIRECTORY_OR_INPUT_FILE
#include <fmt/core.h>

#include <cstdint>
#include <cstdlib>
#include <fstream>

#include "fuzz/fuzz_targets.h"

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerRunDriver(int* argument_count, char*** arguments,
                                   int (*run_input)(const uint8_t* data, size_t size));

int main(int argument_count, char** arguments) {
  // libFuzzer's callback has no parameter for a context.
  static bool (*run_input)(std::string_view) = nullptr;
  const std::string_view mode = argument_count > 1 ? arguments[1] : "";
  for (const reelfs::fuzz::FuzzTarget& target : reelfs::fuzz::list_fuzz_targets()) {
    if (mode == "--list") fmt::print("{}\n", target.name);
    if (mode == fmt::format("--target={}", target.name)) run_input = target.run_input;
    if (mode != fmt::format("--write-seeds={}", target.name) || argument_count != 3) continue;
    for (size_t index = 0; const std::string& seed : target.make_seeds()) {
      std::ofstream(fmt::format("{}/seed-{}", arguments[2], index++), std::ios::binary) << seed;
    }
    return EXIT_SUCCESS;
  }
  if (mode == "--list") return EXIT_SUCCESS;
  if (run_input == nullptr) {
    fmt::print(stderr, "expected --list, --write-seeds=TARGET DIRECTORY or --target=TARGET\n");
    return EXIT_FAILURE;
  }
  return LLVMFuzzerRunDriver(&argument_count, &arguments, [](const uint8_t* data, size_t size) {
    run_input({reinterpret_cast<const char*>(data), size});
    return 0;
  });
}
