#include "client/file/located_reader.h"

#include <span>

#include "client/file/open_inode.h"
#include "client/session/session.h"
#include "runtime/wait_for_all.h"

namespace reelfs::client {
namespace {

// Holders fail, and data becomes hot.
constexpr Duration kLocationLifetime = 10s;
// A gateway assembles a range that has more parts.
constexpr ptrdiff_t kMaximumPartCount = 8;

// Returns the ranges that cover the bytes from `begin` to `end` without a gap, or none.
std::span<const LocatedRange> find_covering_ranges(const DataLocations& locations, uint64_t begin,
                                                   uint64_t end) {
  const auto get_end = [](const LocatedRange& range) { return range.offset + range.length; };
  const auto first = std::ranges::upper_bound(locations.ranges, begin, {}, get_end);
  auto last = first;
  for (; begin < end; begin = get_end(*last++)) {
    if (last == locations.ranges.end() || last->offset > begin || last - first == kMaximumPartCount)
      return {};
  }
  return {first, last};
}

}  // namespace

Task<Result<ReadResponse>> LocatedReader::read_range(uint64_t offset, uint32_t length) {
  Session& session = inode_.get_session();
  const std::shared_ptr<const DataLocations> locations = co_await get_locations(offset);
  const uint64_t end = std::min(offset + length, locations->file_size);
  std::vector<Task<Result<ReadResponse>>> reads;
  for (const LocatedRange& range : find_covering_ranges(*locations, offset, end)) {
    const uint64_t begin = std::max(offset, range.offset);
    ReadRequest request = make_request(begin, std::min(end, range.offset + range.length) - begin);
    request.ticket = range.ticket;
    reads.push_back(range.holder_index ? session.read_from_node(
                                             locations->holder_addresses.at(*range.holder_index),
                                             std::move(request))
                                       : session.call(std::move(request)));
  }
  if (reads.empty()) co_return co_await session.call(make_request(offset, length));

  std::vector<Result<ReadResponse>> parts = co_await wait_for_all(std::move(reads));
  if (!std::ranges::all_of(parts,
                           [](const auto& part) { return part && part->change_counter == 0; })) {
    // The data has been replaced, and the size may have changed with it.
    windows_.erase(offset / LocateDataRequest::kWindowSize);
    if (parts.size() == 1 && end == offset + length) co_return std::move(parts.front());
    co_return co_await session.call(make_request(offset, length));
  }
  if (parts.size() == 1) co_return ReadResponse{parts.front()->data, locations->file_size};
  std::string content;
  content.reserve(end - offset);
  for (const Result<ReadResponse>& part : parts) content.append(part->data.get_view());
  co_return ReadResponse{Bytes(std::move(content)), locations->file_size};
}

Task<std::shared_ptr<const DataLocations>> LocatedReader::get_locations(uint64_t offset) {
  const TimePoint now = get_loop().get_time();
  const auto is_outdated = [&](const auto& entry) {
    return entry.second.generation != inode_.get_generation() || now >= entry.second.expiry_time;
  };
  const uint64_t index = offset / LocateDataRequest::kWindowSize;
  if (const auto entry = windows_.find(index); entry != windows_.end() && !is_outdated(*entry)) {
    return entry->second.locations.get_value();
  }
  std::erase_if(windows_, is_outdated);
  const Window window{inode_.get_generation(), now + kLocationLifetime};
  windows_.emplace(index, window);
  scope_.spawn_task(fetch_locations(offset, window));
  return window.locations.get_value();
}

Task<> LocatedReader::fetch_locations(uint64_t offset, Window window) {
  Result<DataLocations> locations = co_await inode_.get_session().call(
      LocateDataRequest{inode_.get_id(), authority_.token, offset});
  window.locations.set_value(
      std::make_shared<const DataLocations>(std::move(locations).value_or(DataLocations())));
}

ReadRequest LocatedReader::make_request(uint64_t offset, uint64_t length) const {
  return {authority_.credentials, inode_.get_id(), authority_.token, offset,
          static_cast<uint32_t>(length)};
}

}  // namespace reelfs::client
