#pragma once

#include <span>

#include "chunk/messages.h"
#include "chunk/peers.h"

namespace reelfs::chunk {

// Sends `chunks` to `target` in messages of bounded size.
inline void send_garbage_hints_to_target(const Peers& peers, StorageTarget target,
                                         std::span<const ChunkReference> chunks) {
  while (!chunks.empty()) {
    const auto page = chunks.first(std::min(chunks.size(), kMaximumListLength));
    peers.get_maintenance_channel(target.node)
        .send_message(GarbageHintMessage{{page.begin(), page.end()}, target.disk});
    chunks = chunks.subspan(page.size());
  }
}

}  // namespace reelfs::chunk
