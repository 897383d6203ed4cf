#include "bench/file_process_group.h"

#include "client/session/session.h"
#include "runtime/wait_for_all.h"

namespace reelfs::bench {
namespace {

// Bounds the difference between the start times of the processes.
constexpr Duration kMessagePollInterval = 20ms;
// Covers the verification of a large run, at which the processes differ most.
constexpr Duration kMessageTimeout = 15min;
constexpr Duration kJoinTimeout = 30s;

class FileProcessGroup final : public ProcessGroup {
 public:
  FileProcessGroup(Network& network, client::ClientOptions client_options, const Options& options)
      : client_(network, std::move(client_options)), options_(options) {}

  Task<Result<std::vector<std::string>>> exchange_messages(std::string own_message) override {
    if (!session_) CO_RETURN_IF_ERROR(co_await join_group());
    ++round_;
    CO_RETURN_IF_ERROR(co_await write_message(std::move(own_message)));
    const TimePoint deadline = get_loop().get_time() + kMessageTimeout;
    std::vector<Task<Result<std::string>>> reads;
    reads.reserve(options_.process_count);
    for (size_t index = 0; index < options_.process_count; ++index) {
      reads.push_back(read_message(index, deadline));
    }
    std::vector<std::string> messages;
    for (Result<std::string>& message : co_await wait_for_all(std::move(reads))) {
      CO_RETURN_IF_ERROR(message);
      messages.push_back(std::move(*message));
    }
    co_return messages;
  }

 private:
  Task<Status> join_group() {
    CO_ASSIGN_OR_RETURN(session_, co_await client::Session::create_session(client_, kJoinTimeout));
    const EntryName entry{kRootInode, "bench-group-" + options_.group_name};
    Result<Attributes> directory = co_await session_->create_directory({}, entry);
    if (has_error(directory, ErrorCode::kAlreadyExists)) {
      directory = co_await session_->lookup_entry({}, entry);
    }
    CO_RETURN_IF_ERROR(directory);
    directory_ = directory->inode;
    co_return Status();
  }

  [[nodiscard]] EntryName make_message_entry(size_t process_index) const {
    return {directory_, fmt::format("{}.{}", round_, process_index)};
  }

  Task<Status> write_message(std::string message) {
    const EntryName entry = make_message_entry(options_.process_index);
    const EntryName temporary{directory_, entry.name + ".tmp"};
    CO_ASSIGN_OR_RETURN(const auto file, co_await session_->create_file({}, temporary));
    CO_RETURN_IF_ERROR(co_await file->write_at(0, Bytes(std::move(message))));
    CO_RETURN_IF_ERROR(co_await file->close_file());
    const Status status =
        co_await session_->rename_entry({}, temporary, entry, RenameMode::kNoReplace);
    if (!has_error(status, ErrorCode::kAlreadyExists)) co_return status;
    co_return make_error(ErrorCode::kAlreadyExists, "group '{}' has already had a process {}",
                         options_.group_name, options_.process_index);
  }

  Task<Result<std::string>> read_message(size_t process_index, TimePoint deadline) {
    const EntryName entry = make_message_entry(process_index);
    while (get_loop().get_time() < deadline) {
      const auto file = co_await session_->open_entry({}, entry);
      if (has_error(file, ErrorCode::kNotFound)) {
        co_await sleep_for(kMessagePollInterval);
        continue;
      }
      if (!file) co_return make_error(file.error());
      const uint64_t size = (*file)->get_opened_attributes().size;
      CO_ASSIGN_OR_RETURN(const Bytes content, co_await (*file)->read_at(0, size));
      CO_RETURN_IF_ERROR(co_await (*file)->close_file());
      co_return std::string(content.get_view());
    }
    co_return make_error(ErrorCode::kTimeout, "process {} of group '{}' sent nothing for {} s",
                         process_index, options_.group_name, kMessageTimeout / 1s);
  }

  client::Client client_;
  const Options& options_;
  std::unique_ptr<client::Session> session_;
  InodeId directory_;
  size_t round_ = 0;
};

}  // namespace

std::unique_ptr<ProcessGroup> make_file_process_group(Network& network,
                                                      client::ClientOptions client_options,
                                                      const Options& options) {
  // A lease on the missing messages would delay their writers.
  client_options.metadata_cache_bytes = 0;
  return std::make_unique<FileProcessGroup>(network, std::move(client_options), options);
}

}  // namespace reelfs::bench
