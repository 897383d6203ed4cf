#pragma once

#include <span>

#include "chunk/messages.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

// Sends `chunks` to `node` in messages of bounded size.
inline void send_garbage_hints_to_node(const Peers& peers, NodeId node,
                                       std::span<const ChunkReference> chunks) {
  while (!chunks.empty()) {
    const auto page = chunks.first(std::min(chunks.size(), kMaximumListLength));
    peers.get_maintenance_channel(node).send_message(
        GarbageHintMessage{{page.begin(), page.end()}});
    chunks = chunks.subspan(page.size());
  }
}

}  // namespace reelfs::chunk
