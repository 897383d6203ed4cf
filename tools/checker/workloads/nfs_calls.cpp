#include "checker/workloads/nfs_calls.h"

#include "base/check.h"
#include "runtime/test_hooks.h"

namespace reelfs::checker {
namespace {

class NfsCallAdapter {
 public:
  explicit NfsCallAdapter(const Worker& worker) : worker_(worker) {}

  static bool adapt_call(auto& /*call*/) { return false; }
  bool adapt_call(LookupCall& call) const { return is_known(call.entry.directory); }
  bool adapt_call(CreateCall& call) const {
    return call.is_exclusive && is_known(call.entry.directory);
  }
  bool adapt_call(LinkCall& call) const {
    return is_known_file(call.inode) && is_known(call.entry.directory);
  }
  bool adapt_call(RemoveCall& call) const {
    if (!is_known(call.entry.directory)) return false;
    call.kind = RemoveKind::kAny;
    return true;
  }
  bool adapt_call(RenameCall& call) const {
    if (call.mode == RenameMode::kExchange || !is_known(call.source.directory) ||
        !is_known(call.destination.directory)) {
      return false;
    }
    call.mode = RenameMode::kReplace;
    return true;
  }
  bool adapt_call(ChangeModeCall& call) const { return is_known(call.inode); }
  bool adapt_call(GetAttributesCall& call) const { return is_known(call.inode); }
  bool adapt_call(ListCall& call) const { return is_known(call.directory); }

 private:
  [[nodiscard]] bool is_known(InodeId inode) const {
    return worker_.find_nfs_object(inode) != nullptr;
  }
  [[nodiscard]] bool is_known_file(InodeId inode) const {
    return is_known(inode) && worker_.find_nfs_object(inode)->attributes.type == FileType::kRegular;
  }

  const Worker& worker_;
};

class NfsCaller {
 public:
  explicit NfsCaller(Worker& worker) : worker_(worker), session_(*worker.get_nfs_session()) {}

  static Task<Outcome> perform_call(const auto& call) {
    REELFS_CHECK(false, "{} is not a namespace call", call.kName);
  }
  Task<Outcome> perform_call(const LookupCall& call) {
    co_return observe_object(co_await nfs_client::look_up_entry(session_, get_entry(call.entry)));
  }
  Task<Outcome> perform_call(const CreateCall& call) {
    co_return observe_object(
        co_await nfs_client::create_object(session_, get_entry(call.entry), call.type, call.mode));
  }
  Task<Outcome> perform_call(const LinkCall& call) {
    co_return convert_to_outcome(
        co_await nfs_client::link_object(session_, get_handle(call.inode), get_entry(call.entry)));
  }
  Task<Outcome> perform_call(const RemoveCall& call) {
    co_return convert_to_outcome(
        co_await nfs_client::remove_entry(session_, get_entry(call.entry)));
  }
  Task<Outcome> perform_call(const RenameCall& call) {
    co_return convert_to_outcome(co_await nfs_client::rename_entry(session_, get_entry(call.source),
                                                                   get_entry(call.destination)));
  }
  Task<Outcome> perform_call(const ChangeModeCall& call) {
    co_return convert_to_outcome(
        co_await nfs_client::change_mode(session_, get_handle(call.inode), call.mode));
  }
  Task<Outcome> perform_call(const GetAttributesCall& call) {
    const auto attributes = co_await nfs_client::get_attributes(session_, get_handle(call.inode));
    co_return attributes ? observe_attributes(*attributes) : convert_to_outcome(attributes);
  }
  Task<Outcome> perform_call(const ListCall& call) {
    constexpr uint32_t kPageSize = 400;
    const uint64_t connection_count = session_.get_connection_count();
    Outcome outcome;
    const auto add_entry = [&](std::string_view name, InodeId inode) {
      outcome.add_listed_entry({std::string(name), inode, kUnobservedLink});
    };
    const Status status = co_await nfs_client::list_directory(session_, get_handle(call.directory),
                                                              add_entry, kPageSize);
    outcome.has_reconnected = session_.get_connection_count() != connection_count;
    co_return status ? std::move(outcome) : convert_to_outcome(status);
  }

 private:
  static Outcome observe_attributes(const nfs_client::FileAttributes& attributes) {
    return {.inode = ObservedInode{attributes.inode, attributes.type, attributes.mode,
                                   attributes.link_count, kUnobservedParent}};
  }
  Outcome observe_object(const Result<nfs_client::Object>& object) {
    // A COMPOUND is not atomic. The call has succeeded, but its object was removed before the
    // GETATTR.
    if (has_error(object, ErrorCode::kConflict)) return {};
    if (!object) return convert_to_outcome(object);
    worker_.add_nfs_object(*object);
    return observe_attributes(object->attributes);
  }
  [[nodiscard]] std::string_view get_handle(InodeId inode) const {
    return worker_.find_nfs_object(inode)->handle;
  }
  [[nodiscard]] nfs_client::Entry get_entry(const EntryName& entry) const {
    return get_nfs_entry(worker_, entry);
  }

  Worker& worker_;
  nfs_client::Session& session_;
};

}  // namespace

Task<Status> look_up_nfs_scope(Worker& worker, std::string name) {
  nfs_client::Session& session = *worker.get_nfs_session();
  CO_ASSIGN_OR_RETURN(nfs_client::Object parent, co_await nfs_client::look_up_root(session));
  if (const std::string& parent_name = worker.get_run().parent_name; !parent_name.empty()) {
    CO_ASSIGN_OR_RETURN(parent,
                        co_await nfs_client::look_up_entry(session, {parent.handle, parent_name}));
  }
  CO_ASSIGN_OR_RETURN(const nfs_client::Object scope,
                      co_await nfs_client::look_up_entry(session, {parent.handle, name}));
  worker.add_nfs_object(scope);
  co_return Status();
}

bool adapt_call_to_nfs(const Worker& worker, Call& call) {
  return std::visit([&](auto& typed) { return NfsCallAdapter(worker).adapt_call(typed); }, call);
}

Task<Outcome> record_nfs_call(Worker& worker, ScopeId scope, Call call) {
  record_coverage("checker.nfs_namespace_call");
  NfsCaller caller(worker);
  const OperationIndex index = worker.begin_operation(scope, call);
  Outcome outcome =
      co_await std::visit([&](const auto& typed) { return caller.perform_call(typed); }, call);
  worker.get_recorder().finish_operation(index, outcome);
  co_return outcome;
}

nfs_client::Entry get_nfs_entry(const Worker& worker, const EntryName& entry) {
  return {worker.find_nfs_object(entry.directory)->handle, entry.name};
}

Task<Status> publish_over_nfs(Worker& worker, EntryName temporary, std::string name,
                              Bytes content) {
  record_coverage("checker.nfs_publish");
  nfs_client::Session& session = *worker.get_nfs_session();
  const nfs_client::Entry source = get_nfs_entry(worker, temporary);
  CO_ASSIGN_OR_RETURN(const nfs_client::OpenFile file,
                      co_await nfs_client::create_file(session, source, 0644));
  CO_RETURN_IF_ERROR(co_await nfs_client::write_data(session, file, 0, content.get_view()));
  CO_RETURN_IF_ERROR(co_await nfs_client::close_file(session, file));
  co_return co_await nfs_client::rename_entry(session, source, {source.directory, name});
}

}  // namespace reelfs::checker
