#pragma once

namespace reelfs::metadata {
class MetadataService;
}

namespace reelfs::metadata::session {

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::session
