#include "gateway/native/directory_name.h"

#include <algorithm>

namespace reelfs::gateway {

Task<Result<FindDirectoryNameResponse>> find_directory_name(Gateway& gateway,
                                                            FindDirectoryNameRequest request,
                                                            Attributes parent) {
  if (gateway.get_feature_version() < kFeatureVersion4)
    co_return make_error(ErrorCode::kNotSupported, "find_directory_name needs feature version 4");
  if (is_snapshot_inode(request.inode))
    co_return make_error(ErrorCode::kInvalidArgument, "inode {} is in a snapshot", request.inode);
  const Credentials root{kRootUser};
  if (request.cookie == DirectoryCookie() && check_name(request.expected_name)) {
    const Result<Attributes> found = co_await gateway.execute_request(
        LookupRequest{root, {parent.inode, request.expected_name}});
    if (found && found->inode == request.inode)
      co_return FindDirectoryNameResponse{parent, std::move(request.expected_name)};
  }
  CO_ASSIGN_OR_RETURN(
      const ReadDirectoryResponse page,
      co_await gateway.execute_request(ReadDirectoryRequest{root, parent.inode, request.cookie}));
  const auto entry = std::ranges::find(page.entries, request.inode, &DirectoryEntry::inode);
  if (entry != page.entries.end()) co_return FindDirectoryNameResponse{parent, entry->name};
  if (page.is_last_page || page.entries.empty()) co_return make_error(ErrorCode::kNotFound);
  co_return FindDirectoryNameResponse{.attributes = parent, .cookie = page.entries.back().cookie};
}

}  // namespace reelfs::gateway
