#include "transfer/tree_importer.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/hash.h"
#include "client/session/directory_reader.h"
#include "protocol/limit_error.h"
#include "transfer/attribute_copy.h"
#include "transfer/file_importer.h"

namespace reelfs::transfer {
namespace {

// A session has at most kMaximumSlotCount mutations in flight.
constexpr size_t kImportSessionCount = 4;
constexpr size_t kConcurrentFileCount = 768;
constexpr size_t kConcurrentDirectoryCount = 128;
constexpr Duration kImportSessionTimeout = 30s;
constexpr Duration kImportProgressInterval = 1s;

using ExistingEntries = absl::flat_hash_map<std::string, DirectoryEntry>;

bool is_temporary_entry(const DirectoryEntry& entry) {
  return entry.name.starts_with(kTemporaryNamePrefix) && entry.type != FileType::kDirectory;
}

// Awaits the tasks of one directory.
class TaskGroup {
 public:
  void spawn_task(Task<> task, Semaphore::Permit permit) {
    ++running_count_;
    scope_.spawn_task(run_task(std::move(task), std::move(permit)));
  }
  Task<> wait_until_finished() {
    while (running_count_ > 0) co_await completion_.wait();
  }

 private:
  Task<> run_task(Task<> task, Semaphore::Permit permit) {
    co_await task;
    permit.release_units();
    if (--running_count_ == 0) completion_.notify_all();
  }

  size_t running_count_ = 0;
  WaitList completion_;
  TaskScope scope_;
};

class TreeImporter {
 public:
  TreeImporter(client::Client& client, WorkerPool& pool, const ImportOptions& options)
      : client_(client), options_(options), context_{options, pool} {}

  Task<Result<ImportCounts>> run_import() {
    const Status status = co_await import_root();
    for (const auto& session : sessions_)
      std::ignore = co_await session->close_session(kImportSessionTimeout);
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(fatal_status_);
    co_return context_.counts;
  }

 private:
  struct Directory {
    SharedSource source;
    std::string path;
    InodeId copy;
    bool is_new = false;
  };
  struct Child {
    const Directory& parent;
    std::string name;
    std::optional<DirectoryEntry> existing;

    [[nodiscard]] std::string get_path() const { return parent.path + "/" + name; }
    [[nodiscard]] EntryName get_entry() const { return {parent.copy, name}; }
  };

  Task<Status> import_root() {
    // The slash makes the open follow a symbolic link, and require a directory.
    const auto source = co_await context_.open_source(nullptr, options_.source_directory + "/");
    if (!source) {
      co_return make_error(source.error().code, "{}: {}", options_.source_directory,
                           describe_error(source.error()));
    }
    CO_ASSIGN_OR_RETURN(std::vector<SourceName> names, co_await list_source(*source));
    if (names.empty()) {
      co_return make_error(ErrorCode::kInvalidArgument, "the source {} is empty; is it mounted?",
                           options_.source_directory);
    }
    while (sessions_.size() < kImportSessionCount) {
      CO_ASSIGN_OR_RETURN(auto session,
                          co_await client::Session::create_session(client_, kImportSessionTimeout));
      sessions_.push_back(std::move(session));
    }
    if (!co_await client_.confirm_acl_support())
      co_return make_error(ErrorCode::kNotSupported, "upgrade every node first, for ACLs");
    for (const absl::string_view name : absl::StrSplit(options_.path, '/', absl::SkipEmpty())) {
      const auto directory = co_await obtain_directory({root_, std::string(name)}, 0755);
      if (!directory) {
        co_return make_error(directory.error().code, "cannot use {} of the path {}: {}",
                             std::string(name), options_.path, describe_error(directory.error()));
      }
      root_ = directory->first;
    }
    source_root_ = *source;
    TaskScope progress;
    progress.spawn_task(report_progress_forever());
    record_status(".", co_await import_content({*source, ".", root_}, std::move(names)));
    co_return Status();
  }

  Task<Status> import_content(Directory directory, std::vector<SourceName> names) {
    client::Session& session = choose_session();
    report_omissions(directory.path, *directory.source);
    CO_ASSIGN_OR_RETURN(Attributes attributes, co_await session.get_attributes(directory.copy));
    ExistingEntries existing;
    if (!directory.is_new) {
      CO_ASSIGN_OR_RETURN(
          std::vector<DirectoryEntry> entries,
          co_await client::list_directory(session, {}, directory.copy, is_whole_import()));
      for (DirectoryEntry& entry : entries) existing.emplace(entry.name, std::move(entry));
    }
    // The attributes of such a source are those of a mount point.
    if (names.empty() && !std::ranges::all_of(existing, [](const auto& entry) {
          return is_temporary_entry(entry.second);
        })) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the source is empty, as an unmounted file system is, so the copy "
                           "stays unchanged; delete its content through a mount");
    }
    // Before the children, so that none is ever accessible to more users than in the source.
    CO_RETURN_IF_ERROR(
        co_await copy_attributes(session, *directory.source, attributes, /*includes_times=*/false));
    co_await import_children(directory, names, existing);
    CO_RETURN_IF_ERROR(fatal_status_);
    ++context_.counts.directory_count;
    if (!is_whole_import()) co_return Status();
    co_await delete_other_entries(directory, std::move(existing));
    CO_RETURN_IF_ERROR(co_await copy_extended_attributes(session, *directory.source, directory.copy,
                                                         directory.is_new));
    CO_ASSIGN_OR_RETURN(attributes, co_await session.get_attributes(directory.copy));
    co_return co_await copy_attributes(session, *directory.source, attributes,
                                       /*includes_times=*/true);
  }

  // Removes `names` from `existing`.
  Task<> import_children(const Directory& directory, const std::vector<SourceName>& names,
                         ExistingEntries& existing) {
    TaskGroup tasks;
    for (const SourceName& name : names) {
      if (!fatal_status_) break;
      Child child{directory, name.name};
      if (auto node = existing.extract(name.name)) child.existing = std::move(node.mapped());
      if (name.is_directory ? name.name == kSnapshotDirectoryName : !is_in_own_part(name)) continue;
      if (name.is_directory && directory_slots_.get_available_count() == 0) {
        // Its ancestors may hold all slots.
        co_await import_child(std::move(child));
        continue;
      }
      Semaphore::Permit permit =
          co_await (name.is_directory ? directory_slots_ : file_slots_).acquire();
      tasks.spawn_task(import_child(std::move(child), name.is_directory), std::move(permit));
    }
    co_await tasks.wait_until_finished();
  }

  Task<> import_child(Child child, bool is_directory = true) {
    record_status(child.get_path(), co_await try_import_child(child, is_directory));
  }

  Task<Status> try_import_child(Child& child, bool is_directory) {
    CO_ASSIGN_OR_RETURN(SharedSource source,
                        co_await context_.open_source(child.parent.source, child.name));
    if ((source->type == FileType::kDirectory) != is_directory)
      co_return make_error(ErrorCode::kIoError, "the source changed its type after the listing");
    if (child.existing && (child.existing->type == FileType::kDirectory) != is_directory) {
      if (!options_.deletes_entries) {
        co_return make_error(ErrorCode::kAlreadyExists,
                             "only one of the two is a directory; --delete replaces the copy");
      }
      CO_RETURN_IF_ERROR(co_await delete_tree(child.parent.copy, *child.existing));
      child.existing.reset();
    }
    co_return co_await (is_directory ? import_directory(child, std::move(source))
                                     : import_file(child, std::move(source)));
  }

  Task<Status> import_directory(const Child& child, SharedSource source) {
    CO_ASSIGN_OR_RETURN(const bool is_destination, co_await is_same_directory(source, root_));
    if (is_destination)
      co_return make_error(ErrorCode::kInvalidArgument, "this is the destination itself");
    CO_ASSIGN_OR_RETURN(std::vector<SourceName> names, co_await list_source(source));
    Directory directory{std::move(source), child.get_path()};
    if (child.existing) {
      CO_RETURN_IF_ERROR(co_await check_not_source(child.existing->inode));
      directory.copy = child.existing->inode;
    } else {
      CO_ASSIGN_OR_RETURN(std::tie(directory.copy, directory.is_new),
                          co_await obtain_directory(child.get_entry(), 0));
    }
    co_return co_await import_content(std::move(directory), std::move(names));
  }

  Task<Status> import_file(const Child& child, SharedSource source) {
    report_omissions(child.get_path(), *source);
    ImportedFile file{&choose_session(), std::move(source), child.get_path(), child.get_entry()};
    file.replaces_newer_file = options_.replaces_newer_files;
    if (child.existing) file.existing = child.existing->attributes;
    if (child.existing && !file.existing) {
      CO_ASSIGN_OR_RETURN(file.existing, co_await file.session->lookup_entry({}, file.entry));
    }
    co_return co_await files_.import_file(std::move(file));
  }

  // The second value is true if it has created the directory. Another part may do that too.
  Task<Result<std::pair<InodeId, bool>>> obtain_directory(EntryName entry, uint16_t mode) {
    client::Session& session = choose_session();
    Result<Attributes> directory = co_await session.create_directory({}, entry, mode);
    const bool is_new = directory.has_value();
    if (has_error(directory, ErrorCode::kAlreadyExists))
      directory = co_await session.lookup_entry({}, entry);
    CO_RETURN_IF_ERROR(directory);
    if (directory->type != FileType::kDirectory) co_return make_error(ErrorCode::kNotDirectory);
    co_return std::pair(directory->inode, is_new);
  }

  Task<> delete_other_entries(const Directory& directory, ExistingEntries entries) {
    TaskGroup tasks;
    for (const auto& [name, entry] : entries) {
      if (!is_temporary_entry(entry) && !options_.deletes_entries) continue;
      Semaphore::Permit permit = co_await file_slots_.acquire();
      tasks.spawn_task(delete_child({directory, name, entry}), std::move(permit));
    }
    co_await tasks.wait_until_finished();
  }

  Task<> delete_child(Child child) {
    record_status(child.get_path(), co_await delete_tree(child.parent.copy, *child.existing));
  }

  Task<Status> delete_tree(InodeId parent, DirectoryEntry entry) {
    client::Session& session = choose_session();
    const bool is_directory = entry.type == FileType::kDirectory;
    if (is_directory) {
      CO_RETURN_IF_ERROR(co_await check_not_source(entry.inode));
      CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> children,
                          co_await client::list_directory(session, {}, entry.inode));
      for (const DirectoryEntry& child : children)
        CO_RETURN_IF_ERROR(co_await delete_tree(entry.inode, child));
    }
    CO_RETURN_IF_ERROR(co_await session.remove_entry(
        {}, {parent, entry.name}, is_directory ? RemoveKind::kDirectory : RemoveKind::kFile));
    ++context_.counts.deleted_count;
    co_return Status();
  }

  // True if `source` is `directory` on a mount of this cluster. Another file system can have the
  // same inode number, so the change time must also lie between two of those of `source`.
  Task<Result<bool>> is_same_directory(SharedSource source, InodeId directory) {
    if (source->status.st_ino != directory.value) co_return false;
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await choose_session().get_attributes(directory));
    CO_ASSIGN_OR_RETURN(const FileTime later_time, co_await run_blocking(context_.pool, [source] {
                          return read_change_time(*source);
                        }));
    co_return convert_to_file_time(source->status.st_ctim) <=
        attributes.change_time&& attributes.change_time <= later_time;
  }

  Task<Status> check_not_source(InodeId directory) {
    CO_ASSIGN_OR_RETURN(const bool is_source, co_await is_same_directory(source_root_, directory));
    if (is_source)
      co_return make_error(ErrorCode::kInvalidArgument, "its copy contains the source");
    co_return Status();
  }

  Task<Result<std::vector<SourceName>>> list_source(SharedSource source) {
    return run_blocking(context_.pool,
                        [source = std::move(source)] { return list_source_directory(*source); });
  }

  void record_status(const std::string& path, const Status& status) {
    if (status || !fatal_status_) return;
    const ErrorCode code = status.error().code;
    if (code == ErrorCode::kSessionExpired || is_full_cluster_error(status.error())) {
      fatal_status_ = make_error(code, "stopped at {}: {}; the same command resumes the import",
                                 path, describe_error(status.error()));
    } else {
      context_.add_problem(path, describe_error(status.error()));
    }
  }

  void report_omissions(const std::string& path, const SourceInode& source) {
    for (const std::string& omission : source.omissions) context_.add_problem(path, omission);
  }

  Task<> report_progress_forever() {
    while (true) {
      co_await sleep_for(kImportProgressInterval);
      options_.report_progress(context_.counts);
    }
  }

  [[nodiscard]] bool is_whole_import() const { return options_.part_count == 1; }
  // All links of an inode are in one part.
  [[nodiscard]] bool is_in_own_part(const SourceName& name) const {
    return compute_keyed_hash({}, std::to_string(name.inode_number)) % options_.part_count ==
           options_.part_index;
  }
  client::Session& choose_session() { return *sessions_[next_session_index_++ % sessions_.size()]; }

  client::Client& client_;
  const ImportOptions& options_;
  ImportContext context_;
  std::vector<std::unique_ptr<client::Session>> sessions_;
  size_t next_session_index_ = 0;
  SharedSource source_root_;
  InodeId root_ = kRootInode;
  Status fatal_status_;
  FileImporter files_{context_};
  Semaphore file_slots_{kConcurrentFileCount};
  Semaphore directory_slots_{kConcurrentDirectoryCount};
};

}  // namespace

Task<Result<ImportCounts>> import_tree(Network& network, client::ClientOptions client_options,
                                       WorkerPool& pool, ImportOptions options) {
  // Nothing is read twice, and each lease would be recalled by the next change.
  client_options.metadata_cache_bytes = 0;
  client::Client client(network, std::move(client_options));
  TreeImporter importer(client, pool, options);
  co_return co_await importer.run_import();
}

}  // namespace reelfs::transfer
