#include "client/session/directory_reader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "runtime/test_hooks.h"

namespace reelfs::client {
namespace {

constexpr uint32_t kForcedEntryLimit = 2;
constexpr size_t kReadAheadDivisorAfterRelease = 4;
// Bounds the work for names that are exchanged again and again.
constexpr size_t kMaximumAdditionalRereadCount = 256;

// Entries that were read at different instants.
struct EntryBatch {
  [[nodiscard]] bool contains_link(const DirectoryEntry& entry) const {
    return indexes.contains({entry.inode, assign_replacement_flag(entry.link, false)}) ||
           earlier_links.contains_link(entry.inode, entry.link);
  }
  // Returns false if the link of `entry` has been listed and its name may be omitted.
  bool add_link(const DirectoryEntry& entry, size_t index) {
    const std::pair link(entry.inode, assign_replacement_flag(entry.link, false));
    if (!has_replacement_flag(entry.link) && contains_link(entry)) {
      record_coverage("client.renamed_entry_listed_again");
      return false;
    }
    const auto position = indexes.try_emplace(link, index).first;
    if (position->second != index)
      outdated_indexes.push_back(std::exchange(position->second, index));
    return true;
  }

  const LinkSet& earlier_links;
  std::vector<DirectoryEntry> entries;
  // Where each link was seen last.
  absl::flat_hash_map<std::pair<InodeId, LinkId>, size_t> indexes;
  // The entries whose link has replaced another name since. After an exchange their names exist.
  std::vector<size_t> outdated_indexes;
};

// Returns nothing if the name of `entry` has been removed.
Task<Result<std::optional<DirectoryEntry>>> reread_entry(Session& session,
                                                         ReadDirectoryRequest request,
                                                         const DirectoryEntry& entry) {
  request.entry_limit = 1;
  request.cookie = DirectoryCookie(entry.cookie.value - 1);
  CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page,
                      co_await session.read_directory(std::move(request)));
  if (page.entries.empty() || page.entries.front().name != entry.name ||
      page.entries.front().cookie != entry.cookie) {
    co_return std::nullopt;
  }
  co_return std::move(page.entries.front());
}

Task<Status> reread_outdated_entries(Session& session, ReadDirectoryRequest request,
                                     EntryBatch& batch) {
  for (size_t remaining_count = 2 * batch.outdated_indexes.size() + kMaximumAdditionalRereadCount;
       remaining_count > 0 && !batch.outdated_indexes.empty(); --remaining_count) {
    const size_t index = batch.outdated_indexes.back();
    batch.outdated_indexes.pop_back();
    DirectoryEntry& entry = batch.entries[index];
    CO_ASSIGN_OR_RETURN(auto current, co_await reread_entry(session, request, entry));
    if (current && batch.add_link(*current, index)) {
      entry = std::move(*current);
    } else {
      entry.name.clear();
    }
  }
  std::erase_if(batch.entries, [](const DirectoryEntry& entry) { return entry.name.empty(); });
  co_return Status();
}

// A link of an earlier batch has got its second name during the listing. So that name has had its
// previous target during the listing too.
Task<> restore_replaced_targets(Session& session, ReadDirectoryRequest request, EntryBatch& batch) {
  request.returns_replaced_targets = true;
  for (size_t index = 0; index < batch.entries.size(); ++index) {
    DirectoryEntry& entry = batch.entries[index];
    if (!batch.earlier_links.contains_link(entry.inode, entry.link)) continue;
    auto replaced = (co_await reread_entry(session, request, entry)).value_or(std::nullopt);
    if (!replaced || batch.contains_link(*replaced)) continue;
    entry = std::move(*replaced);
    batch.add_link(entry, index);
  }
}

}  // namespace

DirectoryReader::DirectoryReader(Session& session, Credentials credentials, InodeId directory,
                                 bool with_attributes, size_t read_ahead_count)
    : session_(&session),
      request_{.credentials = std::move(credentials),
               .directory = directory,
               .with_attributes = with_attributes},
      initial_read_ahead_count_(read_ahead_count) {}

Task<Result<std::span<const DirectoryEntry>>> DirectoryReader::read_next_entries() {
  if (has_page_ && is_last_page_) co_return std::span<const DirectoryEntry>();
  co_return co_await read_entries_after(end_cookie_);
}

Task<Result<std::span<const DirectoryEntry>>> DirectoryReader::read_entries_after(
    DirectoryCookie cookie) {
  if (!has_page_ || cookie == DirectoryCookie() || cookie < request_.cookie ||
      cookie > end_cookie_) {
    has_page_ = false;
    discard_entries(cookie);
    returned_links_.clear_links();
  } else if (!released_links_.empty()) {
    discard_entries(cookie);
  }
  if (cookie == DirectoryCookie()) read_ahead_count_ = initial_read_ahead_count_;
  position_ = cookie;
  while (true) {
    const auto first_entry =
        std::ranges::upper_bound(entries_, cookie, {}, &DirectoryEntry::cookie);
    if (first_entry != entries_.end()) {
      co_return std::span<const DirectoryEntry>(first_entry, entries_.end());
    }
    // Programs keep the descriptor of a directory that they have listed.
    for (const DirectoryEntry& entry : std::exchange(entries_, {}))
      returned_links_.insert_link(entry.inode, entry.link);
    request_.cookie = cookie;
    if (is_last_page_) {
      returned_links_.clear_links();
      co_return std::span<const DirectoryEntry>();
    }
    CO_RETURN_IF_ERROR(co_await fetch_entries());
  }
}

void DirectoryReader::release_entries(DirectoryCookie last_used_cookie) {
  if (entries_.empty()) return;
  read_ahead_count_ =
      std::clamp<size_t>(entries_.size() / kReadAheadDivisorAfterRelease, 1, read_ahead_count_);
  std::vector<ReleasedLink> links;
  for (const DirectoryEntry& entry : entries_) {
    if (entry.cookie > position_ && entry.cookie <= last_used_cookie)
      links.push_back({entry.cookie, entry.inode, entry.link});
  }
  discard_entries(position_);
  released_links_ = std::move(links);
  if (!released_links_.empty()) end_cookie_ = released_links_.back().cookie;
}

void DirectoryReader::discard_entries(DirectoryCookie cookie) {
  const auto record_links = [&](const auto& entries) {
    for (const auto& entry : entries) {
      if (entry.cookie <= cookie) returned_links_.insert_link(entry.inode, entry.link);
    }
  };
  record_links(std::exchange(entries_, {}));
  record_links(std::exchange(released_links_, {}));
  request_.cookie = end_cookie_ = cookie;
  is_last_page_ = false;
}

Task<Status> DirectoryReader::fetch_entries() {
  ReadDirectoryRequest request = request_;
  request.cookie = end_cookie_;
  EntryBatch batch{returned_links_};
  MemoryBudget& budget = session_->get_client().get_listing_budget();
  MemoryBudget::Reservation reservation(budget);
  bool is_last_page = false;
  while (!is_last_page && batch.entries.size() < read_ahead_count_) {
    request.entry_limit =
        should_force_path("client.small_directory_page") ? kForcedEntryLimit : request_.entry_limit;
    CO_ASSIGN_OR_RETURN(ReadDirectoryResponse page, co_await session_->read_directory(request));
    is_last_page = page.is_last_page;
    if (!page.entries.empty()) request.cookie = page.entries.back().cookie;
    for (DirectoryEntry& entry : page.entries) {
      if (batch.add_link(entry, batch.entries.size())) batch.entries.push_back(std::move(entry));
    }
    reservation.set_size(batch.entries.size() * sizeof(DirectoryEntry));
    // A wait for the budget could last as long as the outage of another directory's shard.
    if (budget.is_exhausted()) break;
  }
  CO_RETURN_IF_ERROR(co_await reread_outdated_entries(*session_, request, batch));
  co_await restore_replaced_targets(*session_, request, batch);
  has_page_ = true;
  is_last_page_ = is_last_page;
  end_cookie_ = request.cookie;
  entries_ = std::move(batch.entries);
  entries_.shrink_to_fit();
  co_return Status();
}

Task<Result<std::vector<DirectoryEntry>>> list_directory(Session& session, Credentials credentials,
                                                         InodeId directory, bool with_attributes) {
  DirectoryReader reader(session, std::move(credentials), directory, with_attributes,
                         DirectoryReader::kMaximumReadAheadCount);
  std::vector<DirectoryEntry> entries;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await reader.read_next_entries());
    if (page.empty()) co_return entries;
    entries.insert(entries.end(), page.begin(), page.end());
  }
}

}  // namespace reelfs::client
