#include "client/file/lost_writes.h"

#include <algorithm>

namespace reelfs::client {

LostWrites::Observer::Observer(LostWrites& losses, InodeId inode, bool is_writable)
    : losses_(losses), inode_(inode), is_writable_(is_writable) {
  losses_.observers_.emplace(inode_, this);
}

LostWrites::Observer::~Observer() {
  losses_.observers_.erase({inode_, this});
  if (has_seen_loss()) losses_.erase_if_settled(inode_);
}

Status LostWrites::Observer::get_write_error() const {
  if (!is_writable_ || !error_code_) return {};
  return make_error(*error_code_);
}

Status LostWrites::Observer::get_read_error(bool is_direct) const {
  return has_only_discarded_stores_ && !is_direct ? Status() : get_write_error();
}

void LostWrites::record_discarded_store(InodeId inode, ErrorCode code) {
  std::vector<Observer*> readers = list_observers(inode);
  std::erase_if(readers, [](const Observer* observer) {
    return !observer->get_read_error(/*is_direct=*/false);
  });
  record_loss(inode, code);
  for (Observer* observer : readers) observer->has_only_discarded_stores_ = true;
}

void LostWrites::record_loss(InodeId inode, ErrorCode code) {
  losses_[inode] = {code};
  for (Observer* observer : list_observers(inode)) {
    observer->has_only_discarded_stores_ = false;
    if (!observer->error_code_) observer->error_code_ = code;
  }
}

Status LostWrites::report_loss(InodeId inode) {
  const auto loss = losses_.find(inode);
  if (loss == losses_.end()) return {};
  const ErrorCode code = loss->second.code;
  loss->second.is_reported = true;
  erase_if_settled(inode);
  return make_error(code);
}

void LostWrites::set_last_path(InodeId inode, std::vector<EntryName> path) {
  if (has_loss(inode)) losses_.at(inode).last_path = std::move(path);
}

std::vector<EntryName> LostWrites::get_last_path(InodeId inode) const {
  return has_loss(inode) ? losses_.at(inode).last_path : std::vector<EntryName>();
}

std::vector<InodeId> LostWrites::list_inodes() const {
  std::vector<InodeId> inodes;
  inodes.reserve(losses_.size());
  for (const auto& [inode, loss] : losses_) inodes.push_back(inode);
  return inodes;
}

std::vector<LostWrites::Observer*> LostWrites::list_observers(InodeId inode) const {
  std::vector<Observer*> observers;
  for (auto entry = observers_.lower_bound({inode, nullptr});
       entry != observers_.end() && entry->first == inode; ++entry) {
    observers.push_back(entry->second);
  }
  return observers;
}

void LostWrites::erase_if_settled(InodeId inode) {
  const auto loss = losses_.find(inode);
  if (loss != losses_.end() && loss->second.is_reported &&
      std::ranges::all_of(list_observers(inode), [](const Observer* observer) {
        return observer->get_write_error().has_value();
      })) {
    losses_.erase(loss);
  }
}

}  // namespace reelfs::client
