#include "checker/history.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace reelfs::checker {
namespace {

constexpr std::string_view kHistoryFileHeader = "reelfs history 2\n";

template <typename T>
std::string describe_value(const T& value) {
  using codec_detail::kIsInstance;
  if constexpr (std::is_same_v<T, EntryName>) {
    return fmt::format("{:x}/{}", value.directory, value.name);
  } else if constexpr (std::is_same_v<T, InodeId>) {
    return fmt::format("{:x}", value);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return describe_data(value.get_view());
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{} ms", value / 1ms);
  } else if constexpr (std::is_enum_v<T>) {
    return fmt::to_string(fmt::underlying(value));
  } else if constexpr (kIsInstance<T, std::optional>) {
    return value ? describe_value(*value) : "none";
  } else if constexpr (std::is_aggregate_v<T>) {
    std::vector<std::string> fields;
    boost::pfr::for_each_field(value,
                               [&](const auto& field) { fields.push_back(describe_value(field)); });
    return fmt::format("({})", fmt::join(fields, ", "));
  } else {
    return fmt::format("{}", value);
  }
}

std::string describe_outcome(const Outcome& outcome) {
  if (outcome.error) {
    return fmt::format("error {}: {}", fmt::underlying(outcome.error->code),
                       describe_error(*outcome.error));
  }
  std::string text = outcome.has_found_entry ? "found" : "ok";
  if (outcome.inode) text += " " + describe_value(*outcome.inode);
  for (const ListedEntry& entry : outcome.entries) text += " " + describe_value(entry);
  if (!outcome.data.empty()) text += " " + describe_value(outcome.data);
  if (outcome.value) text += " " + describe_value(outcome.value);
  return text;
}

// A Decoder limits the memory of its vectors, which a million operations exceed, so each has its
// own.
struct PartReader {
  void read_part(auto& value) {
    Decoder decoder(input);
    decoder.read_value(value);
    is_valid &= decoder.is_valid();
    input = decoder.get_remaining_input();
  }
  void read_part(std::vector<Operation>& operations) {
    size_t count = 0;
    for (read_part(count); count > 0 && is_valid; --count) read_part(operations.emplace_back());
  }

  std::string_view input;
  bool is_valid = true;
};

std::string describe_time(Duration time) {
  if (time == Duration::max()) return "never";
  return fmt::format("{:.6f}", std::chrono::duration<double>(time).count());
}

}  // namespace

bool Operation::is_outcome_known() const {
  if (!outcome) return false;
  return !outcome->error || !(is_transient(outcome->error->code) ||
                              outcome->error->code == ErrorCode::kSessionExpired);
}

size_t History::count_faults_during(FaultKind kind, Interval time) const {
  return std::ranges::count_if(faults, [&](const FaultPeriod& fault) {
    return fault.kind == kind && fault.time.overlaps_interval(time);
  });
}

std::string encode_history(const History& history) {
  return std::string(kHistoryFileHeader) + encode_value(history);
}

Result<History> decode_history(std::string_view content) {
  if (!content.starts_with(kHistoryFileHeader)) {
    return make_error(ErrorCode::kCorruptData, "the input is not a history of format version 2");
  }
  PartReader reader{content.substr(kHistoryFileHeader.size())};
  History history;
  size_t field_count = 0;
  reader.read_part(field_count);
  boost::pfr::for_each_field(history, [&](auto& field, size_t index) {
    if (index < field_count) reader.read_part(field);
  });
  if (reader.is_valid && reader.input.empty() && field_count <= boost::pfr::tuple_size_v<History>)
    return history;
  return make_error(ErrorCode::kCorruptData, "the history is truncated or malformed");
}

std::string describe_operation(const Operation& operation) {
  const std::string call = std::visit(
      [](const auto& typed_call) {
        return std::string(typed_call.kName) + describe_value(typed_call);
      },
      operation.call);
  return fmt::format("[{}, {}] client={} session={:x} {} -> {}",
                     describe_time(operation.time.start), describe_time(operation.time.end),
                     operation.client, operation.session, call,
                     operation.outcome ? describe_outcome(*operation.outcome) : "no reply");
}

std::string describe_pending_operations(const History& history) {
  std::string text;
  for (const Operation& operation : history.operations) {
    if (!operation.outcome) text += "\n    " + describe_operation(operation);
  }
  return text;
}

std::string describe_data(std::string_view data) {
  constexpr size_t kMaximumPrintedLength = 32;
  if (data.size() > kMaximumPrintedLength) {
    return fmt::format("<{} bytes, crc {:08x}>", data.size(), compute_crc32c(data));
  }
  return fmt::format("<{:02x}>", fmt::join(std::vector<uint8_t>(data.begin(), data.end()), ""));
}

}  // namespace reelfs::checker
