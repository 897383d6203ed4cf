#include "client/path.h"

#include <algorithm>
#include <vector>

namespace reelfs::client {
namespace {

// The limit of Linux.
constexpr size_t kMaximumSymlinkCount = 40;

// Pushes the components of `path` so that the first is at the back of `stack`.
void push_components(std::string_view path, std::vector<std::string>& stack) {
  while (!path.empty()) {
    const size_t separator = path.rfind('/');
    const size_t name_start = separator == std::string_view::npos ? 0 : separator + 1;
    const std::string_view name = path.substr(name_start);
    if (!name.empty() && name != ".") stack.emplace_back(name);
    path = path.substr(0, name_start == 0 ? 0 : separator);
  }
}

Task<Result<InodeId>> get_parent_directory(Session& session, InodeId directory) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await session.get_attributes(directory));
  if (attributes.type != FileType::kDirectory) co_return make_error(ErrorCode::kNotDirectory);
  co_return attributes.parent;
}

struct WalkResult {
  InodeId inode;
  // Set if the last step was a lookup.
  std::optional<Attributes> attributes;
};

Task<Result<WalkResult>> walk_path(Session& session, const Credentials& credentials,
                                   std::string_view path, InodeId start) {
  WalkResult current{path.starts_with('/') ? kRootInode : start};
  std::vector<std::string> stack;
  push_components(path, stack);
  size_t symlink_count = 0;
  while (!stack.empty()) {
    if (current.attributes && current.attributes->type != FileType::kDirectory) {
      co_return make_error(ErrorCode::kNotDirectory);
    }
    std::string name = std::move(stack.back());
    stack.pop_back();
    if (name == "..") {
      CO_ASSIGN_OR_RETURN(current.inode, co_await get_parent_directory(session, current.inode));
      current.attributes.reset();
      continue;
    }
    const LookupDetail detail =
        stack.empty() ? LookupDetail::kCurrentAttributes : LookupDetail::kDirectoryIdentity;
    auto attributes =
        co_await session.lookup_entry(credentials, {current.inode, std::move(name)}, detail);
    // A directory is empty when it is removed, so the name did not exist at that instant.
    if (has_error(attributes, ErrorCode::kStaleInode)) co_return make_error(ErrorCode::kNotFound);
    if (!attributes) co_return make_error(std::move(attributes.error()));
    if (attributes->type != FileType::kSymlink) {
      current = {attributes->inode, *attributes};
      continue;
    }
    if (++symlink_count > kMaximumSymlinkCount) {
      co_return make_error(ErrorCode::kInvalidArgument, "path {} has more than {} symbolic links",
                           path, kMaximumSymlinkCount);
    }
    CO_ASSIGN_OR_RETURN(const std::string target, co_await session.read_symlink(attributes->inode));
    if (target.starts_with('/')) current = {kRootInode};
    push_components(target, stack);
  }
  co_return current;
}

}  // namespace

Task<Result<Attributes>> resolve_path(Session& session, Credentials credentials, std::string path,
                                      InodeId start) {
  CO_ASSIGN_OR_RETURN(const WalkResult end, co_await walk_path(session, credentials, path, start));
  if (end.attributes) co_return *end.attributes;
  co_return co_await session.get_attributes(end.inode);
}

Task<Result<InodeId>> create_directories(Session& session, Credentials credentials,
                                         std::string path, InodeId start) {
  InodeId directory = path.starts_with('/') ? kRootInode : start;
  std::vector<std::string> stack;
  push_components(path, stack);
  for (; !stack.empty(); stack.pop_back()) {
    const std::string& name = stack.back();
    auto attributes = co_await resolve_path(session, credentials, name, directory);
    if (has_error(attributes, ErrorCode::kNotFound)) {
      attributes = co_await session.create_directory(credentials, {directory, name});
    }
    if (has_error(attributes, ErrorCode::kAlreadyExists)) {
      attributes = co_await resolve_path(session, credentials, name, directory);
    }
    if (!attributes) co_return make_error(std::move(attributes.error()));
    if (attributes->type != FileType::kDirectory) co_return make_error(ErrorCode::kNotDirectory);
    directory = attributes->inode;
  }
  co_return directory;
}

Task<Result<std::unique_ptr<OpenFile>>> open_path(Session& session, Credentials credentials,
                                                  std::string path, OpenOptions options,
                                                  InodeId start) {
  while (true) {
    options.round_count_before_lookup = session.get_round_count();
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await resolve_path(session, credentials, path, start));
    auto file = co_await session.open_file(credentials, attributes.inode, options);
    if (!has_error(file, ErrorCode::kStaleInode)) co_return file;
  }
}

}  // namespace reelfs::client
