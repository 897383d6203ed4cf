#include "metadata/trash/rows.h"

#include <utility>

#include "metadata/usage/rows.h"

namespace reelfs::metadata::trash {

TrashSize TrashState::estimate_size() const {
  return {stored_bytes + file_count * kEstimatedBytesPerRow,
          directory_count * kEstimatedBytesPerRow};
}

TrashState load_state(storage::View& view) {
  return view.get_row<TrashState>(Key(Table::kTrashState)).value_or(TrashState());
}

void add_to_trash(storage::View& view, InodeRow& row, TrashRow entry) {
  TrashState state = load_state(view);
  state.last_sequence = state.last_sequence.get_next();
  entry.type = row.type;
  entry.clock = state.clock;
  if (row.type == FileType::kDirectory) {
    entry.permissions = row.permissions;
    ++state.directory_count;
  } else {
    std::string former_name = std::exchange(row.name_before_silly_rename, {});
    if (!former_name.empty() && is_silly_rename_name(entry.removal.name))
      entry.removal.name = std::move(former_name);
    row.trash_sequence = state.last_sequence;
    entry.stored_bytes = usage::get_stored_bytes(row);
    state.stored_bytes += entry.stored_bytes;
    ++state.file_count;
  }
  view.insert_row(make_trash_key(state.last_sequence), entry);
  view.put_row(Key(Table::kTrashState), state);
}

void erase_trash_row(storage::View& view, TrashSequence sequence) {
  const auto entry = view.get_row<TrashRow>(make_trash_key(sequence));
  if (!entry) return;
  TrashState state = load_state(view);
  --(entry->type == FileType::kDirectory ? state.directory_count : state.file_count);
  state.stored_bytes -= entry->stored_bytes;
  view.erase_row(make_trash_key(sequence));
  view.put_row(Key(Table::kTrashState), state);
}

bool is_silly_rename_name(std::string_view name) {
  constexpr std::string_view kPrefix = ".nfs";
  // Linux appends a file id of 64 bits and a counter of 32.
  constexpr size_t kDigitCount = 24;
  return name.size() == kPrefix.size() + kDigitCount && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

bool expires_all_rows(const TrashPressure& pressure, FileType type) {
  return type == FileType::kDirectory ? pressure.expires_directories
                                      : pressure.level == TrashPressure::kMaximumLevel;
}

}  // namespace reelfs::metadata::trash
