#include "client/session/fence_table.h"

#include "base/codec.h"

namespace reelfs::client {

void FenceTable::add_fence(const RequestId& id, const FenceRequest& request) {
  const std::string content = encode_value(request);
  // The nodes refuse such a name.
  if (content.size() > kEntryCapacity) return;
  Entry& entry = entries_.at(id.slot.value);
  entry.size = 0;
  entry.session = id.session;
  entry.sequence = id.sequence;
  std::ranges::copy(content, entry.content.begin());
  entry.size = content.size();
}

void FenceTable::remove_fence(const RequestId& id) {
  Entry& entry = entries_.at(id.slot.value);
  if (entry.session == id.session && entry.sequence == id.sequence) entry.size = 0;
}

Result<std::vector<FenceRequest>> FenceTable::list_fences() const {
  std::vector<FenceRequest> requests;
  for (const Entry& entry : entries_) {
    if (entry.size == 0) continue;
    ASSIGN_OR_RETURN(FenceRequest request, decode_value<FenceRequest>(
                                               std::string_view(entry.content.data(), entry.size)));
    requests.push_back(std::move(request));
  }
  return requests;
}

}  // namespace reelfs::client
