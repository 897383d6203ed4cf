#pragma once

#include <optional>
#include <string>
#include <vector>

namespace reelfs {

// For its lifetime, answers this program's getaddrinfo calls for names that end in ".test".
class FakeNameService {
 public:
  FakeNameService();
  ~FakeNameService();
  FakeNameService(const FakeNameService&) = delete;
  FakeNameService& operator=(const FakeNameService&) = delete;

  // Without addresses, a lookup fails with EAI_AGAIN.
  static void set_addresses(std::vector<std::string> ip_addresses);
  // Lets `lookup_count` more lookups finish and blocks the others. std::nullopt blocks none.
  static void allow_lookups(std::optional<size_t> lookup_count);
  [[nodiscard]] static size_t get_pending_lookup_count();
};

}  // namespace reelfs
