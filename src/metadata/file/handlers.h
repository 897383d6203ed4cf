#pragma once

namespace reelfs::metadata {
class MetadataService;
}

namespace reelfs::metadata::file {

// Registers the operations on content, locks and extended attributes.
void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::file
