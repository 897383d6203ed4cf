#include "nfs_client/kernel_cache.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "runtime/event_loop.h"

namespace reelfs::nfs_client {

Result<CacheOptions> parse_mount_options(std::string_view text) {
  CacheOptions options;
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ',');
  for (const std::string& word : words) {
    uint32_t seconds = 0;
    const auto parse_seconds = [&](std::string_view prefix) {
      return word.starts_with(prefix) && absl::SimpleAtoi(word.substr(prefix.size()), &seconds);
    };
    if (word == "lookupcache=none") {
      options.caches_names = false;
    } else if (parse_seconds("actimeo=")) {
      options.file_timeouts = options.directory_timeouts = {seconds * 1s, seconds * 1s};
    } else if (parse_seconds("acregmin=")) {
      options.file_timeouts.minimum = seconds * 1s;
    } else if (parse_seconds("acregmax=")) {
      options.file_timeouts.maximum = seconds * 1s;
    } else if (word != "defaults" && word != "vers=4.2") {
      return make_error(ErrorCode::kInvalidArgument,
                        "NFS mount option is '{}', expected defaults, vers=4.2, lookupcache=none, "
                        "actimeo=SECONDS, acregmin=SECONDS or acregmax=SECONDS",
                        word);
    }
  }
  return options;
}

void KernelCache::update_attributes(CachedInode& inode, const FileAttributes& attributes) const {
  const auto [minimum, maximum] = attributes.type == FileType::kDirectory
                                      ? options_.directory_timeouts
                                      : options_.file_timeouts;
  const TimePoint now = get_loop().get_time();
  if (!inode.validation_time) {
    inode.timeout = minimum;
  } else if (attributes.change_counter != inode.attributes.change_counter) {
    inode.invalidate_caches();
    inode.timeout = minimum;
  } else if (now >= *inode.validation_time + inode.timeout) {
    inode.timeout = std::min(2 * inode.timeout, maximum);
  }
  inode.attributes = attributes;
  inode.validation_time = now;
}

void KernelCache::apply_change(std::string_view directory, const nfs::ChangeInfo& change) {
  CachedInode& inode = get_inode(directory);
  if (!change.is_atomic || change.before != inode.attributes.change_counter) {
    inode.invalidate_caches();
    inode.timeout = options_.directory_timeouts.minimum;
  }
  inode.attributes.change_counter = change.after;
  inode.validation_time = get_loop().get_time();
}

void KernelCache::record_name(Entry entry, const Object& object) {
  CachedInode& directory = get_inode(entry.directory);
  directory.names[std::string(entry.name)] = {object.handle, directory.name_generation};
  if (!object.handle.empty()) update_attributes(get_inode(object.handle), object.attributes);
}

Task<Status> KernelCache::revalidate_attributes(std::string_view handle) {
  CachedInode& inode = get_inode(handle);
  if (inode.validation_time && get_loop().get_time() < *inode.validation_time + inode.timeout)
    co_return Status();
  CO_ASSIGN_OR_RETURN(const FileAttributes attributes,
                      co_await nfs_client::get_attributes(session_, handle));
  update_attributes(inode, attributes);
  co_return Status();
}

Task<Status> KernelCache::check_search_permission(std::string_view directory) {
  CachedInode& inode = get_inode(directory);
  if (inode.has_access) CO_RETURN_IF_ERROR(co_await revalidate_attributes(directory));
  if (inode.has_access) co_return Status();
  FileAttributes attributes = inode.attributes;
  CO_ASSIGN_OR_RETURN(attributes.change_counter, co_await query_access(session_, directory));
  // If the reply shows a change, the kernel uses the answer only once.
  inode.has_access = true;
  update_attributes(inode, attributes);
  co_return Status();
}

Task<Result<Object>> KernelCache::resolve_name(Entry entry) {
  const CachedInode& directory = get_inode(entry.directory);
  const auto found = directory.names.find(std::string(entry.name));
  if (options_.caches_names && found != directory.names.end() &&
      found->second.generation == directory.name_generation) {
    const CachedName name = found->second;
    CO_RETURN_IF_ERROR(co_await revalidate_attributes(entry.directory));
    if (name.generation == directory.name_generation) {
      if (name.handle.empty()) co_return make_error(ErrorCode::kNotFound);
      co_return Object{name.handle, get_inode(name.handle).attributes};
    }
  }
  Result<Object> object = co_await nfs_client::look_up_entry(session_, entry);
  if (object || has_error(object, ErrorCode::kNotFound))
    record_name(entry, object.value_or(Object()));
  co_return object;
}

Task<Result<Object>> KernelCache::look_up_entry(Entry entry) {
  CO_RETURN_IF_ERROR(co_await check_search_permission(entry.directory));
  co_return co_await resolve_name(entry);
}

Task<Result<FileAttributes>> KernelCache::get_attributes(std::string_view handle) {
  CO_RETURN_IF_ERROR(co_await revalidate_attributes(handle));
  co_return get_inode(handle).attributes;
}

Task<Result<OpenFile>> KernelCache::open_for_reading(Entry entry) {
  CO_RETURN_IF_ERROR(co_await check_search_permission(entry.directory));
  const auto& names = get_inode(entry.directory).names;
  const auto name = names.find(std::string(entry.name));
  OpenFile file;
  if (name != names.end() && !name->second.handle.empty()) {
    CO_ASSIGN_OR_RETURN(const Object object, co_await resolve_name(entry));
    CO_ASSIGN_OR_RETURN(file, co_await open_file(session_, object.handle, kNfsShareRead));
  } else {
    CO_ASSIGN_OR_RETURN(file, co_await open_entry(session_, entry, kNfsShareRead, "reader"));
  }
  record_name(entry, file.object);
  co_return file;
}

Task<Result<OpenFile>> KernelCache::create_file(Entry entry, uint16_t mode) {
  CO_RETURN_IF_ERROR(co_await check_search_permission(entry.directory));
  CO_ASSIGN_OR_RETURN(OpenFile file, co_await nfs_client::create_file(session_, entry, mode));
  record_name(entry, file.object);
  apply_change(entry.directory, file.directory_change);
  co_return file;
}

Task<Status> KernelCache::rename_entry(Entry source, Entry destination) {
  CO_RETURN_IF_ERROR(co_await check_search_permission(source.directory));
  CO_RETURN_IF_ERROR(co_await check_search_permission(destination.directory));
  CO_ASSIGN_OR_RETURN(const Object object, co_await resolve_name(source));
  nfs::RenameOperation::Response changes;
  CO_RETURN_IF_ERROR(co_await nfs_client::rename_entry(session_, source, destination, &changes));
  apply_change(source.directory, changes.source_change);
  if (destination.directory != source.directory)
    apply_change(destination.directory, changes.destination_change);
  get_inode(source.directory).names.erase(std::string(source.name));
  record_name(destination, object);
  get_inode(object.handle).validation_time.reset();
  co_return Status();
}

Task<Status> KernelCache::close_file(const OpenFile& file) {
  CO_RETURN_IF_ERROR(co_await revalidate_attributes(file.object.handle));
  FileAttributes attributes = file.object.attributes;
  CO_RETURN_IF_ERROR(co_await nfs_client::close_file(session_, file, &attributes));
  update_attributes(get_inode(file.object.handle), attributes);
  co_return Status();
}

}  // namespace reelfs::nfs_client
