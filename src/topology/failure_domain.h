#pragma once

#include <cstdint>
#include <string_view>

namespace reelfs {

// A failure domain is "outer" or "outer/inner", such as a rack and one of its hosts.
inline constexpr char kDomainSeparator = '/';
enum class DomainLevel : uint8_t { kOuter, kInner };

// An empty name stands for a domain that no other node shares.
constexpr std::string_view get_domain_name(std::string_view failure_domain, DomainLevel level) {
  return level == DomainLevel::kOuter
             ? failure_domain.substr(0, failure_domain.find(kDomainSeparator))
             : failure_domain;
}

}  // namespace reelfs
