// The binary encoding of messages and stored rows, derived from C++ types by Boost.PFR.
//
// Supported types: integers, bool, double, enums, StrongId, chrono types, std::string, Bytes,
// std::array, std::vector, std::map, std::pair, std::optional, std::variant, Result, and aggregates
// of these without base classes. Integers are varints. An aggregate starts with its field count,
// and fields that the input lacks keep their defaults. Trailing fields that have their defaults are
// omitted, so an older decoder accepts an aggregate until an appended field gets another value. A
// format therefore evolves by appending fields and variant alternatives, and a default never
// changes. Types may not be recursive, which bounds the decoder's depth.
//
// An aggregate whose encoded bytes other releases compare defines kMinimumEncodedFieldCount.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/spliced_string.h"

namespace reelfs {
namespace codec_detail {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
inline constexpr bool kIsArray = false;
template <typename Element, size_t kSize>
inline constexpr bool kIsArray<std::array<Element, kSize>> = true;

// True only if `value` equals `initial`. Containers that are not empty count as different.
template <typename T>
bool has_initial_value(const T& value, const T& initial) {
  if constexpr (std::is_same_v<T, double>) {
    return std::bit_cast<uint64_t>(value) == std::bit_cast<uint64_t>(initial);
  } else if constexpr (kIsArray<T>) {
    return std::ranges::equal(value, initial, has_initial_value<typename T::value_type>);
  } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes> ||
                       kIsInstance<T, std::vector> || kIsInstance<T, std::map>) {
    return value.empty() && initial.empty();
  } else if constexpr (kIsInstance<T, std::pair>) {
    return has_initial_value(value.first, initial.first) &&
           has_initial_value(value.second, initial.second);
  } else if constexpr (kIsInstance<T, std::optional>) {
    return !value.has_value() && !initial.has_value();
  } else if constexpr (kIsInstance<T, std::variant>) {
    return value.index() == 0 && initial.index() == 0 &&
           has_initial_value(std::get<0>(value), std::get<0>(initial));
  } else if constexpr (kIsInstance<T, tl::expected>) {
    return false;
  } else if constexpr (std::is_aggregate_v<T>) {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return (
          has_initial_value(boost::pfr::get<kIndexes>(value), boost::pfr::get<kIndexes>(initial)) &&
          ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    return value == initial;
  }
}

}  // namespace codec_detail

// Appends encoded values to a string.
class Encoder {
 public:
  explicit Encoder(std::string& output) : output_(output) {}
  // The first large Bytes value is spliced in, not copied.
  explicit Encoder(SplicedString& output) : output_(output.text), splice_target_(&output) {}

  void write_varint(uint64_t value) {
    if (value < 0x80) {
      output_.push_back(static_cast<char>(value));
    } else {
      write_long_varint(value);
    }
  }
  void write_string(std::string_view value) {
    write_varint(value.size());
    // Without spare capacity, the field after a large value would reallocate and copy that value.
    if (value.size() > output_.capacity())
      output_.reserve(output_.size() + value.size() + kSpareBytes);
    output_.append(value);
  }

  template <typename T>
  void write_value(const T& value) {
    write_value(value, T{});
  }

 private:
  static constexpr size_t kSpareBytes = 128;
  static constexpr size_t kMinimumSplicedSize = size_t{32} << 10;

  // `initial` is the value into which the decoder reads, which an enclosing aggregate may specify.
  template <typename T>
  void write_value(const T& value, const T& initial) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      write_value(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_same_v<T, double>) {
      write_varint(std::bit_cast<uint64_t>(value));
    } else if constexpr (std::is_same_v<T, __int128_t>) {
      write_wide_integer(value);
    } else if constexpr (std::is_unsigned_v<T>) {
      write_varint(value);
    } else if constexpr (std::is_integral_v<T>) {
      const auto wide = static_cast<int64_t>(value);
      write_varint((static_cast<uint64_t>(wide) << 1) ^ static_cast<uint64_t>(wide >> 63));
    } else if constexpr (kIsInstance<T, StrongId>) {
      write_varint(value.value);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      write_value(value.count());
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      write_value(value.time_since_epoch());
    } else if constexpr (std::is_same_v<T, std::string>) {
      write_string(value);
    } else if constexpr (std::is_same_v<T, Bytes>) {
      write_bytes(value);
    } else if constexpr (codec_detail::kIsArray<T>) {
      for (size_t index = 0; index < value.size(); ++index)
        write_value(value[index], initial[index]);
    } else if constexpr (kIsInstance<T, std::vector> || kIsInstance<T, std::map>) {
      write_varint(value.size());
      for (const auto& element : value) write_value(element);
    } else if constexpr (kIsInstance<T, std::pair>) {
      write_value(value.first, initial.first);
      write_value(value.second, initial.second);
    } else if constexpr (kIsInstance<T, std::optional>) {
      write_value(value.has_value());
      if (value.has_value()) write_value(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      write_varint(value.index());
      std::visit([&](const auto& alternative) { write_value(alternative); }, value);
    } else if constexpr (kIsInstance<T, tl::expected>) {
      write_value(value.has_value());
      if (!value.has_value()) {
        write_value(value.error());
      } else if constexpr (!std::is_void_v<typename T::value_type>) {
        write_value(*value);
      }
    } else {
      write_fields(value, initial, std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    }
  }
  template <typename T, size_t... kIndexes>
  void write_fields(const T& value, const T& initial,
                    std::index_sequence<kIndexes...> /*indexes*/) {
    using boost::pfr::get;
    size_t field_count = 0;
    // From the last field, so that most aggregates need one comparison.
    [[maybe_unused]] constexpr size_t kLastIndex = sizeof...(kIndexes) - 1;
    static_cast<void>(((!codec_detail::has_initial_value(get<kLastIndex - kIndexes>(value),
                                                         get<kLastIndex - kIndexes>(initial)) &&
                        (field_count = kLastIndex - kIndexes + 1, true)) ||
                       ...));
    if constexpr (requires { T::kMinimumEncodedFieldCount; }) {
      field_count = std::max(field_count, T::kMinimumEncodedFieldCount);
    }
    write_varint(field_count);
    ((kIndexes < field_count ? write_value(get<kIndexes>(value), get<kIndexes>(initial)) : void()),
     ...);
  }
  void write_long_varint(uint64_t value);
  void write_wide_integer(__int128_t value);
  void write_bytes(const Bytes& value) {
    if (splice_target_ == nullptr || value.size() < kMinimumSplicedSize) {
      write_string(value.get_view());
      return;
    }
    write_varint(value.size());
    splice_target_->splice_offset = output_.size();
    std::exchange(splice_target_, nullptr)->spliced = value;
  }

  std::string& output_;
  SplicedString* splice_target_ = nullptr;
};

// Reads encoded values from untrusted input. After a failure, is_valid() is false and further
// reads produce empty values.
class Decoder {
 public:
  // Decoded Bytes values are copies.
  explicit Decoder(std::string_view input) : input_(input) {}
  // Decoded Bytes values share the storage of `input`, which must outlive the decoder.
  explicit Decoder(const Bytes& input) : input_(input.get_view()), owner_(&input) {}

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] std::string_view get_remaining_input() const { return input_; }

  uint64_t read_varint(uint64_t maximum = std::numeric_limits<uint64_t>::max()) {
    if (input_.empty() || static_cast<uint8_t>(input_.front()) >= 0x80) {
      return read_long_varint(maximum);
    }
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value <= maximum ? value : mark_invalid();
  }
  std::string_view read_string() {
    const size_t length = read_length();
    const std::string_view content = input_.substr(0, length);
    input_.remove_prefix(length);
    return content;
  }

  template <typename T>
  void read_value(T& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_new_value<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(read_varint());
    } else if constexpr (std::is_same_v<T, __int128_t>) {
      value = read_wide_integer();
    } else if constexpr (std::is_unsigned_v<T>) {
      value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t zigzag = read_varint(std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>((zigzag >> 1) ^ (0 - (zigzag & 1)));
    } else if constexpr (kIsInstance<T, StrongId>) {
      read_value(value.value);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(read_new_value<typename T::rep>());
    } else if constexpr (kIsInstance<T, std::chrono::time_point>) {
      value = T(read_new_value<typename T::duration>());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = read_string();
    } else if constexpr (std::is_same_v<T, Bytes>) {
      value = read_bytes();
    } else if constexpr (codec_detail::kIsArray<T>) {
      for (auto& element : value) read_value(element);
    } else if constexpr (kIsInstance<T, std::vector>) {
      read_vector(value);
    } else if constexpr (kIsInstance<T, std::map>) {
      value.clear();
      for (size_t count = read_length(); count > 0 && is_valid_; --count) {
        read_value(value[read_new_value<typename T::key_type>()]);
      }
    } else if constexpr (kIsInstance<T, std::pair>) {
      read_value(value.first);
      read_value(value.second);
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read_new_value<bool>()) value = read_new_value<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::variant>) {
      read_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsInstance<T, tl::expected>) {
      value = T();
      if (!read_new_value<bool>()) {
        value = make_error(read_new_value<Error>());
      } else if constexpr (!std::is_void_v<typename T::value_type>) {
        read_value(*value);
      }
    } else {
      const uint64_t field_count = read_varint(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index < field_count) read_value(field);
      });
    }
  }

  template <typename T>
  T read_new_value() {
    T value{};
    read_value(value);
    return value;
  }

 private:
  // Limits the memory that the vectors of one input may occupy.
  static constexpr size_t kMaximumVectorBytes = size_t{256} << 20;

  uint64_t mark_invalid() {
    is_valid_ = false;
    input_ = {};
    return 0;
  }
  uint64_t read_long_varint(uint64_t maximum);
  __int128_t read_wide_integer();
  // Every element occupies at least one byte, so a length cannot exceed the remaining input.
  size_t read_length() {
    const uint64_t length = read_varint();
    return length <= input_.size() ? length : mark_invalid();
  }
  Bytes read_bytes() {
    const std::string_view content = read_string();
    if (owner_ == nullptr || content.empty()) return Bytes::copy_from(content);
    return owner_->get_slice(content.data() - owner_->data(), content.size());
  }
  template <typename Element>
  void read_vector(std::vector<Element>& elements) {
    size_t count = read_length();
    vector_bytes_ += count * sizeof(Element);
    if (vector_bytes_ > kMaximumVectorBytes) count = mark_invalid();
    elements.clear();
    elements.reserve(count);
    for (; count > 0 && is_valid_; --count) elements.push_back(read_new_value<Element>());
  }
  template <typename Variant, size_t... kIndexes>
  void read_variant(Variant& value, std::index_sequence<kIndexes...> /*indexes*/) {
    const uint64_t index = read_varint(sizeof...(kIndexes) - 1);
    ((index == kIndexes ? read_value(value.template emplace<kIndexes>()) : void()), ...);
  }

  std::string_view input_;
  const Bytes* owner_ = nullptr;
  size_t vector_bytes_ = 0;
  bool is_valid_ = true;
};

template <typename T>
std::string encode_value(const T& value) {
  std::string output;
  output.reserve(std::min<size_t>(sizeof(T), 256));
  Encoder(output).write_value(value);
  return output;
}

// Decodes all of `input`, which is a Bytes or convertible to std::string_view.
template <typename T, typename Input>
Result<T> decode_value(const Input& input) {
  Decoder decoder(input);
  T value = decoder.read_new_value<T>();
  if (!decoder.is_valid() || !decoder.get_remaining_input().empty()) {
    return make_error(ErrorCode::kCorruptData, "malformed input, or input of a newer format");
  }
  return Result<T>(tl::in_place, std::move(value));
}

}  // namespace reelfs
