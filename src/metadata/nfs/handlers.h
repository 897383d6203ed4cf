#pragma once

namespace reelfs::metadata {
class MetadataService;
}

namespace reelfs::metadata::nfs {

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::nfs
