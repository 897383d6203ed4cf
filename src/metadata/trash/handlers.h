#pragma once

#include "metadata/service.h"

namespace reelfs::metadata::trash {

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::trash
