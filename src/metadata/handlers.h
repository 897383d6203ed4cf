#pragma once

namespace reelfs::metadata {

class MetadataService;

// Registers the handler of every request to a metadata shard.
void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata
