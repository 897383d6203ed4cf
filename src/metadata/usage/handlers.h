#pragma once

#include "metadata/service.h"

namespace reelfs::metadata::usage {

void register_handlers(MetadataService& service);

}  // namespace reelfs::metadata::usage
