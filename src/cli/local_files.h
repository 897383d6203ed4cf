// Small files and directories of the machine on which a command runs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/time.h"
#include "runtime/real/file_descriptor.h"

namespace reelfs::cli {

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kSecretFileMode = 0600;

Result<std::string> read_whole_file(const std::filesystem::path& path);
// Replaces `path` atomically and durably.
Status write_whole_file(const std::filesystem::path& path, std::string_view content, mode_t mode);
// Appends to an existing file. Concurrent calls do not overwrite each other.
Status append_to_file(const std::filesystem::path& path, std::string_view content);
// Also creates missing parents.
Status ensure_directory(const std::filesystem::path& path);
// Fails if `path` exists and is not a directory of this user that no other user can write.
Status ensure_private_directory(const std::filesystem::path& path);
[[nodiscard]] bool does_path_exist(const std::filesystem::path& path);
// Returns the absolute path without "." and ".." components or a final slash. Follows no link.
[[nodiscard]] std::string normalize_path(const std::filesystem::path& path);
// Succeeds if `path` does not exist.
Status remove_tree(const std::filesystem::path& path);
// Takes an exclusive lock that lasts while the descriptor is open, and leaves no file behind. Fails
// with kLockConflict if another process holds it for all of `timeout`.
Result<FileDescriptor> lock_directory(const std::filesystem::path& path, Duration timeout);

}  // namespace reelfs::cli
