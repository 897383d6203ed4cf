// The steps of an UploadRequest, and of the commit of its receipt. See
// journal/performance/large-frames.md.
#pragma once

#include <string>

#include "gateway/data/pending_writes.h"
#include "metadata/content/extents.h"
#include "protocol/data_operations.h"

namespace reelfs::gateway {

// Returns ClusterFeatures::upload_size.
[[nodiscard]] uint32_t select_upload_size(const ClusterMap& map);
Status check_upload(const UploadRequest& request);
// Writes the chunks of a checked request, which must outlive the task.
Task<Result<metadata::file::ExtentList>> store_upload(PendingWrites& writes,
                                                      const UploadRequest& request);
[[nodiscard]] std::string issue_upload_receipt(const ClusterMap& map, SessionId session,
                                               InodeId inode,
                                               const metadata::file::ExtentList& extents);
// Returns the extents of request.upload_receipts, in their order.
Result<std::vector<metadata::file::Extent>> verify_upload_receipts(const ClusterMap& map,
                                                                   const WriteRequest& request);

}  // namespace reelfs::gateway
