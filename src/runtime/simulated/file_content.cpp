#include "runtime/simulated/file_content.h"

#include <algorithm>

namespace reelfs {

std::shared_ptr<FileContent::Page> FileContent::Version::get_page(size_t index) const {
  return index < pages.size() ? pages[index] : nullptr;
}

std::shared_ptr<FileContent::Page>& FileContent::Version::get_page_slot(size_t index) {
  if (index >= pages.size()) pages.resize(index + 1);
  return pages[index];
}

FileContent::Page& FileContent::Version::get_writable_page(size_t index) {
  std::shared_ptr<Page>& page = get_page_slot(index);
  if (!page) page = std::make_shared<Page>();
  if (page.use_count() > 1) page = std::make_shared<Page>(*page);
  return *page;
}

void FileContent::Version::set_size(uint64_t new_size) {
  const size_t last_index = new_size / kPageSize;
  if (new_size < size && last_index < pages.size()) {
    pages.resize(last_index + 1);
    Page& page = get_writable_page(last_index);
    std::fill(page.begin() + new_size % kPageSize, page.end(), 0);
  }
  size = new_size;
}

std::string FileContent::read_bytes(uint64_t offset, size_t length) const {
  if (offset >= cached_.size) return {};
  std::string data(std::min<uint64_t>(length, cached_.size - offset), '\0');
  for (size_t done = 0; done < data.size();) {
    const size_t page_offset = (offset + done) % kPageSize;
    const size_t count = std::min(kPageSize - page_offset, data.size() - done);
    if (const auto page = cached_.get_page((offset + done) / kPageSize)) {
      std::copy_n(page->data() + page_offset, count, data.data() + done);
    }
    done += count;
  }
  return data;
}

void FileContent::write_bytes(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const size_t page_offset = offset % kPageSize;
    Page& page = cached_.get_writable_page(offset / kPageSize);
    const size_t count = data.copy(page.data() + page_offset, kPageSize - page_offset);
    mark_dirty(offset / kPageSize);
    data.remove_prefix(count);
    offset += count;
    cached_.size = std::max(cached_.size, offset);
  }
}

void FileContent::set_size(uint64_t size) {
  for (size_t index = size / kPageSize; index < cached_.pages.size(); ++index) mark_dirty(index);
  cached_.set_size(size);
}

void FileContent::mark_dirty(size_t page_index) {
  if (dirty_page_indexes_.empty() || dirty_page_indexes_.back() != page_index) {
    dirty_page_indexes_.push_back(page_index);
  }
}

void FileContent::sync_content() {
  for (const size_t index : dirty_page_indexes_) {
    durable_.get_page_slot(index) = cached_.get_page(index);
  }
  durable_.size = cached_.size;
  dirty_page_indexes_.clear();
}

void FileContent::discard_cache(UnsyncedDataFate fate, Random& random) {
  if (fate == UnsyncedDataFate::kKept) sync_content();
  if (fate == UnsyncedDataFate::kTorn) {
    const double write_probability = random.generate_fraction();
    for (const size_t index : dirty_page_indexes_) {
      const Page& source = cached_.get_writable_page(index);
      Page& destination = durable_.get_writable_page(index);
      for (size_t offset = 0; offset < kPageSize; offset += kSectorSize) {
        if (!random.generate_bool(write_probability)) continue;
        std::copy_n(source.data() + offset, kSectorSize, destination.data() + offset);
      }
    }
    const uint64_t size = random.generate_bool() ? cached_.size : durable_.size;
    durable_.size = std::max<uint64_t>(size, durable_.pages.size() * kPageSize);
    durable_.set_size(size);
  }
  cached_ = durable_;
  dirty_page_indexes_.clear();
}

}  // namespace reelfs
