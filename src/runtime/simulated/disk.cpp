#include "runtime/simulated/disk.h"

#include <algorithm>

namespace reelfs {
namespace {

std::string get_simulated_parent_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

UnsyncedDataFate draw_unsynced_data_fate(Random& random) {
  return random.choose_value({UnsyncedDataFate::kLost, UnsyncedDataFate::kLost,
                              UnsyncedDataFate::kKept, UnsyncedDataFate::kTorn,
                              UnsyncedDataFate::kTorn});
}

}  // namespace

class SimulatedDisk::OpenFile final : public File {
 public:
  OpenFile(SimulatedDisk& disk, std::shared_ptr<FileContent> content, std::string path)
      : disk_(disk), content_(std::move(content)), path_(std::move(path)) {}

  Result<Bytes> read_at(uint64_t offset, size_t length) override {
    RETURN_IF_ERROR(disk_.check_online());
    const BadSector& sector = disk_.bad_sector_;
    if ((disk_.read_error_ && path_.starts_with(disk_.unreadable_path_prefix_)) ||
        (sector.path == path_ && !sector.is_cached && offset < sector.offset + sector.length &&
         sector.offset < offset + length)) {
      const Error error{disk_.read_error_.value_or(ErrorCode::kIoError),
                        fmt::format("simulated read error in '{}'", path_)};
      if (error.code == ErrorCode::kIoError) disk_.monitor_->record_error(error.message);
      return make_error(error);
    }
    if (disk_.hard_disk_model_) disk_.hard_disk_model_->record_read(content_.get(), offset, length);
    return Bytes(content_->read_bytes(offset, length));
  }
  void drop_cached_range(uint64_t /*offset*/, uint64_t /*length*/) override {
    if (disk_.bad_sector_.path == path_) disk_.bad_sector_.is_cached = false;
  }
  Status write_at(uint64_t offset, std::span<const std::string_view> buffers) override {
    constexpr uint64_t kPageBytes = 4096;
    const uint64_t first_page = offset / kPageBytes;
    for (const std::string_view buffer : buffers) {
      RETURN_IF_ERROR(
          disk_.reserve_size(*content_, std::max(content_->get_size(), offset + buffer.size())));
      content_->write_bytes(offset, buffer);
      if (disk_.hard_disk_model_) disk_.hard_disk_model_->record_write(buffer.size());
      offset += buffer.size();
    }
    disk_.written_bytes_ += ((offset + kPageBytes - 1) / kPageBytes - first_page) * kPageBytes;
    return {};
  }
  Status sync_data() override {
    RETURN_IF_ERROR(disk_.begin_sync());
    if (std::exchange(disk_.is_next_sync_failing_, false)) {
      if (disk_.random_.generate_bool()) {
        content_->mark_pages_clean();
      } else {
        content_->discard_cache(draw_unsynced_data_fate(disk_.random_), disk_.random_);
      }
      disk_.used_bytes_.reset();
      return make_error(ErrorCode::kIoError, "simulated fdatasync failure");
    }
    content_->sync_content();
    return {};
  }
  Status allocate_space(uint64_t size) override {
    return set_size(std::max(size, content_->get_size()));
  }
  Status set_size(uint64_t size) override {
    RETURN_IF_ERROR(disk_.reserve_size(*content_, size));
    content_->set_size(size);
    return {};
  }
  Result<uint64_t> get_size() override { return content_->get_size(); }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<FileContent> content_;
  std::string path_;
};

Result<std::shared_ptr<File>> SimulatedDisk::open_file(const std::string& path, OpenMode mode) {
  if (has_descriptor_shortage_) return make_error(ErrorCode::kUnavailable, "too many open files");
  if (mode == OpenMode::kCreateIfMissing && !entries_.contains(path)) {
    RETURN_IF_ERROR(check_directory(get_simulated_parent_path(path)));
    change_entries({.added_path = path, .content = std::make_shared<FileContent>()});
  }
  ASSIGN_OR_RETURN(auto content, find_file(path));
  return std::make_shared<OpenFile>(*this, std::move(content), path);
}

Status SimulatedDisk::remove_file(const std::string& path) {
  RETURN_IF_ERROR(find_file(path));
  change_entries({.removed_path = path});
  return {};
}

Status SimulatedDisk::rename_file(const std::string& source, const std::string& destination) {
  ASSIGN_OR_RETURN(auto content, find_file(source));
  RETURN_IF_ERROR(check_directory(get_simulated_parent_path(destination)));
  change_entries({source, destination, std::move(content)});
  return {};
}

Status SimulatedDisk::create_directory(const std::string& path) {
  RETURN_IF_ERROR(check_directory(get_simulated_parent_path(path)));
  if (!path.empty() && !entries_.contains(path)) change_entries({.added_path = path});
  return check_directory(path);
}

Status SimulatedDisk::remove_directory(const std::string& path) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(path));
  if (!names.empty()) return make_error(ErrorCode::kIoError, "directory '{}' is not empty", path);
  change_entries({.removed_path = path});
  return {};
}

Status SimulatedDisk::lock_root() {
  if (is_locked_) return make_error(ErrorCode::kConflict, "the simulated disk is already in use");
  return check_online();
}

Status SimulatedDisk::sync_directory(const std::string& path) {
  RETURN_IF_ERROR(check_directory(path));
  RETURN_IF_ERROR(begin_sync());
  const auto is_child = [&](const std::string& child) {
    return !child.empty() && get_simulated_parent_path(child) == path;
  };
  for (EntryChange& change : std::exchange(unsynced_changes_, {})) {
    if (is_child(change.added_path) || is_child(change.removed_path)) {
      change.apply_to(durable_entries_);
    } else {
      unsynced_changes_.push_back(std::move(change));
    }
  }
  return {};
}

Result<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  RETURN_IF_ERROR(check_directory(path));
  std::vector<std::string> names;
  for (const auto& [child, content] : entries_) {
    if (get_simulated_parent_path(child) != path) continue;
    names.push_back(child.substr(path.empty() ? 0 : path.size() + 1));
  }
  return names;
}

Result<DiskUsage> SimulatedDisk::get_usage() {
  return DiskUsage{capacity_, capacity_ - std::min(capacity_, get_used_bytes())};
}

uint64_t SimulatedDisk::get_used_bytes() const {
  if (used_bytes_) return *used_bytes_;
  uint64_t used_bytes = 0;
  for (const auto& [path, content] : entries_) used_bytes += content ? content->get_size() : 0;
  return used_bytes_.emplace(used_bytes);
}

bool SimulatedDisk::corrupt_byte(const std::string& path, uint64_t offset) {
  const auto content = find_file(path);
  if (!content.has_value() || offset >= (*content)->get_size()) return false;
  std::string byte = (*content)->read_bytes(offset, 1);
  byte[0] = static_cast<char>(~byte[0]);
  (*content)->write_bytes(offset, byte);
  (*content)->sync_content();
  return true;
}

std::vector<std::string> SimulatedDisk::list_file_paths() const {
  std::vector<std::string> paths;
  for (const auto& [path, content] : entries_) {
    if (content) paths.push_back(path);
  }
  return paths;
}

void SimulatedDisk::discard_unsynced_data(std::optional<UnsyncedDataFate> fate) {
  const UnsyncedDataFate entry_fate = fate ? *fate : draw_unsynced_data_fate(random_);
  for (const EntryChange& change : std::exchange(unsynced_changes_, {})) {
    if (entry_fate == UnsyncedDataFate::kKept ||
        (entry_fate == UnsyncedDataFate::kTorn && random_.generate_bool())) {
      change.apply_to(durable_entries_);
    }
  }
  // A directory sorts before its children, which are lost with it.
  entries_.clear();
  for (const auto& [path, content] : durable_entries_) {
    const std::string parent = get_simulated_parent_path(path);
    if (!parent.empty() && !entries_.contains(parent)) continue;
    entries_.emplace(path, content);
    if (content) content->discard_cache(fate ? *fate : draw_unsynced_data_fate(random_), random_);
  }
  durable_entries_ = entries_;
  used_bytes_.reset();
}

DiskImage SimulatedDisk::copy_image() const {
  DiskImage image;
  for (const auto& [path, content] : entries_) {
    image.entries[path] = content ? std::optional(*content) : std::nullopt;
  }
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  entries_.clear();
  for (const auto& [path, content] : image.entries) {
    entries_[path] = content ? std::make_shared<FileContent>(*content) : nullptr;
    if (content) entries_[path]->sync_content();
  }
  durable_entries_ = entries_;
  unsynced_changes_.clear();
  used_bytes_.reset();
}

void SimulatedDisk::EntryChange::apply_to(Entries& entries) const {
  entries.erase(removed_path);
  if (!added_path.empty()) entries[added_path] = content;
}

Status SimulatedDisk::check_online() const {
  if (is_offline_) return make_error(ErrorCode::kIoError, "the simulated disk is offline");
  return {};
}

Status SimulatedDisk::check_directory(const std::string& path) const {
  RETURN_IF_ERROR(check_online());
  const auto found = entries_.find(path);
  if (path.empty() || (found != entries_.end() && !found->second)) return {};
  return make_error(ErrorCode::kNotFound, "directory '{}' does not exist", path);
}

Result<std::shared_ptr<FileContent>> SimulatedDisk::find_file(const std::string& path) const {
  RETURN_IF_ERROR(check_online());
  const auto found = entries_.find(path);
  if (found != entries_.end() && found->second) return found->second;
  return make_error(ErrorCode::kNotFound, "file '{}' does not exist", path);
}

Status SimulatedDisk::reserve_size(const FileContent& content, uint64_t new_size) {
  RETURN_IF_ERROR(check_online());
  if (new_size < content.get_size()) used_bytes_.reset();
  if (new_size <= content.get_size()) return {};
  const uint64_t used_bytes = get_used_bytes() + (new_size - content.get_size());
  if (used_bytes > capacity_)
    return make_error(ErrorCode::kNoSpace, "the simulated disk is full: capacity={}", capacity_);
  used_bytes_ = used_bytes;
  return {};
}

Status SimulatedDisk::begin_sync() {
  RETURN_IF_ERROR(check_online());
  ++sync_count_;
  if (hard_disk_model_) hard_disk_model_->record_sync();
  if (before_next_sync_) std::exchange(before_next_sync_, nullptr)();
  return check_online();
}

void SimulatedDisk::change_entries(EntryChange change) {
  change.apply_to(entries_);
  used_bytes_.reset();
  unsynced_changes_.push_back(std::move(change));
}

}  // namespace reelfs
