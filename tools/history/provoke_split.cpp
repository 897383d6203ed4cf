#include "history/provoke_split.h"

#include "runtime/wait_for_all.h"

namespace reelfs::history {
namespace {

constexpr size_t kNameCount = 200;
constexpr size_t kRoundCount = 4;

Task<Status> create_and_remove_repeatedly(client::Session& session, EntryName entry) {
  for (size_t round = 0; round < kRoundCount; ++round) {
    CO_RETURN_IF_ERROR(co_await session.create_entry({.entry = entry}));
    CO_RETURN_IF_ERROR(co_await session.remove_entry({}, entry, RemoveKind::kFile));
  }
  co_return Status();
}

}  // namespace

Task<Status> provoke_split(client::Client& client, InodeId directory) {
  CO_ASSIGN_OR_RETURN(const auto session, co_await client::Session::create_session(client));
  std::vector<Task<Status>> tasks;
  for (size_t index = 0; index < kNameCount; ++index) {
    tasks.push_back(
        create_and_remove_repeatedly(*session, {directory, fmt::format(".filler-{}", index)}));
  }
  for (const Status& status : co_await wait_for_all(std::move(tasks))) CO_RETURN_IF_ERROR(status);
  co_return co_await session->close_session();
}

}  // namespace reelfs::history
