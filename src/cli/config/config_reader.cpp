#include "cli/config/config_reader.h"

#include <fmt/format.h>
#include <fmt/ostream.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "cli/local_files.h"

namespace reelfs::cli {

struct ConfigReader::State {
  [[nodiscard]] Error create_error(const toml::node* node, std::string_view message) const {
    const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
    return {ErrorCode::kInvalidArgument, fmt::format("{}{}: {}", path.native(), line, message)};
  }

  void reject_value(std::string_view key, std::string_view cause) {
    if (first_error) return;
    first_error =
        create_error(table.at_path(key).node(), fmt::format("key \"{}\": {}", key, cause));
  }

  // Returns nullptr unless `key` is present and has the type `T`.
  template <typename T>
  auto* find_value(std::string_view key, Presence presence, std::string_view type_name) {
    known_keys.emplace(key);
    const toml::node* const node = table.at_path(key).node();
    auto* const value = node == nullptr ? nullptr : node->as<T>();
    if (node == nullptr && presence == Presence::kRequired) {
      reject_value(key, fmt::format("missing; expected {}", type_name));
    } else if (node != nullptr && value == nullptr) {
      reject_value(key, fmt::format("expected {}, found a value of type {}", type_name,
                                    fmt::streamed(node->type())));
    }
    return value;
  }

  bool is_text_valid(std::string_view key, const std::string& text, const Validator& validate) {
    const Status status = validate ? validate(text) : Status();
    if (!status) reject_value(key, describe_error(status.error()));
    return status.has_value();
  }

  [[nodiscard]] Status check_keys(const toml::table& parent, const std::string& prefix) const {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string(name.str());
      if (known_keys.contains(key)) continue;
      const bool is_known_table = std::ranges::any_of(
          known_keys, [&](const std::string& known) { return known.starts_with(key + "."); });
      if (!is_known_table || !node.is_table()) {
        return make_error(create_error(&node, fmt::format("unknown key \"{}\"; the keys are {}",
                                                          key, fmt::join(known_keys, ", "))));
      }
      RETURN_IF_ERROR(check_keys(*node.as_table(), key + "."));
    }
    return {};
  }

  std::filesystem::path path;
  toml::table table;
  std::set<std::string> known_keys;
  std::optional<Error> first_error;
};

Result<ConfigReader> ConfigReader::open_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  try {
    return ConfigReader(std::make_shared<State>(path, toml::parse(text)));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}:{}: not valid UTF-8 TOML: {}",
                      path.native(), error.source().begin.line, error.source().begin.column,
                      error.description());
  }
}

std::optional<std::string> ConfigReader::read_string(std::string_view key, Presence presence,
                                                     const Validator& validate) {
  const auto* const value = state_->find_value<std::string>(key, presence, "a quoted string");
  if (value == nullptr || !state_->is_text_valid(key, value->get(), validate)) return std::nullopt;
  return value->get();
}

std::optional<std::vector<std::string>> ConfigReader::read_string_list(std::string_view key,
                                                                       Presence presence,
                                                                       const Validator& validate) {
  const auto* const array = state_->find_value<toml::array>(key, presence, "an array of strings");
  if (array == nullptr) return std::nullopt;
  if (array->empty() && presence == Presence::kRequired) {
    reject_value(key, "the array is empty");
    return std::nullopt;
  }
  std::vector<std::string> texts;
  for (const toml::node& element : *array) {
    if (!element.is_string()) {
      reject_value(key, fmt::format("element {} is not a string", texts.size()));
      return std::nullopt;
    }
    texts.push_back(element.as_string()->get());
    if (!state_->is_text_valid(key, texts.back(), validate)) return std::nullopt;
  }
  return texts;
}

std::optional<int64_t> ConfigReader::read_integer(std::string_view key, Presence presence,
                                                  int64_t minimum, int64_t maximum) {
  const auto* const value = state_->find_value<int64_t>(key, presence, "an integer");
  if (value == nullptr) return std::nullopt;
  if (value->get() >= minimum && value->get() <= maximum) return value->get();
  reject_value(key, fmt::format("{} is not from {} to {}", value->get(), minimum, maximum));
  return std::nullopt;
}

std::optional<bool> ConfigReader::read_boolean(std::string_view key) {
  const auto* const value = state_->find_value<bool>(key, Presence::kOptional, "true or false");
  if (value == nullptr) return std::nullopt;
  return value->get();
}

std::optional<size_t> ConfigReader::read_mebibytes(std::string_view key, int64_t minimum) {
  constexpr int64_t kMaximumMebibytes = int64_t{16} << 20;
  const auto count = read_integer(key, Presence::kOptional, minimum, kMaximumMebibytes);
  if (!count) return std::nullopt;
  return *count << 20;
}

std::optional<std::filesystem::path> ConfigReader::read_path(std::string_view key,
                                                             Presence presence) {
  const auto text = read_string(key, presence, [](const std::string& path) -> Status {
    if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "the path is empty");
    return {};
  });
  if (!text) return std::nullopt;
  return std::filesystem::absolute(state_->path).parent_path() / *text;
}

std::optional<std::string> ConfigReader::read_file_content(std::string_view key) {
  const auto path = read_path(key, Presence::kRequired);
  if (!path) return std::nullopt;
  Result<std::string> content = read_whole_file(*path);
  if (content) return std::move(*content);
  reject_value(key, describe_error(content.error()));
  return std::nullopt;
}

void ConfigReader::reject_value(std::string_view key, std::string_view cause) {
  state_->reject_value(key, cause);
}

Status ConfigReader::get_status() const {
  // A misspelled key also makes a required key missing, and is the more useful of the two errors.
  RETURN_IF_ERROR(state_->check_keys(state_->table, ""));
  if (state_->first_error) return make_error(*state_->first_error);
  return {};
}

std::string format_toml_string(const std::string& text) {
  const toml::value<std::string> value(text);
  std::ostringstream literal;
  literal << toml::toml_formatter(value, toml::format_flags::none);
  return literal.str();
}

std::string format_toml_list(const std::vector<std::string>& texts) {
  std::vector<std::string> literals(texts.size());
  std::ranges::transform(texts, literals.begin(), format_toml_string);
  return fmt::format("[{}]", fmt::join(literals, ", "));
}

}  // namespace reelfs::cli
