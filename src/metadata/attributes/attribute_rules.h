// Linux's rules for access to content and for changes of attributes. No I/O.
#pragma once

#include <optional>

#include "metadata/inode_row.h"
#include "protocol/inode_operations.h"

namespace reelfs::metadata::file {

// Checks a read (kAccessRead) or a write (kAccessWrite). `token` has been verified.
Status check_data_access(const Credentials& credentials, const std::optional<OpenToken>& token,
                         const Permissions& permissions, uint8_t access);
// Updates the times, and clears the setuid and setgid bits unless the writer is root.
void record_content_change(InodeRow& row, const Credentials& writer, const ChangeContext& context);
// Checks all of `request` and applies it to `row`, except for storing the new size.
Status apply_attribute_changes(const SetAttributesRequest& request, const ChangeContext& context,
                               InodeRow& row);

}  // namespace reelfs::metadata::file
