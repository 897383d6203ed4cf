// The kernel opens the inode that its lookup has found. If another client replaces that name in
// between, and the file keeps a link outside the export, the servers refuse the open. The kernel
// repeats the call only once, so the lookup of that attempt obtains an open token, which admits the
// open whatever happens to the name. The same holds for a call that uses attributes.
#pragma once

#include "fuse/kernel/request.h"

namespace reelfs::fuse {

// False for a directory, and in a snapshot.
[[nodiscard]] bool is_file_below_export(const Request& request, KernelNodeId id);

// `found` is the result of a lookup of `name`. Returns that of a later one if the caller is
// repeating such a call, and the file has left the export meanwhile.
Task<Result<Attributes>> admit_repeated_open(Request& request, const KernelName& name,
                                             Result<Attributes> found);

// Opens the file `id` for the kernel's request.
Task<Result<std::unique_ptr<client::OpenFile>>> open_found_file(Request& request, KernelNodeId id,
                                                                Credentials credentials,
                                                                client::OpenOptions options);

// The kernel opens a special file with only a getattr, for its permission check. If the caller of
// the getattr of `id` may be in such an open, this replaces the node's KernelNode::open_proof.
Task<> record_special_file_open(Request& request, KernelNodeId id);

// Returns a token that admits the request for the attributes of `id` outside the export: that of
// the repeated call's lookup, or that of an open special file. It has the rights `access_mask`.
Task<std::optional<OpenToken>> take_open_proof(Request& request, KernelNodeId id,
                                               uint8_t access_mask = 0);

// Must follow a kStaleInode for the attributes of `id`. A truncation needs `access_mask`.
Task<> begin_attribute_retry(Request& request, KernelNodeId id, uint8_t access_mask);

// Returns the result of `call`, which is the request for the attributes of `id`.
template <typename Response>
Task<Result<Response>> await_attribute_call(Request& request, KernelNodeId id,
                                            Task<Result<Response>> call, uint8_t access_mask = 0) {
  Result<Response> response = co_await call;
  if (has_error(response, ErrorCode::kStaleInode))
    co_await begin_attribute_retry(request, id, access_mask);
  co_return response;
}

}  // namespace reelfs::fuse
