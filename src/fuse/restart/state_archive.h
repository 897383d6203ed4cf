// The encoding of the state that a daemon passes to its successor, which can be of a later release.
//
// A class declares `void transfer_state(auto& archive)`, which both saves and loads it. Its members
// are matched by name, so they may be added and reordered. A member that the predecessor lacks
// keeps its initial value. One that the successor lacks fails the restart, so a member whose type
// or meaning changes needs a new name. Other aggregates follow the rules of base/codec.h.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <memory>
#include <tuple>

#include "base/codec.h"
#include "runtime/future.h"

#define REELFS_UNPARENTHESIZE(...) __VA_ARGS__
#define REELFS_TRANSFER_UNCHECKED(archive, ...) \
  (archive).transfer_record(this, #__VA_ARGS__, __VA_ARGS__)
#define REELFS_TRANSFER_EXPANDED(...) REELFS_TRANSFER_UNCHECKED(__VA_ARGS__)

// Transfers the members in the parenthesized list `transferred`. The remaining arguments are all
// other members. After a member has been added to the class, it fails to compile with "decomposes
// into N elements" until that member is in one of the two lists.
// NOLINTBEGIN(bugprone-macro-parentheses,readability-identifier-naming)
#define REELFS_TRANSFER_MEMBERS(archive, transferred, ...)                                         \
  static_cast<void>(sizeof(std::tie(__VA_ARGS__)));                                                \
  {                                                                                                \
    [[maybe_unused]] auto& [REELFS_UNPARENTHESIZE transferred __VA_OPT__(, ) __VA_ARGS__] = *this; \
  }                                                                                                \
  REELFS_TRANSFER_EXPANDED(archive, REELFS_UNPARENTHESIZE transferred)
// NOLINTEND(bugprone-macro-parentheses,readability-identifier-naming)

namespace reelfs::fuse {

// `Coder` is Encoder or Decoder.
template <typename Coder>
class StateArchive {
 public:
  static constexpr bool kIsLoading = std::is_same_v<Coder, Decoder>;

  explicit StateArchive(Coder& coder) : coder_(coder) {}

  // `names` has the names of `fields`, separated by ", ".
  template <typename Record, typename... Fields>
  void transfer_record(const Record* /*record*/, std::string_view names, Fields&... fields) {
    const std::vector<size_t>& indexes = obtain_field_indexes(&kTypeTag<Record>, names);
    if constexpr (kIsLoading) {
      for (const size_t index : indexes) {
        size_t field_index = 0;
        static_cast<void>(((field_index++ == index && (transfer_value(fields), true)) || ...));
      }
    } else {
      (transfer_value(fields), ...);
    }
  }

  template <typename T>
  void transfer_value(T& value) {
    using codec_detail::kIsInstance;
    if constexpr (requires { value.transfer_state(*this); }) {
      value.transfer_state(*this);
    } else if constexpr (kIsInstance<T, std::optional> || kIsInstance<T, std::unique_ptr>) {
      transfer_nullable(value);
    } else if constexpr (kIsInstance<T, Future>) {
      transfer_future(value);
    } else if constexpr (std::is_same_v<T, struct stat>) {
      auto words = std::bit_cast<std::array<uint64_t, sizeof(T) / sizeof(uint64_t)>>(value);
      transfer_value(words);
      value = std::bit_cast<T>(words);
    } else if constexpr (codec_detail::kIsArray<T>) {
      for (auto& element : value) transfer_value(element);
    } else if constexpr (requires { value.clear(); } && !std::is_same_v<T, std::string>) {
      transfer_container(value);
    } else if constexpr (kIsLoading) {
      coder_.read_value(value);
    } else {
      coder_.write_value(value);
    }
  }

  // Saves `value` and returns it, or returns the loaded one.
  template <typename T>
  T exchange_value(T value) {
    transfer_value(value);
    return value;
  }

  // After a failure, the loaded values are incomplete.
  [[nodiscard]] bool is_valid() const {
    if constexpr (kIsLoading) return coder_.is_valid() && unknown_name_.empty();
    return true;
  }
  // Requires that everything has been loaded.
  [[nodiscard]] Status get_load_status() const {
    if (!unknown_name_.empty()) {
      return make_error(ErrorCode::kNotSupported,
                        "the mount's state has the field '{}', which this release lacks",
                        unknown_name_);
    }
    if (coder_.is_valid() && coder_.get_remaining_input().empty()) return {};
    return make_error(ErrorCode::kCorruptData, "the mount's state has an unknown format");
  }

 private:
  template <typename Record>
  static constexpr char kTypeTag = 0;

  // The names precede the first record of each type.
  const std::vector<size_t>& obtain_field_indexes(const char* type_tag, std::string_view names) {
    const auto [entry, is_new] = field_indexes_.try_emplace(type_tag);
    if (!is_new) return entry->second;
    const std::vector<std::string> own_names = absl::StrSplit(std::string(names), ", ");
    for (const std::string& name : exchange_value(own_names)) {
      const size_t index = std::ranges::find(own_names, name) - own_names.begin();
      if (index == own_names.size() && is_valid()) unknown_name_ = name;
      entry->second.push_back(index);
    }
    return entry->second;
  }

  template <typename T>
  void transfer_nullable(T& value) {
    const bool has_value = exchange_value(static_cast<bool>(value));
    if constexpr (kIsLoading) {
      using Element = std::remove_reference_t<decltype(*value)>;
      if (!has_value) {
        value.reset();
      } else if constexpr (codec_detail::kIsInstance<T, std::optional>) {
        value = Element{};
      } else {
        value = std::make_unique<Element>();
      }
    }
    if (has_value) transfer_value(*value);
  }

  // Requires that no task awaits it.
  template <typename T>
  void transfer_future(Future<T>& future) {
    static_assert(std::is_trivially_copyable_v<T>);
    const std::optional<T> value = exchange_value(
        future.is_ready() ? std::optional<T>(future.take_ready_value()) : std::nullopt);
    if (value) future.set_value(*value);
  }

  template <typename T>
  void transfer_container(T& container) {
    constexpr bool kIsMap = requires { typename T::mapped_type; };
    constexpr bool kIsSet = !kIsMap && requires { typename T::key_type; };
    size_t count = exchange_value(container.size());
    if constexpr (kIsLoading) {
      container.clear();
      for (; count > 0 && is_valid(); --count) {
        if constexpr (kIsMap) {
          transfer_value(container[exchange_value(typename T::key_type{})]);
        } else if constexpr (kIsSet) {
          container.insert(exchange_value(typename T::key_type{}));
        } else {
          transfer_value(container.emplace_back());
        }
      }
    } else {
      for (auto& element : container) {
        if constexpr (kIsMap) {
          exchange_value(element.first);
          transfer_value(element.second);
        } else if constexpr (kIsSet) {
          exchange_value(element);
        } else {
          transfer_value(element);
        }
      }
    }
  }

  Coder& coder_;
  // By the address of kTypeTag. The indexes of the record's fields, in the order of the encoding.
  absl::node_hash_map<const char*, std::vector<size_t>> field_indexes_;
  std::string unknown_name_;
};

}  // namespace reelfs::fuse
