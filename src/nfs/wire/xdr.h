// XDR (RFC 4506), derived from C++ types for both directions.
//
// Supported types: 32-bit and 64-bit integers, bool, enums of 32 bits, StrongId, std::string_view
// (variable-length opaque data), std::array<char, N> (fixed-length opaque data), std::optional (an
// array of at most one element), std::vector, and aggregates of these. A union is a type with the
// member `template <typename Coder> void transfer_fields(Coder& coder)`, which passes its fields to
// coder.transfer_values in order. Types may not be recursive, which bounds the decoder's depth.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/codec.h"

namespace reelfs::nfs {

inline constexpr size_t kXdrUnitSize = 4;

constexpr size_t get_xdr_padding(size_t size) { return (0 - size) % kXdrUnitSize; }

// Appends encoded values to a string.
class XdrEncoder {
 public:
  static constexpr bool kIsDecoder = false;

  explicit XdrEncoder(std::string& output) : output_(output) {}

  [[nodiscard]] size_t get_size() const { return output_.size(); }
  void reserve_space(size_t added_size) { output_.reserve(output_.size() + added_size); }
  void truncate_output(size_t size) { output_.resize(size); }

  template <typename... Values>
  void write_values(const Values&... values) {
    (write_value(values), ...);
  }
  // Writes a 32-bit placeholder, and returns its offset for replace_integer.
  size_t reserve_integer() {
    write_value(uint32_t{0});
    return output_.size() - kXdrUnitSize;
  }
  void replace_integer(size_t offset, uint32_t value) {
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&output_[offset]), value);
  }
  // Completes variable-length opaque data whose length was reserved at `offset`.
  void finish_opaque(size_t offset) {
    replace_integer(offset, output_.size() - offset - kXdrUnitSize);
  }
  void write_fixed_opaque(std::string_view bytes) {
    output_.append(bytes).append(get_xdr_padding(bytes.size()), '\0');
  }

  // These two serve transfer_fields.
  template <typename... Values>
  void transfer_values(const Values&... values) {
    write_values(values...);
  }
  static void require_condition(bool /*condition*/) {}

 private:
  template <typename T>
  void write_value(const T& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_enum_v<T> || std::is_same_v<T, bool>) {
      write_value(static_cast<uint32_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
      static_assert(sizeof(T) >= kXdrUnitSize);
      const T big_endian = boost::endian::native_to_big(value);
      output_.append(reinterpret_cast<const char*>(&big_endian), sizeof(T));
    } else if constexpr (kIsInstance<T, StrongId>) {
      write_value(value.value);
    } else if constexpr (std::is_same_v<T, std::string_view> || std::is_same_v<T, std::string>) {
      write_value(static_cast<uint32_t>(value.size()));
      write_fixed_opaque(value);
    } else if constexpr (codec_detail::kIsArray<T>) {
      write_fixed_opaque({value.data(), value.size()});
    } else if constexpr (kIsInstance<T, std::optional>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (kIsInstance<T, std::vector>) {
      write_value(static_cast<uint32_t>(value.size()));
      for (const auto& element : value) write_value(element);
    } else if constexpr (requires(T copy) { copy.transfer_fields(*this); }) {
      T(value).transfer_fields(*this);
    } else {
      boost::pfr::for_each_field(value, [&](const auto& field) { write_value(field); });
    }
  }

  std::string& output_;
};

// Reads values from untrusted input. Decoded string views point into the input. After a failure,
// is_valid() is false and further reads produce empty values.
class XdrDecoder {
 public:
  static constexpr bool kIsDecoder = true;
  // The elements of all vectors of one input.
  static constexpr size_t kMaximumElementCount = 4096;

  explicit XdrDecoder(std::string_view input) : input_(input) {}

  [[nodiscard]] bool is_valid() const { return is_valid_; }
  [[nodiscard]] std::string_view get_remaining_input() const { return input_; }

  template <typename T>
  T read_value() {
    T value{};
    read_into(value);
    return value;
  }
  template <typename... Values>
  void transfer_values(Values&... values) {
    (read_into(values), ...);
  }
  // Makes the input invalid unless `condition` is true.
  void require_condition(bool condition) {
    if (condition) return;
    is_valid_ = false;
    input_ = {};
  }

 private:
  std::string_view read_fixed_opaque(size_t size) {
    const size_t padded_size = size + get_xdr_padding(size);
    require_condition(padded_size <= input_.size());
    if (!is_valid_) return {};
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(padded_size);
    return bytes;
  }

  template <typename T>
  void read_into(T& value) {
    using codec_detail::kIsInstance;
    if constexpr (std::is_same_v<T, bool>) {
      const auto integer = read_value<uint32_t>();
      require_condition(integer <= 1);
      value = integer == 1;
    } else if constexpr (std::is_enum_v<T>) {
      static_assert(sizeof(T) == kXdrUnitSize);
      value = static_cast<T>(read_value<uint32_t>());
    } else if constexpr (std::is_integral_v<T>) {
      static_assert(sizeof(T) >= kXdrUnitSize);
      value = 0;
      read_fixed_opaque(sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
      boost::endian::big_to_native_inplace(value);
    } else if constexpr (kIsInstance<T, StrongId>) {
      read_into(value.value);
    } else if constexpr (std::is_same_v<T, std::string_view> || std::is_same_v<T, std::string>) {
      value = read_fixed_opaque(read_value<uint32_t>());
    } else if constexpr (codec_detail::kIsArray<T>) {
      read_fixed_opaque(value.size()).copy(value.data(), value.size());
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (read_value<bool>()) value = read_value<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::vector>) {
      auto count = read_value<uint32_t>();
      element_count_ += count;
      require_condition(element_count_ <= kMaximumElementCount);
      value.clear();
      for (; count > 0 && is_valid_; --count) value.push_back(read_value<typename T::value_type>());
    } else if constexpr (requires { value.transfer_fields(*this); }) {
      value.transfer_fields(*this);
    } else {
      boost::pfr::for_each_field(value, [&](auto& field) { read_into(field); });
    }
  }

  std::string_view input_;
  size_t element_count_ = 0;
  bool is_valid_ = true;
};

template <typename... Values>
std::string encode_xdr(const Values&... values) {
  std::string output;
  XdrEncoder(output).write_values(values...);
  return output;
}

}  // namespace reelfs::nfs
