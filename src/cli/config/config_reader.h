#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace reelfs::cli {

enum class Presence : uint8_t { kRequired, kOptional };

// Typed access to a TOML file. A key in a table is written "table.key". A read that fails, or whose
// optional key is absent, returns nullopt; get_status then reports the file, line, key and cause.
class ConfigReader {
 public:
  using Validator = std::function<Status(const std::string&)>;

  static Result<ConfigReader> open_file(const std::filesystem::path& path);

  std::optional<std::string> read_string(std::string_view key, Presence presence,
                                         const Validator& validate = nullptr);
  // A required list may not be empty.
  std::optional<std::vector<std::string>> read_string_list(std::string_view key, Presence presence,
                                                           const Validator& validate);
  std::optional<int64_t> read_integer(std::string_view key, Presence presence, int64_t minimum,
                                      int64_t maximum);
  std::optional<bool> read_boolean(std::string_view key);
  // Reads an optional count of MiB, and returns it in bytes.
  std::optional<size_t> read_mebibytes(std::string_view key, int64_t minimum);
  // A relative path is relative to the directory of the config file.
  std::optional<std::filesystem::path> read_path(std::string_view key, Presence presence);
  // Returns the content of the file that the required `key` names.
  std::optional<std::string> read_file_content(std::string_view key);

  void reject_value(std::string_view key, std::string_view cause);
  // Call after all reads. Fails for the first key that no read asked for, or the first failed read.
  [[nodiscard]] Status get_status() const;

 private:
  struct State;

  explicit ConfigReader(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

// Return TOML literals.
[[nodiscard]] std::string format_toml_string(const std::string& text);
[[nodiscard]] std::string format_toml_list(const std::vector<std::string>& texts);

}  // namespace reelfs::cli
