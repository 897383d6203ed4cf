#include "rpc/method_names.h"

#include <boost/core/demangle.hpp>
#include <cctype>
#include <map>
#include <mutex>

namespace reelfs::rpc {
namespace {

struct MethodTypes {
  std::mutex mutex;
  std::map<MethodId, const std::type_info*> types;
};

MethodTypes& get_method_types() {
  static MethodTypes method_types;
  return method_types;
}

}  // namespace

void record_method_type(MethodId method, const std::type_info& request_type) {
  MethodTypes& table = get_method_types();
  const std::lock_guard lock(table.mutex);
  table.types.try_emplace(method, &request_type);
}

std::optional<std::string> find_method_name(MethodId method) {
  MethodTypes& table = get_method_types();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.types.find(method);
  if (entry == table.types.end()) return std::nullopt;
  std::string type_name = boost::core::demangle(entry->second->name());
  type_name.erase(0, type_name.rfind(':') + 1);
  std::erase_if(type_name, [](char character) { return std::isalnum(character) == 0; });
  std::string name;
  for (const char character : type_name) {
    if (std::isupper(character) != 0 && !name.empty()) name += '_';
    name += static_cast<char>(std::tolower(character));
  }
  if (name.ends_with("_request") || name.ends_with("_message")) name.erase(name.rfind('_'));
  return name;
}

}  // namespace reelfs::rpc
