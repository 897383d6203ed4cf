#include "client/directory_reader.h"

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr uint32_t kForcedEntryLimit = 2;

}  // namespace

DirectoryReader::DirectoryReader(Session& session, Credentials credentials, InodeId directory,
                                 bool with_attributes)
    : session_(&session),
      request_{.credentials = std::move(credentials),
               .directory = directory,
               .with_attributes = with_attributes} {}

Task<Result<std::span<const DirectoryEntry>>> DirectoryReader::read_next_entries() {
  if (has_page_ && is_last_page_) co_return std::span<const DirectoryEntry>();
  co_return co_await read_entries_after(end_cookie_);
}

Task<Result<std::span<const DirectoryEntry>>> DirectoryReader::read_entries_after(
    DirectoryCookie cookie) {
  if (!has_page_ || cookie == DirectoryCookie() || cookie < request_.cookie ||
      cookie > end_cookie_) {
    has_page_ = false;
    returned_links_.clear_links();
    CO_RETURN_IF_ERROR(co_await fetch_page(cookie));
    request_.cookie = cookie;
  }
  while (true) {
    const auto first_entry =
        std::ranges::upper_bound(entries_, cookie, {}, &DirectoryEntry::cookie);
    if (first_entry != entries_.end()) {
      co_return std::span<const DirectoryEntry>(first_entry, entries_.end());
    }
    if (is_last_page_) {
      // Programs keep the descriptor of a directory that they have listed.
      entries_ = std::vector<DirectoryEntry>();
      returned_links_.clear_links();
      request_.cookie = cookie;
      co_return std::span<const DirectoryEntry>();
    }
    CO_RETURN_IF_ERROR(co_await fetch_page(end_cookie_));
    request_.cookie = cookie;
  }
}

Task<Status> DirectoryReader::fetch_page(DirectoryCookie cookie) {
  ReadDirectoryRequest request = request_;
  request.cookie = cookie;
  if (should_force_path("client.small_directory_page")) request.entry_limit = kForcedEntryLimit;
  CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page,
                      co_await session_->read_directory(std::move(request)));
  has_page_ = true;
  is_last_page_ = page.is_last_page;
  end_cookie_ = page.entries.empty() ? cookie : page.entries.back().cookie;
  entries_.clear();
  for (DirectoryEntry& entry : page.entries) {
    if (returned_links_.insert_link(entry.inode, entry.link) || has_replacement_flag(entry.link)) {
      entries_.push_back(std::move(entry));
    } else {
      record_coverage("client.renamed_entry_listed_again");
    }
  }
  co_return Status();
}

Task<Result<std::vector<DirectoryEntry>>> list_directory(Session& session, Credentials credentials,
                                                         InodeId directory, bool with_attributes) {
  DirectoryReader reader(session, std::move(credentials), directory, with_attributes);
  std::vector<DirectoryEntry> entries;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await reader.read_next_entries());
    if (page.empty()) co_return entries;
    entries.insert(entries.end(), page.begin(), page.end());
  }
}

}  // namespace reelfs::client
