#include "unit/runtime/real/fake_name_service.h"

#include <dlfcn.h>
#include <netdb.h>

#include <condition_variable>
#include <mutex>

namespace reelfs {
namespace {

struct {
  std::mutex mutex;
  std::condition_variable limit_changed;
  std::vector<std::string> ip_addresses;
  std::optional<size_t> allowed_lookup_count;
  size_t pending_lookup_count = 0;
} name_service;

std::vector<std::string> wait_for_name_service() {
  std::unique_lock lock(name_service.mutex);
  ++name_service.pending_lookup_count;
  name_service.limit_changed.wait(lock, [] { return name_service.allowed_lookup_count != 0; });
  if (name_service.allowed_lookup_count) --*name_service.allowed_lookup_count;
  --name_service.pending_lookup_count;
  return name_service.ip_addresses;
}

}  // namespace

FakeNameService::FakeNameService() { set_addresses({"127.0.0.1"}); }

FakeNameService::~FakeNameService() { allow_lookups(std::nullopt); }

void FakeNameService::set_addresses(std::vector<std::string> ip_addresses) {
  const std::scoped_lock lock(name_service.mutex);
  name_service.ip_addresses = std::move(ip_addresses);
}

void FakeNameService::allow_lookups(std::optional<size_t> lookup_count) {
  const std::scoped_lock lock(name_service.mutex);
  name_service.allowed_lookup_count = lookup_count;
  name_service.limit_changed.notify_all();
}

size_t FakeNameService::get_pending_lookup_count() {
  const std::scoped_lock lock(name_service.mutex);
  return name_service.pending_lookup_count;
}

}  // namespace reelfs

extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** matches) {
  const auto real_function =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (!std::string_view(host).ends_with(".test") || (hints->ai_flags & AI_NUMERICHOST) != 0)
    return real_function(host, service, hints, matches);
  int error = EAI_AGAIN;
  for (const std::string& ip_address : reelfs::wait_for_name_service()) {
    error = real_function(ip_address.c_str(), service, hints, matches);
    matches = &(*matches)->ai_next;
  }
  return error;
}
